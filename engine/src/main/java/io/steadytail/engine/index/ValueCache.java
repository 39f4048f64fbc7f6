package io.steadytail.engine.index;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Values packed end to end in a ring of slabs, swept by a clock hand that makes room as it goes.
 *
 * <p>The hand slides a value with recent hits down over the holes, and evicts one without. So there
 * are no size classes, and no table: an index entry points straight at its own value, which can
 * therefore never be mistaken for another version's.
 */
final class ValueCache {
  static final int NONE = -1;

  /** The index entries that point into the cache. */
  interface Owners {
    /** Repoints an entry, and says whether there was one. */
    boolean repoint(int partition, int tag, int oldRef, int newRef);
  }

  private static final int SIZE = 0;
  private static final int LENGTH = 4;
  private static final int TAG = 8;
  private static final int PARTITION = 12;
  private static final int HITS = 14;
  private static final int HEADER = 16;
  private static final int GRAIN = 16;
  private static final int FREED = -1;
  private static final int MAX_HITS = 3;

  /** Bounds the pause of one insertion. */
  private static final int MAX_SPARED = 64;

  private static final class Part {
    @Nullable Slab slab;
    int usedBytes;
    int liveBytes;
  }

  private final List<Part> parts = new ArrayList<>();
  private final Owners owners;
  private final boolean offHeap;
  private final int slabBytes;
  private final int slabShift;
  private final int maxParts;
  private int hand = -1;
  private int readAt;
  private int writeAt;
  private int slabCount;
  private long liveBytes;

  ValueCache(long maxBytes, int slabBytes, boolean offHeap, Owners owners) {
    this.owners = owners;
    this.offHeap = offHeap;
    this.slabBytes = slabBytes;
    slabShift = Integer.numberOfTrailingZeros(slabBytes / GRAIN);
    maxParts = (int) Math.min(maxBytes / slabBytes, Integer.MAX_VALUE >>> slabShift);
  }

  long heldBytes() {
    return (long) slabCount * slabBytes;
  }

  byte[] get(int ref) {
    ByteBuffer bytes = bytes(part(ref));
    int at = offset(ref);
    byte hits = bytes.get(at + HITS);
    if (hits < MAX_HITS) {
      bytes.put(at + HITS, (byte) (hits + 1));
    }
    byte[] value = new byte[bytes.getInt(at + LENGTH)];
    bytes.get(at + HEADER, value);
    return value;
  }

  /** Overwrites a value where it lies, keeping its hits, if the new one is about as long. */
  boolean overwrite(int ref, byte[] value) {
    ByteBuffer bytes = bytes(part(ref));
    int at = offset(ref);
    int room = bytes.getInt(at + SIZE);
    int size = sizeOf(value);
    if (size > room || size < room - room / 8) {
      return false;
    }
    bytes.putInt(at + LENGTH, value.length).put(at + HEADER, value);
    return true;
  }

  /** Returns {@link #NONE} for a value that is too large to keep. */
  int add(int partition, int tag, byte[] value) {
    int size = sizeOf(value);
    if (maxParts == 0 || size > slabBytes / 2) {
      return NONE;
    }
    makeRoom(size);
    Part part = parts.get(hand);
    int at = writeAt;
    bytes(part)
        .putInt(at + SIZE, size)
        .putInt(at + LENGTH, value.length)
        .putInt(at + TAG, tag)
        .putShort(at + PARTITION, (short) partition)
        .put(at + HITS, (byte) 0)
        .put(at + HEADER, value);
    writeAt += size;
    part.liveBytes += size;
    liveBytes += size;
    return ref(at);
  }

  void free(int ref) {
    Part part = part(ref);
    int size = bytes(part).getInt(offset(ref) + SIZE);
    bytes(part).putInt(offset(ref) + LENGTH, FREED);
    part.liveBytes -= size;
    liveBytes -= size;
  }

  /** Gives back up to some number of empty slabs. */
  void trim(int maxSlabs) {
    int freed = 0;
    for (int i = 0; i < parts.size() && freed < maxSlabs; i++) {
      if (i != hand && parts.get(i).liveBytes == 0 && release(parts.get(i))) {
        freed++;
      }
    }
  }

  void close() {
    parts.forEach(this::release);
  }

  private void makeRoom(int size) {
    int spared = 0;
    while (true) {
      if (hand >= 0 && readAt < parts.get(hand).usedBytes) {
        if (readAt - writeAt >= size) {
          return;
        }
        spared += sweepOne(spared < MAX_SPARED) ? 1 : 0;
      } else if (hand >= 0 && slabBytes - writeAt >= size) {
        return;
      } else {
        advance();
      }
    }
  }

  /** Passes the hand over one value, and says whether it stays. */
  private boolean sweepOne(boolean maySpare) {
    ByteBuffer bytes = bytes(parts.get(hand));
    int at = readAt;
    int size = bytes.getInt(at + SIZE);
    readAt += size;
    if (bytes.getInt(at + LENGTH) == FREED) {
      return false;
    }
    int hits = bytes.get(at + HITS);
    boolean roomy = liveBytes < (long) maxParts * slabBytes / 4 * 3;
    boolean stays = maySpare && (hits > 0 || roomy);
    if (!stays || at != writeAt) {
      int partition = bytes.getShort(at + PARTITION);
      int newRef = stays ? ref(writeAt) : NONE;
      stays &= owners.repoint(partition, bytes.getInt(at + TAG), ref(at), newRef);
    }
    if (!stays) {
      free(ref(at));
      return false;
    }
    bytes.put(at + HITS, (byte) Math.max(0, hits - 1));
    if (at != writeAt) {
      bytes.put(writeAt, bytes, at, size);
    }
    writeAt += size;
    return true;
  }

  /** Moves to the next slab worth sweeping. While there may be more slabs, only a sparse one is. */
  private void advance() {
    if (hand >= 0) {
      parts.get(hand).usedBytes = writeAt;
    }
    readAt = 0;
    writeAt = 0;
    hand = slabCount == maxParts ? (hand + 1) % maxParts : sparseOrNewPart();
    Part part = parts.get(hand);
    if (part.slab == null) {
      part.slab = Slab.allocate(slabBytes, offHeap);
      slabCount++;
    }
  }

  private int sparseOrNewPart() {
    if (slabCount < parts.size() || liveBytes < heldBytes() / 2) {
      for (int i = 1; i <= parts.size(); i++) {
        int candidate = (hand + i) % parts.size();
        if (parts.get(candidate).liveBytes < slabBytes / 2) {
          return candidate;
        }
      }
    }
    parts.add(new Part());
    return parts.size() - 1;
  }

  private boolean release(Part part) {
    Slab slab = part.slab;
    if (slab == null) {
      return false;
    }
    slab.free();
    part.slab = null;
    part.usedBytes = 0;
    slabCount--;
    return true;
  }

  private static ByteBuffer bytes(Part part) {
    return part.slab == null ? Slab.NONE : part.slab.bytes();
  }

  private static int sizeOf(byte[] value) {
    return (HEADER + value.length + GRAIN - 1) & -GRAIN;
  }

  private Part part(int ref) {
    return parts.get(ref >>> slabShift);
  }

  private int offset(int ref) {
    return (ref * GRAIN) & (slabBytes - 1);
  }

  private int ref(int offsetInHand) {
    return hand << slabShift | offsetInHand / GRAIN;
  }
}
