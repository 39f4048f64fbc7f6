package io.steadytail.replica.catchup;

import static java.util.stream.Collectors.toSet;

import io.steadytail.core.Item;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Entry;
import io.steadytail.engine.Store;
import io.steadytail.replica.partition.Ingest;
import io.steadytail.replica.partition.ItemSource;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.peer.Body;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Deletes the keys that a removed member has purged, and the others still hold (R8, R11).
 *
 * <p>A pair may purge without the third. If the removed member's copy is all that is left of that
 * pair, only its lack of a key shows the delete. Such a key gets a tombstone just above its value,
 * which spreads to the members that don't salvage.
 */
final class MissedPurges {
  private final Partition partition;
  private final Store store;
  private final int keeper;
  private final BooleanSupplier wanted;
  private final Consumer<Boolean> done;

  /**
   * @param done hears whether every key has been checked
   */
  MissedPurges(Partition partition, int keeper, BooleanSupplier wanted, Consumer<Boolean> done) {
    this.partition = partition;
    this.store = partition.shard.store();
    this.keeper = keeper;
    this.wanted = wanted;
    this.done = done;
  }

  void start() {
    ask(List.of(), new Store.Page(List.of(), 0));
  }

  private void scan(Store.Page rest) {
    Pages.next(partition, rest, this::ask);
  }

  private void ask(List<Entry> entries, Store.Page rest) {
    List<Entry> values = entries.stream().filter(entry -> !entry.isTombstone()).toList();
    partition.callKeeper(
        keeper,
        new Body.ListVersions(values.stream().map(Entry::key).toList()),
        answer -> {
          if (answer == null
              || !wanted.getAsBoolean()
              || !(answer.body() instanceof Body.Versions kept)) {
            done.accept(false);
          } else if (kept.purgedUpTo() == 0) {
            done.accept(true);
          } else {
            delete(purgedAmong(values, kept), rest);
          }
        });
  }

  private static List<Entry> purgedAmong(List<Entry> values, Body.Versions kept) {
    Set<ByteBuffer> held =
        kept.entries().stream().map(entry -> ByteBuffer.wrap(entry.key())).collect(toSet());
    return values.stream()
        .filter(entry -> entry.version().counter() <= kept.purgedUpTo())
        .filter(entry -> !held.contains(ByteBuffer.wrap(entry.key())))
        .toList();
  }

  private void delete(List<Entry> purged, Store.Page rest) {
    for (Entry entry : purged) {
      Item tombstone = Item.tombstone(entry.key(), entry.version().expired());
      Ingest.Result result = partition.ingest.take(tombstone, ItemSource.OWN, Work.REPAIR);
      if (result == Ingest.Result.BUSY) {
        partition.shard.loop().schedule(Pull.BUSY_RETRY_NANOS, () -> ask(purged, rest));
        return;
      } else if (result != Ingest.Result.STORED) {
        done.accept(false);
        return;
      }
    }
    store.whenDurable(
        () -> {
          if (Pages.isEnd(rest)) {
            done.accept(true);
          } else {
            Pages.pace(partition, () -> scan(rest));
          }
        });
  }
}
