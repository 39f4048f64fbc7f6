package io.steadytail.engine;

import io.steadytail.core.Item;
import io.steadytail.core.Patch;
import io.steadytail.core.Version;
import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.PagedValues.Layout;
import io.steadytail.engine.PagedValues.View;
import io.steadytail.engine.index.Entries;
import io.steadytail.engine.index.Index;
import io.steadytail.engine.index.Root;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The next pages of a copy, in the order in which they were written. A page that changes therefore
 * comes again, and the part that reaches the end of the log completes that moment's version (P6).
 *
 * <p>It shows the store as it was when it was made, so read it in the same turn or not at all.
 */
public final class NextPart {
  /**
   * @param since the version whose pages the asker has, or {@link Version#ABSENT}
   * @param after how far it has come through the pages in this store's log
   * @param bank of the pages that it has had so far
   * @param firstStep of the first part's version
   */
  public record Ask(byte[] key, Version since, Position after, int bank, long firstStep) {
    public static Ask first(byte[] key, Version since) {
      return new Ask(key, since, Position.START, 0, Long.MAX_VALUE);
    }
  }

  /**
   * @param item the present version, with some of its pages
   * @param next null if the asker now has them all
   */
  public record Part(Item item, @Nullable Ask next) {}

  private static final int MOST_ENTRIES_WALKED = 4096;

  /** A part may be so much longer if its pages have changed during the copy, so that it ends. */
  private static final int CATCHING_UP_FACTOR = 8;

  private final Index index;
  private final PagedValues values;
  private final int partition;
  private final Layout layout;
  private final Ask ask;
  private final long heldStep;
  private final BitSet numbers = new BitSet();
  private final @Nullable Ask next;
  private long reached;
  private int walked;
  private int bytesLeft;
  private long bytes;
  private long coldBytes;
  private int coldPages;

  NextPart(Parts parts, PagedValues values, int partition, Layout layout, Ask ask, int mostBytes) {
    this.index = parts.index;
    this.values = values;
    this.partition = partition;
    this.layout = layout;
    this.ask = ask;
    Version version = layout.entry().version();
    heldStep = version.follows(ask.since()) ? ask.since().step() : -1;
    bytesLeft = mostBytes;
    reached = ask.after().sequence();
    boolean isLast = index.walk(Records.pagesOf(partition), reached, this::visit);
    Position after = parts.catalog.positionAt(reached);
    long firstStep = Math.min(ask.firstStep(), version.step());
    next = isLast ? null : new Ask(ask.key(), ask.since(), after, layout.root().bank(), firstStep);
  }

  private boolean visit(int ref) {
    if (walked++ == MOST_ENTRIES_WALKED || bytesLeft <= 0) {
      return false;
    }
    Entries entries = index.entries;
    reached = entries.sequence(ref);
    byte[] pageKey = entries.key(ref);
    int number = layout.root().pageOf(pageKey);
    long step = entries.version(ref).counter();
    if (number >= 0 && step > heldStep && Arrays.equals(Root.ownerOf(pageKey), ask.key())) {
      int length = entries.valueBytes(ref);
      numbers.set(number);
      bytes += length;
      bytesLeft -= 1 + length / (step > ask.firstStep() ? CATCHING_UP_FACTOR : 1);
      coldPages += values.needsNoDisk(ref) ? 0 : 1;
      coldBytes += values.needsNoDisk(ref) ? 0 : length;
    }
    return true;
  }

  public Cost cost() {
    return new Cost(coldPages, coldBytes, 0, bytes);
  }

  /**
   * @param done gets null as for {@link PagedValues#read}
   */
  public void read(Work work, long deadlineNanos, Consumer<@Nullable Part> done) {
    Consumer<@Nullable Patch> answer =
        read ->
            done.accept(read == null ? null : new Part(layout.entry().with(read.encode()), next));
    values.read(partition, layout, View.DURABLE, numbers, work, deadlineNanos, answer);
  }
}
