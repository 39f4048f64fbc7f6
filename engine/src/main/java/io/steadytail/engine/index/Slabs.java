package io.steadytail.engine.index;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * Numbered pieces of memory of one size, side by side. An address counts bytes from the first.
 *
 * <p>An access is one check and one load. Through a buffer it is some thirty instructions, and then
 * a core has few cache misses in flight at once (journal/flat-index.md).
 */
@SuppressWarnings("ReachabilityFenceUsage") // What throws has touched no memory.
final class Slabs {
  private static final long ARRAY_BASE = UnsafeApi.arrayBaseOffset(byte[].class);
  private static final long OPENED_AT_ONCE_BYTES = 64 << 20;

  private final BitSet held = new BitSet();
  private final int slabBytes;
  private final long base;
  private final @Nullable HugePages hugePages;

  // Exactly one of these holds the slabs.
  private final @Nullable MemorySegment mapped;
  private byte @Nullable [] array;

  /** Addresses below this may be used. */
  private long limit;

  private int heldCount;

  /** Keeps the compiler from dropping the loads. */
  @SuppressWarnings("UnusedVariable")
  private int touched;

  Slabs(int slabBytes, long maxBytes, boolean offHeap) {
    this.slabBytes = slabBytes;
    mapped = offHeap ? Mapped.reserve(Math.max(maxBytes, slabBytes)) : null;
    hugePages = mapped == null ? null : new HugePages(mapped);
    array = offHeap ? null : new byte[0];
    base = mapped == null ? ARRAY_BASE : mapped.address();
  }

  byte getByte(long address) {
    byte value = UnsafeApi.getByte(array, checked(address, Byte.BYTES));
    Reference.reachabilityFence(this);
    return value;
  }

  int getInt(long address) {
    int value = UnsafeApi.getInt(array, checked(address, Integer.BYTES));
    Reference.reachabilityFence(this);
    return value;
  }

  long getLong(long address) {
    long value = UnsafeApi.getLongUnaligned(array, checked(address, Long.BYTES));
    Reference.reachabilityFence(this);
    return value;
  }

  /**
   * Draws two places near each of some refs into the processor's caches.
   *
   * <p>A core looks some 200 instructions ahead, so misses overlap only in a loop this short
   * (journal/dense-cost.md). A ref that is out of bounds is harmless.
   *
   * @param shift turns a ref into an address
   */
  void touch(int[] refs, int count, int shift, int spanBytes) {
    byte[] from = array;
    long first = base;
    long second = first + spanBytes;
    long last = limit - spanBytes - 1;
    int sum = 0;
    for (int i = 0; i < count && last >= 0; i++) {
      long address = Math.min(Integer.toUnsignedLong(refs[i]) << shift, last);
      sum += UnsafeApi.getByte(from, first + address) + UnsafeApi.getByte(from, second + address);
    }
    touched = sum;
    Reference.reachabilityFence(this);
  }

  void get(long address, byte[] into, int start, int length) {
    Objects.checkFromIndexSize(start, length, into.length);
    UnsafeApi.copyMemory(array, checked(address, length), into, ARRAY_BASE + start, length);
    Reference.reachabilityFence(this);
  }

  /** Shows some bytes where they lie. */
  ByteBuffer view(long address, int length) {
    checked(address, length);
    return mapped != null
        ? mapped.asSlice(address, length).asByteBuffer()
        : ByteBuffer.wrap(Objects.requireNonNull(array), (int) address, length);
  }

  void putInt(long address, int value) {
    UnsafeApi.putInt(array, checked(address, Integer.BYTES), value);
    Reference.reachabilityFence(this);
  }

  void putLong(long address, long value) {
    UnsafeApi.putLongUnaligned(array, checked(address, Long.BYTES), value);
    Reference.reachabilityFence(this);
  }

  void put(long address, byte[] from) {
    UnsafeApi.copyMemory(from, ARRAY_BASE, array, checked(address, from.length), from.length);
    Reference.reachabilityFence(this);
  }

  /** Copies between two places, which may overlap. */
  void copy(long from, long to, int length) {
    UnsafeApi.copyMemory(array, checked(from, length), array, checked(to, length), length);
    Reference.reachabilityFence(this);
  }

  boolean holds(int slab) {
    return held.get(slab);
  }

  /** The first slab that is held from this one onward, or -1. */
  int nextHeld(int slab) {
    return held.nextSetBit(slab);
  }

  int count() {
    return heldCount;
  }

  long heldBytes() {
    return (long) heldCount * slabBytes;
  }

  /** Makes a slab usable, unless it is already. What it contains is undefined. */
  void take(int slab) {
    if (!held.get(slab)) {
      growTo((slab + 1L) * slabBytes);
      held.set(slab);
      heldCount++;
    }
  }

  /** Gives a slab's memory back to the system. */
  void release(int slab) {
    held.clear(slab);
    heldCount--;
    if (mapped != null) {
      Mapped.discard(mapped.asSlice((long) slab * slabBytes, slabBytes));
    }
  }

  private void growTo(long end) {
    if (mapped != null && hugePages != null) {
      // Past the lead, so that the next stretch never borders on a page that is being advised.
      long needed = Math.min(end + 2 * HugePages.LEAD_BYTES, mapped.byteSize());
      if (needed > limit) {
        long opened = Math.clamp(limit + OPENED_AT_ONCE_BYTES, needed, mapped.byteSize());
        Mapped.open(mapped.asSlice(limit, opened - limit));
        if (limit == 0) {
          mapped.set(JAVA_BYTE, 0, (byte) 0); // See Mapped.reserve.
        }
        limit = opened;
      }
      hugePages.grewTo(end);
    } else if (end > limit) {
      array = Arrays.copyOf(array, Math.toIntExact(Math.max(end, 2 * limit)));
      limit = array.length;
    }
  }

  private long checked(long address, int length) {
    if ((address | length | (limit - length - address)) < 0) {
      throw new IndexOutOfBoundsException("outside the slabs");
    }
    return base + address;
  }
}
