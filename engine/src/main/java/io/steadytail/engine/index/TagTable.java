package io.steadytail.engine.index;

import static io.steadytail.engine.index.Pages.NONE;

import java.util.function.LongPredicate;

/**
 * One partition's entries by tag: a flat table that is also in the order of a scan.
 *
 * <p>It changes size without a pause. Both the old array and the new are in the order of tags, so
 * the slots pass from one to the other a stretch at a time, and a watermark says which holds a tag.
 */
final class TagTable {
  static final int SEARCH_BYTES = 48;

  private static final double MOST_LOAD = 0.88;
  private static final double FRESH_LOAD = 0.77;
  private static final double LEAST_LOAD = 0.5;
  private static final int SLOTS_PER_STEP = 4 * SlotArray.PER_PAGE;

  private final Pages pages;

  /**
   * Holds the tags below the watermark. It is the same array as the upper unless it is resizing.
   */
  private SlotArray lower;

  private SlotArray upper;
  private int watermark;
  private int count;
  private boolean expectsMore;

  // The cursor.
  private int tag;
  private int at;

  /** It keeps room for so many entries until {@link #expectNoMore}. */
  TagTable(Pages pages, int expected) {
    this.pages = pages;
    expectsMore = expected > 0;
    lower = new SlotArray(pages, pagesFor(expected));
    upper = lower;
  }

  void expectNoMore() {
    expectsMore = false;
    do {
      resizeSome();
    } while (lower != upper);
  }

  int count() {
    return count;
  }

  /** Puts the cursor on the first entry with a tag, and returns it or {@link Pages#NONE}. */
  int first(int wanted) {
    tag = wanted;
    at = arrayOf(wanted).seek(wanted);
    return atCursor();
  }

  /** The same for the next entry with that tag. */
  int next() {
    at++;
    return atCursor();
  }

  /** The lowest tag from this one onward that has an entry, or {@link Pages#NONE}. */
  int nextTag(int from) {
    SlotArray array = arrayOf(from);
    int used = array.nextUsed(array.seek(from));
    if (used != NONE) {
      return SlotArray.tag(array.get(used));
    }
    return array == upper ? NONE : nextTag(watermark);
  }

  /** Visits the slots from a tag onward, in the order of tags. False if the visitor stopped it. */
  boolean walk(int fromTag, LongPredicate visitor) {
    return (fromTag >= watermark || lower.walk(fromTag, visitor))
        && upper.walk(Math.max(fromTag, watermark), visitor);
  }

  /** Where the search for a tag starts. It usually ends within {@link #SEARCH_BYTES}. */
  int homeRef(int wanted) {
    return arrayOf(wanted).homeRef(wanted);
  }

  /** Loads the objects on the way to {@link #homeRef}. */
  int touch() {
    return upper.homes;
  }

  void insert(int newTag, int ref) {
    arrayOf(newTag).insert(SlotArray.slot(newTag, ref));
    count++;
    resizeSome();
  }

  /** Says whether the old ref was here. */
  boolean replace(int ofTag, int oldRef, int newRef) {
    int ref = first(ofTag);
    while (ref != NONE && ref != oldRef) {
      ref = next();
    }
    if (ref != NONE) {
      arrayOf(tag).set(at, SlotArray.slot(tag, newRef));
    }
    return ref != NONE;
  }

  void removeAtCursor() {
    arrayOf(tag).remove(at);
    count--;
    resizeSome();
  }

  void free() {
    lower.freeBefore(Integer.MAX_VALUE);
    upper.freeBefore(Integer.MAX_VALUE);
  }

  private SlotArray arrayOf(int ofTag) {
    return ofTag < watermark ? lower : upper;
  }

  private int atCursor() {
    long slot = arrayOf(tag).get(at);
    return SlotArray.tag(slot) == tag ? SlotArray.ref(slot) : NONE;
  }

  private void resizeSome() {
    if (lower == upper) {
      if (count > MOST_LOAD * upper.homes) {
        lower = new SlotArray(pages, Math.max(pagesFor(count), pagesNow() + 1));
      } else if (!expectsMore && count < LEAST_LOAD * upper.homes && pagesFor(count) < pagesNow()) {
        lower = new SlotArray(pages, pagesFor(count));
      } else {
        return;
      }
    }
    raiseWatermark();
  }

  private int pagesNow() {
    return Math.ceilDiv(upper.homes, SlotArray.PER_PAGE);
  }

  private static int pagesFor(int entries) {
    return 1 + (int) (entries / FRESH_LOAD / SlotArray.PER_PAGE);
  }

  private void raiseWatermark() {
    int moved = 0;
    int lastTag = NONE;
    int free = lower.seek(watermark);
    for (int i = upper.nextUsed(upper.seek(watermark)); i != NONE; i = upper.nextUsed(i + 1)) {
      long slot = upper.get(i);
      if (moved++ >= SLOTS_PER_STEP && SlotArray.tag(slot) != lastTag) {
        watermark = SlotArray.tag(slot);
        upper.freeBefore(upper.home(watermark));
        return;
      }
      free = lower.append(slot, free);
      lastTag = SlotArray.tag(slot);
    }
    upper.freeBefore(Integer.MAX_VALUE);
    upper = lower;
    watermark = 0;
  }
}
