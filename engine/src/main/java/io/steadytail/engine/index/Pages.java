package io.steadytail.engine.index;

import io.steadytail.core.Invariant;
import java.util.BitSet;
import java.util.function.LongConsumer;

/**
 * The index's memory, in pages of one size. A <i>ref</i> addresses any four bytes of it.
 *
 * <p>The lowest free page is always taken first, so high slabs drain and can be given back.
 */
final class Pages {
  static final int BYTES = 2048;
  static final int REFS = BYTES / Integer.BYTES;
  static final int NONE = -1;
  static final long MAX_BYTES = 1L << 33;

  private static final int GROUP_PAGES = 512;

  final Slabs slabs;

  private final BitSet used = new BitSet();

  /** Groups of pages that are all used, so that the search for a free one passes them quickly. */
  private final BitSet fullGroups = new BitSet();

  private final int pagesPerSlab;
  private final LongConsumer onUse;
  private int usedCount;

  /**
   * @param onUse hears of the bytes that are taken, and negated, of those that are freed
   */
  Pages(int slabBytes, boolean offHeap, LongConsumer onUse) {
    this.onUse = onUse;
    Invariant.check(Integer.bitCount(slabBytes) == 1 && slabBytes >= BYTES, "slabs hold pages");
    slabs = new Slabs(slabBytes, MAX_BYTES, offHeap);
    pagesPerSlab = slabBytes / BYTES;
  }

  static long address(int ref) {
    return (long) ref * Integer.BYTES;
  }

  /** See {@link Slabs#touch}. */
  void touch(int[] refs, int count, int spanBytes) {
    slabs.touch(refs, count, Integer.numberOfTrailingZeros(Integer.BYTES), spanBytes);
  }

  int allocate() {
    int page = lowestFree();
    Invariant.check((long) page * BYTES < MAX_BYTES, "refs can address the index");
    used.set(page);
    usedCount++;
    onUse.accept(BYTES);
    slabs.take(page / pagesPerSlab);
    return page * REFS;
  }

  void free(int ref) {
    Invariant.check(used.get(ref / REFS), "a page is freed once");
    used.clear(ref / REFS);
    fullGroups.clear(ref / REFS / GROUP_PAGES);
    usedCount--;
    onUse.accept(-BYTES);
  }

  long usedBytes() {
    return (long) usedCount * BYTES;
  }

  long heldBytes() {
    return slabs.heldBytes();
  }

  /** Gives back up to some number of empty slabs. */
  void trim(int maxSlabs) {
    int freed = 0;
    int nextUsed = -1;
    for (int i = slabs.nextHeld(0); i >= 0 && freed < maxSlabs; i = slabs.nextHeld(i + 1)) {
      if (nextUsed < i * pagesPerSlab) {
        nextUsed = used.nextSetBit(i * pagesPerSlab) & Integer.MAX_VALUE;
      }
      if (nextUsed >= (i + 1) * pagesPerSlab) {
        slabs.release(i);
        freed++;
      }
    }
  }

  private int lowestFree() {
    for (int group = fullGroups.nextClearBit(0); ; group = fullGroups.nextClearBit(group)) {
      int page = used.get(group * GROUP_PAGES, (group + 1) * GROUP_PAGES).nextClearBit(0);
      if (page < GROUP_PAGES) {
        return group * GROUP_PAGES + page;
      }
      fullGroups.set(group);
    }
  }
}
