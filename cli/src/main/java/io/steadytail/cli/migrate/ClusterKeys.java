package io.steadytail.cli.migrate;

import io.steadytail.cli.data.Clients;
import io.steadytail.cli.data.Patience;
import io.steadytail.client.Operations.Found;
import io.steadytail.client.Operations.ScanPage;
import io.steadytail.client.SteadytailClient;
import io.steadytail.client.quorum.ScanCursor;
import io.steadytail.protocol.map.Slots;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Lists and reads the cluster's keys, and insists on each answer. Any thread may call it. */
final class ClusterKeys {
  private static final int PAGE_KEYS = 1000;
  private static final int READS_AT_ONCE = 256;
  private static final int GUESSED_BYTES = 4 << 10;

  private final Patience patience;
  private final int partitions;

  ClusterKeys(SteadytailClient client) {
    patience = new Patience(client);
    partitions = Clients.mapOf(client).placements().size();
  }

  /** Lists some partitions, and perhaps a few keys beyond them. */
  final class Scan {
    private final BitSet wanted;
    private final boolean toDelete;
    private long cursor;
    private boolean done;

    private Scan(BitSet wanted, boolean toDelete) {
      this.toDelete = toDelete;
      this.wanted = wanted;
      skipUnwanted();
    }

    boolean isDone() {
      return done;
    }

    List<byte[]> next() {
      ScanPage page =
          patience.insist(
              () -> 0,
              client ->
                  toDelete
                      ? client.scanToDelete(cursor, PAGE_KEYS)
                      : client.scan(cursor, PAGE_KEYS));
      cursor = page.nextCursor();
      done = cursor == 0;
      skipUnwanted();
      return page.keys();
    }

    private void skipUnwanted() {
      int partition = ScanCursor.partitionOf(cursor);
      int next = wanted.nextSetBit(partition);
      done |= next < 0;
      cursor = next > partition ? ScanCursor.startOf(next) : cursor;
    }
  }

  /** It includes the keys that an earlier follower's unfinished writes may yet create. */
  Scan scanToDelete(BitSet slots) {
    var wanted = new BitSet();
    slots.stream().forEach(slot -> wanted.set(slot * partitions / Slots.COUNT));
    return new Scan(wanted, true);
  }

  Scan scan() {
    var wanted = new BitSet();
    wanted.set(0, partitions);
    return new Scan(wanted, false);
  }

  /** In the order of the keys, none of which may be over the limit. */
  List<Fingerprint> fingerprints(List<byte[]> keys) {
    List<Fingerprint> found = new ArrayList<>();
    for (int from = 0; from < keys.size(); from += READS_AT_ONCE) {
      List<byte[]> some = keys.subList(from, Math.min(keys.size(), from + READS_AT_ONCE));
      List<CompletableFuture<Optional<Fingerprint>>> reads =
          some.stream().map(this::tryOnce).toList();
      for (int i = 0; i < some.size(); i++) {
        byte[] key = some.get(i);
        found.add(reads.get(i).join().orElseGet(() -> insistOn(key)));
      }
    }
    return found;
  }

  private CompletableFuture<Optional<Fingerprint>> tryOnce(byte[] key) {
    return patience
        .<@Nullable Found>start(GUESSED_BYTES, client -> client.lookUpAsync(key))
        .handleAsync(
            (found, failure) ->
                failure == null && (found == null || !found.type().isPaged())
                    ? Optional.of(Fingerprint.of(found))
                    : Optional.empty());
  }

  private Fingerprint insistOn(byte[] key) {
    return patience.insist(() -> GUESSED_BYTES, client -> Fingerprint.of(whole(client, key)));
  }

  /** Only a watch gets a collection that no message can hold. */
  private static @Nullable Found whole(SteadytailClient client, byte[] key) {
    Found found = client.lookUp(key);
    return found != null && found.type().isPaged() ? client.watch(key).found() : found;
  }
}
