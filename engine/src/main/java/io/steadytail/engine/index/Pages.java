package io.steadytail.engine.index;

import io.steadytail.core.Invariant;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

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

  private final BitSet used = new BitSet();
  private final boolean offHeap;
  private final int slabBytes;
  private final int slabShift;
  private ByteBuffer[] buffers = new ByteBuffer[0];
  private @Nullable Slab[] slabs = new Slab[0];
  private int usedCount;
  private int slabCount;

  Pages(int slabBytes, boolean offHeap) {
    Invariant.check(Integer.bitCount(slabBytes) == 1 && slabBytes >= BYTES, "slabs hold pages");
    this.slabBytes = slabBytes;
    this.offHeap = offHeap;
    slabShift = Integer.numberOfTrailingZeros(slabBytes / Integer.BYTES);
  }

  ByteBuffer buffer(int ref) {
    return buffers[ref >>> slabShift];
  }

  int offset(int ref) {
    return (ref << 2) & (slabBytes - 1);
  }

  /** Copies between two places, which may overlap. */
  void copy(int fromRef, int toRef, int bytes) {
    buffer(toRef).put(offset(toRef), buffer(fromRef), offset(fromRef), bytes);
  }

  int allocate() {
    int page = used.nextClearBit(0);
    Invariant.check((long) page * BYTES < MAX_BYTES, "refs can address the index");
    used.set(page);
    usedCount++;
    int slab = (page * REFS) >>> slabShift;
    if (slab >= slabs.length) {
      slabs = Arrays.copyOf(slabs, 2 * slab + 4);
      buffers = Arrays.copyOf(buffers, slabs.length);
    }
    if (slabs[slab] == null) {
      Slab fresh = Slab.allocate(slabBytes, offHeap);
      slabs[slab] = fresh;
      buffers[slab] = fresh.bytes();
      slabCount++;
    }
    return page * REFS;
  }

  void free(int ref) {
    used.clear(ref / REFS);
    usedCount--;
  }

  long usedBytes() {
    return (long) usedCount * BYTES;
  }

  long heldBytes() {
    return (long) slabCount * slabBytes;
  }

  /** Gives back up to some number of empty slabs. */
  void trim(int maxSlabs) {
    int pagesPerSlab = slabBytes / BYTES;
    int freed = 0;
    int nextUsed = -1;
    for (int i = 0; i < slabs.length && freed < maxSlabs; i++) {
      if (nextUsed < i * pagesPerSlab) {
        nextUsed = used.nextSetBit(i * pagesPerSlab) & Integer.MAX_VALUE;
      }
      Slab slab = slabs[i];
      if (slab != null && nextUsed >= (i + 1) * pagesPerSlab) {
        slab.free();
        slabs[i] = null;
        buffers[i] = Slab.NONE;
        slabCount--;
        freed++;
      }
    }
  }

  void close() {
    used.clear();
    trim(Integer.MAX_VALUE);
  }
}
