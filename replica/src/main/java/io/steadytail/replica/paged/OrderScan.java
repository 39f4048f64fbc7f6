package io.steadytail.replica.paged;

import io.steadytail.core.Patch;
import io.steadytail.core.Version;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Entry;
import io.steadytail.engine.PagedValues;
import io.steadytail.engine.PagedValues.Layout;
import io.steadytail.engine.PagedValues.View;
import io.steadytail.protocol.collection.OrderMaker;
import io.steadytail.protocol.collection.PagedRows;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads one key's pages for an {@link OrderMaker}, a step at a time between other work. */
final class OrderScan {
  private final Partition partition;
  private final ShardContext shard;
  private final PagedValues values;
  private final byte[] key;
  private final Orders.History history;
  private final Consumer<Boolean> done;
  private final int pagesInAStep;
  private final OrderMaker maker;
  private Orders.@Nullable State first;

  /**
   * @param done hears false if a page could not be read. Otherwise the order is made, unless the
   *     key was replaced meanwhile
   */
  OrderScan(Partition partition, byte[] key, Orders.History history, Consumer<Boolean> done) {
    this.partition = partition;
    this.shard = partition.shard;
    this.values = shard.store().paged();
    this.key = key;
    this.history = history;
    this.done = done;
    pagesInAStep = shard.settings().paging().pagesInAStep();
    maker = new OrderMaker(16 * pagesInAStep);
  }

  void readNext() {
    Layout layout = partition.isClosed() ? null : values.layout(partition.id, key, View.ACCEPTED);
    if (layout == null) {
      tellOnceDurable();
      return;
    }
    Entry entry = layout.entry();
    Orders.State state = history.stateOf(entry.version());
    Orders.State from = first == null ? state : first;
    first = from;
    BitSet numbers = maker.nextPages(layout.pageCount(), pagesInAStep);
    Consumer<@Nullable Patch> take =
        read -> {
          if (read == null) {
            done.accept(false);
          } else {
            shard.loop().compute(() -> scan(entry, read, from, state));
          }
        };
    values.read(
        partition.id, layout, View.ACCEPTED, numbers, Work.FOREGROUND, Long.MAX_VALUE, take);
  }

  private void scan(Entry entry, Patch read, Orders.State from, Orders.State state) {
    maker.scan(
        PagedRows.of(entry.type(), entry.version(), read, PagedRows.Source.NONE), pagesInAStep);
    List<byte[]> moves = maker.hasScanned() ? state.movesSince(from) : null;
    if (!maker.hasScanned()) {
      shard.loop().execute(this::readNext);
    } else if (moves == null) {
      done.accept(true);
    } else {
      merge(state, entry.version(), moves);
    }
  }

  private void merge(Orders.State state, Version version, List<byte[]> moves) {
    if (!maker.mergeSome()) {
      shard.loop().execute(() -> shard.loop().compute(() -> merge(state, version, moves)));
      return;
    }
    state.keep(maker.finish(moves));
    Entry durable = shard.store().get(partition.id, key);
    if (durable != null && durable.version().isAtLeast(version)) {
      done.accept(true);
    } else {
      tellOnceDurable();
    }
  }

  /** Until then a read finds the version before, and would ask for its order again at once. */
  private void tellOnceDurable() {
    shard.store().hurry();
    shard.store().whenDurable(() -> done.accept(true));
  }
}
