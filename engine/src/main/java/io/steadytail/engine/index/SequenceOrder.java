package io.steadytail.engine.index;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One partition's entries in sequence order, which is the order of catch-up and of runs.
 *
 * <p>It is a list of tags in blocks, each of which covers the sequence numbers from its first up to
 * the next block's. Invariant: an entry's tag is in the block that covers its sequence number. A
 * change appends the tag and leaves the earlier one, which is known to be stale because its entry
 * is no longer in the block's range. A sweep goes round the list and takes those out.
 */
final class SequenceOrder {
  private static final int BLOCKS_PER_PAGE = Pages.REFS / Block.TAGS;

  /** The sweep rests until there is a stale tag for this many entries. */
  private static final int ENTRIES_PER_STALE_TAG = 4;

  /** More than it takes to hold that share, even if all the stale tags are in one stretch. */
  private static final int SWEPT_PER_CHANGE = 6;

  /** Its blocks' summaries may be too cautious, until a walk finds nothing there. */
  private static final class Page {
    final int ref;
    final long[] firstSequence = new long[BLOCKS_PER_PAGE];
    final long[] dueMillis = new long[BLOCKS_PER_PAGE];
    int count;
    long soonestDueMillis = Long.MAX_VALUE;

    /** A bit for each block. */
    int tombstones;

    Page(int ref) {
      this.ref = ref;
    }

    int blocks() {
      return Math.ceilDiv(count, Block.TAGS);
    }
  }

  private final List<Page> order = new ArrayList<>();
  private final Pages pages;
  private final Entries entries;
  private final TagTable table;
  private final Block block;
  private long soonestDueMillis = Long.MAX_VALUE;
  private int tags;
  private int sweepAt;
  private int sweepCredit;

  // The end of the list, which is four cache misses away.
  private @Nullable Page last;
  private long lastBlockSequence;
  private int endRef;

  SequenceOrder(Pages pages, Entries entries, TagTable table, Block block) {
    this.pages = pages;
    this.entries = entries;
    this.table = table;
    this.block = block;
  }

  /**
   * @param replacedSequence that of the key's earlier entry, or zero
   */
  void append(int tag, int ref, long replacedSequence) {
    if (last != null && replacedSequence >= lastBlockSequence) {
      summarise(last, ref);
      return;
    }
    if (last == null || last.count == Pages.REFS) {
      last = new Page(pages.allocate());
      order.add(last);
    }
    if (last.count % Block.TAGS == 0) {
      lastBlockSequence = entries.sequence(ref);
    }
    add(last, tag, ref);
    endRef = last.ref + last.count;
    sweepSome();
  }

  /** Call it after each removal, once the table is without the entry. */
  void sweepSome() {
    if (tags > table.count() + table.count() / ENTRIES_PER_STALE_TAG + Pages.REFS / 2) {
      sweepCredit += SWEPT_PER_CHANGE;
      if (sweepCredit >= Pages.REFS) {
        sweepCredit = 0;
        sweepAt = sweep(sweepAt < order.size() ? sweepAt : 0);
        findEnd();
      }
    }
  }

  /** Where the next tag goes, unless it needs a new page. */
  int endRef() {
    return endRef;
  }

  /** Loads the last page's object. */
  int touchEnd() {
    return last == null ? 0 : last.count;
  }

  /** Visits the entries past a sequence number. False if the visitor stopped it. */
  boolean walk(long afterSequence, IntPredicate visitor) {
    for (int p = pageOf(afterSequence + 1); p < order.size(); p++) {
      for (int b = 0; b < order.get(p).blocks(); b++) {
        if (lastSequence(p, b) > afterSequence) {
          load(p, b, afterSequence + 1);
          for (int i = 0; i < block.size(); i++) {
            if (!visitor.test(block.ref(i))) {
              return false;
            }
          }
        }
      }
    }
    return true;
  }

  /** The same for tombstones, up to a sequence number. It passes over blocks that have none. */
  boolean walkTombstones(long afterSequence, long upToSequence, IntPredicate visitor) {
    for (int p = pageOf(afterSequence + 1); p < order.size(); p++) {
      Page page = order.get(p);
      for (int left = page.tombstones; left != 0; left &= left - 1) {
        int b = Integer.numberOfTrailingZeros(left);
        load(p, b, 0);
        boolean any = false;
        for (int i = 0; i < block.size(); i++) {
          if (entries.isTombstone(block.ref(i))) {
            if (block.sequence(i) > upToSequence) {
              return true;
            }
            if (block.sequence(i) > afterSequence && !visitor.test(block.ref(i))) {
              return false;
            }
            any = true;
          }
        }
        page.tombstones &= any ? ~0 : ~(1 << b);
      }
    }
    return true;
  }

  void walkExpired(long nowMillis, IntPredicate visitor) {
    if (soonestDueMillis > nowMillis) {
      return;
    }
    long soonest = Long.MAX_VALUE;
    for (int p = 0; p < order.size(); p++) {
      Page page = order.get(p);
      if (page.soonestDueMillis <= nowMillis && !walkExpired(p, nowMillis, visitor)) {
        return;
      }
      soonest = Math.min(soonest, page.soonestDueMillis);
    }
    soonestDueMillis = soonest;
  }

  void free() {
    order.forEach(page -> pages.free(page.ref));
    order.clear();
    findEnd();
  }

  private void findEnd() {
    last = order.isEmpty() ? null : order.getLast();
    if (last != null) {
      lastBlockSequence = last.firstSequence[last.blocks() - 1];
      endRef = last.ref + last.count;
    }
  }

  private boolean walkExpired(int p, long nowMillis, IntPredicate visitor) {
    Page page = order.get(p);
    long soonest = Long.MAX_VALUE;
    for (int b = 0; b < page.blocks(); b++) {
      if (page.dueMillis[b] <= nowMillis) {
        load(p, b, 0);
        long ofBlock = Long.MAX_VALUE;
        for (int i = 0; i < block.size(); i++) {
          long due = entries.dueMillis(block.ref(i));
          if (due <= nowMillis && !visitor.test(block.ref(i))) {
            return false;
          }
          ofBlock = Math.min(ofBlock, due);
        }
        page.dueMillis[b] = ofBlock;
      }
      soonest = Math.min(soonest, page.dueMillis[b]);
    }
    page.soonestDueMillis = soonest;
    return true;
  }

  /**
   * Moves a page's live tags to the end of the page before, or to its own start. Says what's next.
   */
  private int sweep(int p) {
    Page page = order.get(p);
    Page before = p == 0 ? null : order.get(p - 1);
    int count = page.count;
    long[] bounds = new long[page.blocks() + 1];
    System.arraycopy(page.firstSequence, 0, bounds, 0, page.blocks());
    bounds[page.blocks()] = lastSequence(p, page.blocks() - 1) + 1;
    tags -= count;
    page.count = 0;
    page.tombstones = 0;
    page.soonestDueMillis = Long.MAX_VALUE;
    // A block has no more entries than tags, so none is overwritten before it is read.
    for (int b = 0, first = 0; first < count; b++, first += Block.TAGS) {
      int tagCount = Math.min(Block.TAGS, count - first);
      block.fill(table, page.ref + first, tagCount, bounds[b], bounds[b + 1] - 1);
      for (int i = 0; i < block.size(); i++) {
        add(
            before != null && before.count < Pages.REFS ? before : page,
            block.tag(i),
            block.ref(i));
      }
    }
    if (page.count > 0) {
      return p + 1;
    }
    pages.free(order.remove(p).ref);
    return p;
  }

  private void add(Page page, int tag, int ref) {
    if (page.count % Block.TAGS == 0) {
      page.firstSequence[page.count / Block.TAGS] = entries.sequence(ref);
      page.dueMillis[page.count / Block.TAGS] = Long.MAX_VALUE;
    }
    pages.slabs.putInt(Pages.address(page.ref + page.count++), tag);
    tags++;
    summarise(page, ref);
  }

  /** Notes an entry of a page's last block. */
  private void summarise(Page page, int ref) {
    int b = page.blocks() - 1;
    long due = entries.dueMillis(ref);
    if (due != Long.MAX_VALUE) {
      page.dueMillis[b] = Math.min(page.dueMillis[b], due);
      page.soonestDueMillis = Math.min(page.soonestDueMillis, due);
      soonestDueMillis = Math.min(soonestDueMillis, due);
    }
    page.tombstones |= entries.isTombstone(ref) ? 1 << b : 0;
  }

  private void load(int p, int b, long lowestSequence) {
    Page page = order.get(p);
    int first = b * Block.TAGS;
    block.fill(
        table,
        page.ref + first,
        Math.min(Block.TAGS, page.count - first),
        Math.max(lowestSequence, page.firstSequence[b]),
        lastSequence(p, b));
  }

  /** The highest that a block covers. */
  private long lastSequence(int p, int b) {
    Page page = order.get(p);
    if (b + 1 < page.blocks()) {
      return page.firstSequence[b + 1] - 1;
    }
    return (p + 1 < order.size() ? order.get(p + 1).firstSequence[0] : Long.MAX_VALUE) - 1;
  }

  /** The last page that starts at or before a sequence number, or else the first. */
  private int pageOf(long sequence) {
    int low = 0;
    for (int high = order.size() - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (order.get(middle).firstSequence[0] <= sequence) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}
