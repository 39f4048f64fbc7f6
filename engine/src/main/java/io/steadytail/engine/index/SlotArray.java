package io.steadytail.engine.index;

import java.util.Arrays;
import java.util.function.LongPredicate;

/**
 * A hash table of a fixed size, whose slots of (tag, ref) are in the order of their tags.
 *
 * <p>A tag's home rises with the tag. A slot lies at or after its home, with no empty one between.
 * Slots that are pushed past the last home lengthen the table, so colliding keys cost only time.
 */
final class SlotArray {
  /** It sorts after every slot, and its ref is {@link Pages#NONE}. */
  static final long EMPTY = Long.MAX_VALUE;

  static final int PER_PAGE = Pages.BYTES / Long.BYTES;

  private static final int PAGE_SHIFT = Integer.numberOfTrailingZeros(PER_PAGE);
  private static final int REFS_PER_SLOT = Long.BYTES / Integer.BYTES;

  /** Keeps the slots that the last homes push onward from taking a page of their own. */
  private static final int SPARE = 16;

  final int homes;

  private final Pages pages;
  private final Slabs slabs;

  /** A page is taken at its first use. */
  private int[] pageRefs;

  /** No slot from here on is used. */
  private int end;

  SlotArray(Pages pages, int pageCount) {
    this.pages = pages;
    slabs = pages.slabs;
    homes = pageCount * PER_PAGE - SPARE;
    pageRefs = new int[pageCount];
    Arrays.fill(pageRefs, Pages.NONE);
  }

  static long slot(int tag, int ref) {
    return (long) tag << Integer.SIZE | ref;
  }

  static int tag(long slot) {
    return (int) (slot >>> Integer.SIZE);
  }

  static int ref(long slot) {
    return (int) slot;
  }

  int home(int tag) {
    return (int) (((long) tag * homes) >>> (Integer.SIZE - 1));
  }

  /** Where a tag's home lies in memory. Any ref will do if its page is not taken yet. */
  int homeRef(int tag) {
    int home = home(tag);
    return Math.max(0, pageRefs[home >>> PAGE_SHIFT]) + (home & (PER_PAGE - 1)) * REFS_PER_SLOT;
  }

  /** The place of a tag's first slot, or where that would go. */
  int seek(int tag) {
    int at = home(tag);
    while (get(at) < slot(tag, 0)) {
      at++;
    }
    return at;
  }

  /** The first used place from this one onward, or {@link Pages#NONE}. */
  int nextUsed(int from) {
    for (int at = from; at < end; at++) {
      if (get(at) != EMPTY) {
        return at;
      }
    }
    return Pages.NONE;
  }

  boolean walk(int fromTag, LongPredicate visitor) {
    for (int at = seek(fromTag); at < end; at++) {
      long slot = get(at);
      if (slot != EMPTY && !visitor.test(slot)) {
        return false;
      }
    }
    return true;
  }

  long get(int at) {
    int page = at >>> PAGE_SHIFT;
    int first = page < pageRefs.length ? pageRefs[page] : Pages.NONE;
    return first == Pages.NONE ? EMPTY : slabs.getLong(address(first, at));
  }

  void set(int at, long slot) {
    int page = at / PER_PAGE;
    if (page == pageRefs.length) {
      pageRefs = Arrays.copyOf(pageRefs, page + 1);
      pageRefs[page] = Pages.NONE;
    }
    if (pageRefs[page] == Pages.NONE) {
      pageRefs[page] = pages.allocate();
      for (int i = 0; i < PER_PAGE; i++) {
        slabs.putLong(address(pageRefs[page], i), EMPTY);
      }
    }
    slabs.putLong(address(pageRefs[page], at), slot);
  }

  void insert(long slot) {
    int at = seek(tag(slot));
    for (long carried = slot; carried != EMPTY; at++) {
      long displaced = get(at);
      set(at, carried);
      carried = displaced;
    }
    end = Math.max(end, at);
  }

  /**
   * Adds a slot whose tag is at least every other's, and says where the next may go.
   *
   * @param free what the last call returned, or at first {@link #seek} of a tag above those held
   */
  int append(long slot, int free) {
    int at = Math.max(free, home(tag(slot)));
    set(at, slot);
    end = Math.max(end, at + 1);
    return at + 1;
  }

  void remove(int place) {
    int at = place;
    for (long next = get(at + 1); next != EMPTY && home(tag(next)) <= at; next = get(at + 1)) {
      set(at++, next);
    }
    set(at, EMPTY);
  }

  /** Gives back the pages that lie wholly before a place. */
  void freeBefore(int place) {
    for (int page = Math.min(place / PER_PAGE, pageRefs.length) - 1; page >= 0; page--) {
      if (pageRefs[page] != Pages.NONE) {
        pages.free(pageRefs[page]);
        pageRefs[page] = Pages.NONE;
      }
    }
  }

  private static long address(int pageRef, int at) {
    return Pages.address(pageRef) + (long) (at & (PER_PAGE - 1)) * Long.BYTES;
  }
}
