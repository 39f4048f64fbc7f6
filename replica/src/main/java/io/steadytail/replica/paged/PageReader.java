package io.steadytail.replica.paged;

import io.steadytail.core.Item;
import io.steadytail.core.Patch;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Entry;
import io.steadytail.engine.PagedValues;
import io.steadytail.engine.PagedValues.Layout;
import io.steadytail.engine.PagedValues.View;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.collection.PagedRows;
import io.steadytail.protocol.collection.PagesMissing;
import io.steadytail.protocol.collection.Paging;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads those pages of one key that some commands need. If they turn out to need more, it is told,
 * and reads more the next time. Each reading is of one version, so commands see one moment (P5).
 */
public final class PageReader {
  /**
   * What commands start from.
   *
   * @param item what an entry holds for the key if they change nothing
   */
  public record Base(Item item, Content content) {
    public static Base of(Item item) {
      return new Base(item, Content.of(item));
    }
  }

  private final Partition partition;
  private final ShardContext shard;
  private final PagedValues values;
  private final byte[] key;
  private final View view;
  private final BitSet missed = new BitSet(0);
  private int misses;
  private boolean needsTooMany;

  public PageReader(Partition partition, byte[] key, View view) {
    this.partition = partition;
    this.shard = partition.shard;
    this.values = shard.store().paged();
    this.key = key;
    this.view = view;
  }

  /** Null unless the key is in pages. */
  public @Nullable Layout layout() {
    return values.layout(partition.id, key, view);
  }

  /**
   * @param again hears whether another attempt is worth making, maybe within this call
   */
  public void onMissing(PagesMissing missing, Consumer<Boolean> again) {
    if (missing.isForOrder()) {
      shard.orders().make(partition, key, again);
    } else {
      missed.or(missing.numbers());
      misses++;
      again.accept(true);
    }
  }

  /** However the key changes between attempts, they end, since at last it reads every page. */
  public BitSet pagesFor(Layout layout, List<Command> commands) {
    int count = layout.pageCount();
    // A change that has removed most rows should merge their pages at once.
    boolean needsMost = 1L << misses > count || missed.cardinality() > count / 2;
    if (needsMost && count <= Paging.MOST_PAGES_READ) {
      return layout.allPages();
    }
    BitSet numbers = Commands.pagesOf(commands, count, layout.length());
    numbers.or(missed);
    if (view == View.ACCEPTED) {
      // A row takes at most twice the bytes of its words.
      long added = 2 * Commands.bytes(commands);
      shard
          .settings()
          .paging()
          .forKey(key)
          .addPagesToResize(count, layout.length(), added, numbers);
    }
    needsTooMany = numbers.cardinality() > Paging.MOST_PAGES_READ;
    if (needsTooMany) {
      numbers.clear();
    }
    return numbers.length() > count ? numbers.get(0, count) : numbers;
  }

  /**
   * @param layout the present one
   * @param done gets null if a page is damaged or comes too late. It may run within this call
   */
  public void read(
      Layout layout, BitSet numbers, Work work, long deadlineNanos, Consumer<@Nullable Base> done) {
    Entry entry = layout.entry();
    PagedRows.Source source = shard.orders().sourceOf(partition, key, entry.version());
    values.read(
        partition.id,
        layout,
        view,
        numbers,
        work,
        deadlineNanos,
        read -> done.accept(read == null ? null : baseOf(entry, read, source)));
  }

  private Base baseOf(Entry entry, Patch read, PagedRows.Source source) {
    var rows = PagedRows.of(entry.type(), entry.version(), read, source);
    rows = needsTooMany ? rows.withNoMoreToCome() : rows;
    byte[] unchanged = Patch.stubOf(entry.version(), read.pageCount(), read.length(), read.head());
    return new Base(entry.with(unchanged), Content.of(rows, entry.expiresAtMillis()));
  }
}
