package io.steadytail.replica.catchup;

import io.steadytail.core.Version;
import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Entry;
import io.steadytail.replica.partition.Ingest;
import io.steadytail.replica.partition.ItemSource;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.KeyCopy;
import io.steadytail.replica.peer.PeerMessage.Exchange;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Fetches the hidden records that one page of a {@link Pull} lists, each with its item (C7). */
final class RecordPull {
  enum Outcome {
    STORED,
    /** The source no longer has one of them, or can't read it. */
    INCOMPLETE,
    NO_ROOM,
    FAILED
  }

  private final Partition partition;
  private final ShardContext shard;
  private final int source;
  private final Work work;
  private final BooleanSupplier wanted;
  private final Consumer<Outcome> done;
  private List<Entry> left = List.of();

  RecordPull(
      Partition partition, int source, Work work, BooleanSupplier wanted, Consumer<Outcome> done) {
    this.partition = partition;
    this.shard = partition.shard;
    this.source = source;
    this.work = work;
    this.wanted = wanted;
    this.done = done;
  }

  /** A rescan takes no record for a key that has none, as it takes no such tombstone. */
  static List<Entry> lacking(Partition partition, List<Entry> listed, boolean rescanning) {
    return listed.stream()
        .filter(
            record -> {
              Version held = partition.records.newestRank(record.key());
              return !held.isAtLeast(record.version())
                  && !(rescanning && held.equals(Version.ABSENT));
            })
        .toList();
  }

  void fetch(List<Entry> lacking) {
    left = lacking;
    if (left.isEmpty()) {
      done.accept(Outcome.STORED);
      return;
    }
    List<Entry> some = left.subList(0, Math.min(left.size(), Body.Fetch.MAX_KEYS));
    long bytes = some.stream().mapToLong(entry -> entry.key().length + entry.valueBytes()).sum();
    var ask = new Body.FetchRecords(some.stream().map(Entry::key).toList(), work);
    shard.debt().note(work, false, partition.isWhole());
    shard
        .pacer()
        .submit(work, new Cost(0, 0, bytes, bytes), () -> partition.call(source, ask, this::hear));
  }

  private void hear(@Nullable Exchange answer) {
    if (answer != null && answer.body() instanceof Body.Copies fetched) {
      store(fetched.copies(), new ItemSource.Copy(answer.standing()));
    } else {
      done.accept(Outcome.FAILED);
    }
  }

  private void store(List<KeyCopy> copies, ItemSource from) {
    if (!wanted.getAsBoolean() || !partition.ingest.admits(from)) {
      done.accept(Outcome.FAILED);
      return;
    }
    for (int i = 0; i < copies.size(); i++) {
      Ingest.Result result = partition.ingest.take(copies.get(i), from, work);
      if (result == Ingest.Result.BUSY) {
        List<KeyCopy> rest = List.copyOf(copies.subList(i, copies.size()));
        shard.loop().schedule(Pull.BUSY_RETRY_NANOS, () -> store(rest, from));
        return;
      }
      if (result != Ingest.Result.STORED) {
        done.accept(result.isFull() ? Outcome.NO_ROOM : Outcome.FAILED);
        return;
      }
    }
    List<Entry> lacking = lacking(partition, left, false);
    if (lacking.size() < left.size()) {
      fetch(lacking);
    } else {
      done.accept(Outcome.INCOMPLETE);
    }
  }
}
