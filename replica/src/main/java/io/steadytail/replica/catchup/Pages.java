package io.steadytail.replica.catchup;

import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Entry;
import io.steadytail.engine.KeyOrder;
import io.steadytail.engine.Store;
import io.steadytail.replica.partition.Partition;
import java.util.List;
import java.util.function.BiConsumer;

/** Walks a replica's own entries, as many at a time as one message may ask about. */
final class Pages {
  private Pages() {}

  static void pace(Partition partition, Runnable scan) {
    partition.shard.debt().note(Work.REPAIR, false, false);
    partition.shard.pacer().submit(Work.REPAIR, Cost.CPU_ONLY, scan);
  }

  /**
   * @param rest what the store gave beyond the last page, and where it goes on
   * @param take gets the next page, and the rest after that
   */
  static void next(Partition partition, Store.Page rest, BiConsumer<List<Entry>, Store.Page> take) {
    int most = partition.shard.settings().pageEntries();
    Store.Page found =
        rest.entries().isEmpty()
            ? partition.shard.store().scan(partition.id, rest.nextPlace(), most)
            : rest;
    List<Entry> entries = found.entries();
    int cut = Math.min(most, entries.size());
    take.accept(
        entries.subList(0, cut),
        new Store.Page(entries.subList(cut, entries.size()), found.nextPlace()));
  }

  static boolean isEnd(Store.Page rest) {
    return rest.entries().isEmpty() && rest.nextPlace() == KeyOrder.END;
  }
}
