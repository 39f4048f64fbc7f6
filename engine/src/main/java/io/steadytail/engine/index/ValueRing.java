package io.steadytail.engine.index;

import static io.steadytail.engine.index.ValueCache.NONE;

import io.steadytail.engine.EngineSettings;
import io.steadytail.engine.index.ValueCache.Owners;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Values packed end to end in a ring of slabs, swept by a clock hand that makes room as it goes.
 *
 * <p>The hand slides a value with recent hits down over the holes, and evicts one without. So there
 * are no size classes. In the probation ring, it moves the former to the main ring instead.
 */
final class ValueRing {
  /** Set in the refs of the probation ring. */
  static final int ON_PROBATION = 1 << 30;

  private static final int SIZE = 0;
  private static final int LENGTH = 4;
  private static final int TAG = 8;
  private static final int PARTITION = 12;
  private static final int HITS = 14;
  private static final int HEADER = 16;
  private static final int GRAIN = 16;
  private static final int FREED = -1;
  private static final int MAX_HITS = 7;

  /** Bounds the pause of one insertion. */
  private static final int MAX_SPARED = 64;

  private static final class Part {
    @Nullable Slab slab;
    int usedBytes;
    int liveBytes;
  }

  private final List<Part> parts = new ArrayList<>();
  private final Owners owners;
  private final @Nullable ValueRing promoteTo;
  private final boolean offHeap;
  private final int slabBytes;
  private final int slabShift;
  private final int maxParts;
  private int hand = -1;
  private int readAt;
  private int writeAt;
  private int slabCount;
  private long liveBytes;

  ValueRing(EngineSettings settings, long maxSlabs, Owners owners, @Nullable ValueRing promoteTo) {
    this.owners = owners;
    this.promoteTo = promoteTo;
    offHeap = settings.offHeap();
    slabBytes = settings.slabBytes();
    slabShift = Integer.numberOfTrailingZeros(slabBytes / GRAIN);
    maxParts = (int) Math.min(maxSlabs, ON_PROBATION >>> slabShift);
  }

  boolean hasRoom() {
    return slabCount < maxParts || isRoomy();
  }

  long heldBytes() {
    return (long) slabCount * slabBytes;
  }

  byte[] get(int ref, boolean countsAsHit) {
    ByteBuffer bytes = bytes(part(ref));
    int at = offset(ref);
    byte hits = bytes.get(at + HITS);
    if (countsAsHit && hits < MAX_HITS) {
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

  /** Returns {@link ValueCache#NONE} for a value that is too large to keep. */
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
    int partition = bytes.getShort(at + PARTITION);
    int tag = bytes.getInt(at + TAG);
    if (promoteTo != null && hits > 0) {
      int promoted = promoteTo.add(partition, tag, get(ref(at), false));
      if (!owners.repoint(partition, tag, ref(at), promoted)) {
        promoteTo.free(promoted);
      }
      free(ref(at));
      return false;
    }
    boolean stays = maySpare && (hits > 0 || isRoomy());
    if (!stays || at != writeAt) {
      stays &= owners.repoint(partition, tag, ref(at), stays ? ref(writeAt) : NONE);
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

  /** Then closing the holes makes room enough, and nothing needs evicting. */
  private boolean isRoomy() {
    return liveBytes < (long) maxParts * slabBytes / 4 * 3;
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
    return parts.get((ref & ~ON_PROBATION) >>> slabShift);
  }

  private int offset(int ref) {
    return (ref * GRAIN) & (slabBytes - 1);
  }

  private int ref(int offsetInHand) {
    return (promoteTo == null ? 0 : ON_PROBATION) | (hand << slabShift) | (offsetInHand / GRAIN);
  }
}
