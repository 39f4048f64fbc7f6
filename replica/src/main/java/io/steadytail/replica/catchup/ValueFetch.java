package io.steadytail.replica.catchup;

import io.steadytail.core.Item;
import io.steadytail.core.Limits;
import io.steadytail.core.Patch;
import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Entry;
import io.steadytail.engine.PagedValues.Layout;
import io.steadytail.engine.PagedValues.View;
import io.steadytail.engine.Store;
import io.steadytail.engine.log.BulkRead;
import io.steadytail.protocol.collection.Paging;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.peer.Body;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * The reads that answer one fetch. Values that lie close together share one, as they do in a shard
 * with few partitions, and in a copy that was itself fetched.
 *
 * <p>It shows the store as it was when it was made, so start it in the same turn or not at all.
 */
final class ValueFetch {
  private final Store store;
  private final int partition;
  private final Work work;
  private final List<Item> items = new ArrayList<>();
  private final List<Entry> cached = new ArrayList<>();
  private final List<Entry> onDisk = new ArrayList<>();
  private final List<BulkRead.Read> reads = new ArrayList<>();

  /** Those of {@link #onDisk} that {@link #reads} have yet to give. */
  private final BitSet shared = new BitSet();

  private int held;

  ValueFetch(ShardContext shard, int partition, Body.Fetch fetch) {
    this(shard, partition, fetch, false);
  }

  /** With {@code inOnePiece}, even a large collection comes whole and not as a stub. */
  ValueFetch(ShardContext shard, int partition, Body.Fetch fetch, boolean inOnePiece) {
    this.store = shard.store();
    this.partition = partition;
    work = fetch.work();
    BulkRead bulk = store.replication().newBulkRead();
    long bytes = 0;
    for (byte[] key : fetch.keys()) {
      Entry entry = store.get(partition, key);
      boolean goesInParts =
          !inOnePiece && entry != null && isCopiedInParts(entry, shard.settings().paging());
      boolean isCached = !goesInParts && store.replication().isCached(partition, key);
      if (entry == null || (fetch.cachedOnly() && !isCached)) {
        continue;
      }
      held++;
      if (entry.isTombstone()) {
        items.add(Item.tombstone(key, entry.version()));
      } else if (goesInParts) {
        items.add(entry.with(Patch.stubOf(entry.version(), 0, 0, new byte[0])));
      } else if (bytes < Limits.MAX_VALUE_BYTES) {
        // Otherwise the values have grown since they were listed, and would not fit in one frame.
        bytes += mostBytesOf(entry);
        (isCached ? cached : onDisk).add(entry);
        if (!isCached) {
          store.replication().addValue(partition, key, bulk);
        }
      }
    }
    for (BulkRead.Read read = bulk.next(); read != null; read = bulk.next()) {
      reads.add(read);
      read.forEachNumber(shared::set);
    }
  }

  private boolean isCopiedInParts(Entry entry, Paging paging) {
    if (!entry.type().isPaged()) {
      return false;
    }
    Layout layout = store.paged().layout(partition, entry.key(), View.DURABLE);
    return paging.isCopiedInParts(entry.valueBytes(), layout == null ? 0 : layout.pageCount());
  }

  static long mostBytesOf(Entry entry) {
    return (entry.type().isPaged() ? 2L : 1L) * Math.max(0, entry.valueBytes()); // Pages take more.
  }

  Cost cost() {
    Cost cost = new Cost(0, 0, 0, cached.stream().mapToLong(Entry::valueBytes).sum());
    for (BulkRead.Read read : reads) {
      cost = cost.plus(read.cost());
    }
    for (int i = shared.nextClearBit(0); i < onDisk.size(); i = shared.nextClearBit(i + 1)) {
      cost = cost.plus(new Cost(1, onDisk.get(i).valueBytes(), 0, onDisk.get(i).valueBytes()));
    }
    return cost;
  }

  void start(long deadlineNanos, Consumer<Body.Items> done) {
    Countdown all =
        new Countdown(
            cached.size() + onDisk.size(),
            () -> done.accept(new Body.Items(items, items.size() == held)));
    cached.forEach(entry -> readAlone(entry, deadlineNanos, all));
    for (int i = shared.nextClearBit(0); i < onDisk.size(); i = shared.nextClearBit(i + 1)) {
      readAlone(onDisk.get(i), deadlineNanos, all);
    }
    for (BulkRead.Read read : reads) {
      read.start(
          work,
          (value, i) -> {
            shared.clear(i);
            items.add(onDisk.get(i).with(value));
            all.tick();
          },
          () -> read.forEachNumber(i -> retryIfLeftOut(i, deadlineNanos, all)));
    }
    all.tick();
  }

  /** Only a read of its own reports damage. That gives the key's present value. */
  private void retryIfLeftOut(int i, long deadlineNanos, Countdown all) {
    if (!shared.get(i)) {
      return;
    }
    Entry present = store.get(partition, onDisk.get(i).key());
    if (present != null && present.version().equals(onDisk.get(i).version())) {
      readAlone(present, deadlineNanos, all);
    } else {
      all.tick();
    }
  }

  private void readAlone(Entry entry, long deadlineNanos, Countdown all) {
    store.readValue(
        partition,
        entry.key(),
        work,
        deadlineNanos,
        value -> {
          if (value != null) {
            items.add(entry.with(value));
          }
          all.tick();
        });
  }
}
