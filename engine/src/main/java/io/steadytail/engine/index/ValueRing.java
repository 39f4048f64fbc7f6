package io.steadytail.engine.index;

import static io.steadytail.engine.index.ValueCache.NONE;

import io.steadytail.core.Invariant;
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
 *
 * <p>A <i>guest</i> is a value that nobody is expected to read. Until somebody does, its room
 * counts as free for the others.
 */
final class ValueRing {
  /** Set in the refs of the probation ring. */
  static final int ON_PROBATION = 1 << 30;

  /** In grains, with the header. The hits take its lowest byte. */
  private static final int SIZE = 0;

  private static final int LENGTH = 4;
  private static final int OWNER = 8;
  private static final int OFFSET = 12;
  private static final int HEADER = 16;
  private static final int GRAIN = 16;
  private static final int FREED = -1;
  private static final int MAX_HITS = 7;

  /** In place of the hits. */
  private static final byte GUEST = -1;

  /** Bounds the pause of one insertion. */
  private static final int MAX_SPARED = 64;

  private static final class Part {

    int usedBytes;
    int liveBytes;
  }

  final int mostSlabs;
  private final List<Part> parts = new ArrayList<>();
  private final Owners owners;
  private final @Nullable ValueRing promoteTo;
  private final Slabs slabs;
  private final int slabBytes;
  private final int slabShift;
  private int maxParts;
  private int hand = -1;
  private int readAt;
  private int writeAt;

  private long liveBytes;
  private long guestBytes;

  ValueRing(
      EngineSettings settings,
      long allowedSlabs,
      long mostSlabs,
      Owners owners,
      @Nullable ValueRing promoteTo) {
    this.owners = owners;
    this.promoteTo = promoteTo;
    slabBytes = settings.slabBytes();
    slabShift = Integer.numberOfTrailingZeros(slabBytes / GRAIN);
    this.mostSlabs = (int) Math.min(mostSlabs, ON_PROBATION >>> slabShift);
    maxParts = (int) Math.min(allowedSlabs, this.mostSlabs);
    slabs = new Slabs(slabBytes, (long) this.mostSlabs * slabBytes, settings.offHeap());
  }

  int allowedSlabs() {
    return maxParts;
  }

  void allowMore(int count) {
    maxParts += count;
  }

  /** Gives up slabs that it never used, or else the last one with its values. Says how many. */
  int allowFewer(int most) {
    int count = Math.clamp(maxParts - parts.size(), 1, most);
    maxParts -= count;
    if (parts.size() > maxParts) {
      evictLastPart();
    }
    return count;
  }

  boolean hasRoom(boolean forGuest) {
    return slabs.count() < maxParts || isRoomy(forGuest);
  }

  long heldBytes() {
    return slabs.heldBytes();
  }

  byte[] get(int ref, boolean countsAsHit) {
    long at = visit(ref, countsAsHit);
    byte[] value = new byte[slabs.getInt(at + LENGTH)];
    copy(ref, value, 0);
    return value;
  }

  void copy(int ref, byte[] into, int start) {
    long at = address(ref);
    slabs.get(at + HEADER, into, start, slabs.getInt(at + LENGTH));
  }

  ByteBuffer lend(int ref) {
    long at = visit(ref, true);
    return slabs.view(at + HEADER, slabs.getInt(at + LENGTH));
  }

  private long visit(int ref, boolean countsAsHit) {
    long at = address(ref);
    byte hits = hitsAt(at);
    if (countsAsHit && hits < MAX_HITS) {
      guestBytes -= hits == GUEST ? sizeAt(at) : 0;
      setHits(at, Math.max(1, hits + 1));
    }
    return at;
  }

  void setOwner(int ref, int owner, int ownersOffset) {
    slabs.putInt(address(ref) + OWNER, owner);
    slabs.putInt(address(ref) + OFFSET, ownersOffset);
  }

  int ownersOffset(int ref) {
    return slabs.getInt(address(ref) + OFFSET);
  }

  boolean isGuest(int ref) {
    return hitsAt(address(ref)) == GUEST;
  }

  /** Loads some values' headers, and with them the translations of their addresses. */
  void touch(int[] refs, int count) {
    slabs.touch(refs, count, Integer.numberOfTrailingZeros(GRAIN), 0);
  }

  /** Overwrites a value where it lies, keeping its hits, if the new one is about as long. */
  boolean overwrite(int ref, byte[] value) {
    long at = address(ref);
    int room = sizeAt(at);
    int size = sizeOf(value);
    if (size > room || size < room - room / 8) {
      return false;
    }
    slabs.putInt(at + LENGTH, value.length);
    slabs.put(at + HEADER, value);
    return true;
  }

  /** Returns {@link ValueCache#NONE} for a value that is too large to keep. */
  int add(byte[] value, boolean guest) {
    int size = sizeOf(value);
    if (maxParts == 0 || size > slabBytes / 2) {
      return NONE;
    }
    makeRoom(size);
    Part part = parts.get(hand);
    int ref = ref(writeAt);
    long at = address(ref);
    slabs.putInt(at + SIZE, (size / GRAIN) << Byte.SIZE);
    setHits(at, guest ? GUEST : 0);
    slabs.putInt(at + LENGTH, value.length);
    slabs.put(at + HEADER, value);
    writeAt += size;
    part.liveBytes += size;
    liveBytes += size;
    guestBytes += guest ? size : 0;
    return ref;
  }

  void free(int ref) {
    Part part = part(ref);
    int size = sizeAt(address(ref));
    slabs.putInt(address(ref) + LENGTH, FREED);
    guestBytes -= isGuest(ref) ? size : 0;
    part.liveBytes -= size;
    liveBytes -= size;
  }

  /** Gives back up to some number of empty slabs. */
  void trim(int maxSlabs) {
    int freed = 0;
    for (int i = 0; i < parts.size() && freed < maxSlabs; i++) {
      if (i != hand && parts.get(i).liveBytes == 0 && slabs.holds(i)) {
        slabs.release(i);
        parts.get(i).usedBytes = 0;
        freed++;
      }
    }
  }

  private void evictLastPart() {
    int last = parts.size() - 1;
    if (hand == last) {
      evict(last, 0, writeAt);
      evict(last, readAt, parts.getLast().usedBytes);
      hand = -1;
    } else {
      evict(last, 0, parts.getLast().usedBytes);
    }
    Invariant.check(parts.removeLast().liveBytes == 0, "no entry points into a slab that goes");
    if (slabs.holds(last)) {
      slabs.release(last);
    }
  }

  private void evict(int part, int from, int to) {
    for (int at = from; at < to; ) {
      int ref = ref(part, at);
      at += sizeAt(address(ref));
      if (slabs.getInt(address(ref) + LENGTH) != FREED) {
        evict(ref);
      }
    }
  }

  private void evict(int ref) {
    owners.evicted(slabs.getInt(address(ref) + OWNER), ownersOffset(ref));
    free(ref);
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
    int ref = ref(readAt);
    int to = ref(writeAt);
    long at = address(ref);
    int size = sizeAt(at);
    readAt += size;
    if (slabs.getInt(at + LENGTH) == FREED) {
      return false;
    }
    int hits = hitsAt(at);
    int owner = slabs.getInt(at + OWNER);
    if (promoteTo != null && hits > 0) {
      int promoted = promoteTo.add(get(ref, false), false);
      promoteTo.setOwner(promoted, owner, ownersOffset(ref));
      owners.moved(owner, promoted);
      free(ref);
      return false;
    }
    if (!maySpare || (hits <= 0 && !isRoomy(hits == GUEST))) {
      evict(ref);
      return false;
    }
    setHits(at, hits > 0 ? hits - 1 : hits);
    if (ref != to) {
      slabs.copy(at, address(to), size);
      owners.moved(owner, to);
    }
    writeAt += size;
    return true;
  }

  /** Then closing the holes makes room enough, and nothing needs evicting. */
  boolean isRoomy(boolean forGuest) {
    return liveBytes - (forGuest ? 0 : guestBytes) < (long) maxParts * slabBytes / 4 * 3;
  }

  /** Moves to the next slab worth sweeping. While there may be more slabs, only a sparse one is. */
  private void advance() {
    if (hand >= 0) {
      parts.get(hand).usedBytes = writeAt;
    }
    readAt = 0;
    writeAt = 0;
    hand = slabs.count() == maxParts ? (hand + 1) % maxParts : sparseOrNewPart();
    slabs.take(hand);
  }

  private int sparseOrNewPart() {
    if (slabs.count() < parts.size() || liveBytes < heldBytes() / 2) {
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

  private static long address(int ref) {
    return (long) (ref & ~ON_PROBATION) * GRAIN;
  }

  private int sizeAt(long at) {
    return (slabs.getInt(at + SIZE) >>> Byte.SIZE) * GRAIN;
  }

  private byte hitsAt(long at) {
    return (byte) slabs.getInt(at + SIZE);
  }

  private void setHits(long at, int hits) {
    slabs.putInt(at + SIZE, (slabs.getInt(at + SIZE) & ~0xFF) | (hits & 0xFF));
  }

  private static int sizeOf(byte[] value) {
    return (HEADER + value.length + GRAIN - 1) & -GRAIN;
  }

  private Part part(int ref) {
    return parts.get((ref & ~ON_PROBATION) >>> slabShift);
  }

  private int ref(int offsetInHand) {
    return ref(hand, offsetInHand);
  }

  private int ref(int part, int offset) {
    return (promoteTo == null ? 0 : ON_PROBATION) | (part << slabShift) | (offset / GRAIN);
  }
}
