package io.steadytail.replica.catchup;

import io.steadytail.core.Limits;
import io.steadytail.core.pace.Cost;
import io.steadytail.engine.Entry;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.KeyCopy;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads hidden records for a peer, each with its item (C7). */
final class RecordSource {
  private RecordSource() {}

  static Cost costOf(Partition partition, Body.FetchRecords fetch) {
    long bytes = fetch.keys().stream().mapToLong(key -> bytesOf(partition, key)).sum();
    return new Cost(2 * fetch.keys().size(), bytes, 0, bytes);
  }

  static void read(Partition partition, Body.FetchRecords fetch, Consumer<Body.Copies> done) {
    List<byte[]> held =
        fetch.keys().stream().filter(key -> partition.records.get(key) != null).toList();
    List<KeyCopy> copies = new ArrayList<>();
    Countdown all =
        new Countdown(
            held.size(), () -> done.accept(new Body.Copies(copies, copies.size() == held.size())));
    long bytes = 0;
    for (int i = 0; i < held.size(); i++) {
      bytes += bytesOf(partition, held.get(i));
      if (i > 0 && bytes > Limits.MAX_VALUE_BYTES) {
        // It would not fit in one frame.
        all.tick();
        continue;
      }
      partition.records.read(
          held.get(i),
          fetch.work(),
          copy -> {
            if (copy != null) {
              copies.add(copy);
            }
            all.tick();
          });
    }
    all.tick();
  }

  private static long bytesOf(Partition partition, byte[] key) {
    return bytesOf(partition.records.get(key))
        + bytesOf(partition.shard.store().get(partition.id, key));
  }

  private static long bytesOf(@Nullable Entry entry) {
    return entry == null ? 0 : entry.key().length + Math.max(0, entry.valueBytes());
  }
}
