package io.steadytail.replica.feed;

import io.steadytail.core.pace.Cost;
import io.steadytail.engine.Entry;
import io.steadytail.engine.Store;
import io.steadytail.engine.log.BulkRead;
import io.steadytail.protocol.collection.PagedRows;
import io.steadytail.protocol.feed.FeedMessage.Listed;
import io.steadytail.replica.partition.ShardContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Fills the values into the pages of one reply, reading neighbours in the log together. It leaves
 * out any that is large, damaged or overwritten by then. The consumer reads those at quorum.
 */
final class PageValues {
  private static final int LARGEST_BYTES = 256 << 10;

  /** Packing so many bytes of rows takes about half a millisecond. */
  private static final int LARGEST_IN_PAGES = 64 << 10;

  private static final long READ_PATIENCE_NANOS = 10_000_000_000L;

  private record Wanted(int partition, Entry entry, List<Listed> page, int index) {
    void fill(byte[] value) {
      page.set(index, new Listed(PagedRows.packed(entry.with(value)), page.get(index).state()));
    }

    boolean isFilled() {
      return page.get(index).item().value() != null;
    }
  }

  /** One operation on the disk, which runs its argument when it has ended. */
  private record Read(Cost cost, Consumer<Runnable> start) {}

  private final ShardContext shard;
  private final Store store;
  private final BulkRead bulk;

  /** In the order of their numbers in the bulk read. */
  private final List<Wanted> wanted = new ArrayList<>();

  private int cachedValues;
  private int unfinished;

  PageValues(ShardContext shard) {
    this.shard = shard;
    store = shard.store();
    bulk = store.replication().newBulkRead();
  }

  /** For the page's last entry, which the store holds now. */
  void add(int partition, Entry entry, List<Listed> page) {
    if (entry.valueBytes() <= (entry.type().isPaged() ? LARGEST_IN_PAGES : LARGEST_BYTES)) {
      wanted.add(new Wanted(partition, entry, page, page.size() - 1));
      store.replication().addValue(partition, entry.key(), bulk);
      cachedValues += store.replication().isCached(partition, entry.key()) ? 1 : 0;
    }
  }

  void read(Runnable done) {
    if (8L * cachedValues >= 7L * wanted.size()) {
      // As for a consumer that keeps up. In bulk, it would read back all that the log takes in.
      readTheRest(done);
      return;
    }
    List<Read> reads = new ArrayList<>();
    for (BulkRead.Read next = bulk.next(); next != null; next = bulk.next()) {
      BulkRead.Read read = next;
      reads.add(
          new Read(
              read.cost(),
              ended -> read.start(Slices.WORK, (value, i) -> wanted.get(i).fill(value), ended)));
    }
    run(reads, () -> readTheRest(done));
  }

  private void readTheRest(Runnable done) {
    List<Read> reads = new ArrayList<>();
    for (Wanted each : wanted) {
      if (!each.isFilled()) {
        int bytes = each.entry.valueBytes();
        boolean cached = store.replication().isCached(each.partition, each.entry.key());
        Cost cost = cached ? new Cost(0, 0, 0, bytes) : new Cost(1, bytes, 0, bytes);
        reads.add(new Read(cost, ended -> readAlone(each, ended)));
      }
    }
    run(reads, done);
  }

  private void readAlone(Wanted one, Runnable ended) {
    Entry present = store.get(one.partition, one.entry.key());
    if (present == null || !present.version().equals(one.entry.version())) {
      ended.run();
      return;
    }
    store.readValue(
        one.partition,
        present.key(),
        Slices.WORK,
        shard.now() + READ_PATIENCE_NANOS,
        value -> {
          if (value != null) {
            one.fill(value);
          }
          ended.run();
        });
  }

  private void run(List<Read> reads, Runnable then) {
    unfinished = reads.size() + 1;
    Runnable ended =
        () -> {
          if (--unfinished == 0) {
            then.run();
          }
        };
    reads.forEach(read -> Slices.submit(shard, read.cost, () -> read.start.accept(ended)));
    ended.run();
  }
}
