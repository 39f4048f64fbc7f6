package io.steadytail.testkit;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.random.RandomGenerator;

/** A file's bytes twice over: as reads see them, and as the device holds them. */
final class SimFile {
  /** A power cut leaves each sector whole: all old or all new. */
  static final int SECTOR_BYTES = 512;

  private final BitSet dirty = new BitSet();
  private byte[] seen = new byte[0];
  private byte[] stored = new byte[0];
  private int seenBytes;
  private int storedBytes;
  private boolean garbled;
  private int garbledAt = -1;
  private byte[] beforeGarbling = new byte[0];

  /**
   * Where the last write ended, or -1 unless it was whole, asked for a sync and changed something.
   */
  int lastWriteEnd = -1;

  /** Where the last write ended or was cut off, or -1 if there was none. */
  int anyWriteEnd = -1;

  int size() {
    return seenBytes;
  }

  byte[] bytes() {
    return Arrays.copyOf(seen, seenBytes);
  }

  static SimFile holding(byte[] bytes) {
    var file = new SimFile();
    file.seen = bytes.clone();
    file.stored = bytes.clone();
    file.seenBytes = bytes.length;
    file.storedBytes = bytes.length;
    return file;
  }

  int read(long offset, MemorySegment into) {
    int count = Math.clamp(seenBytes - offset, 0, (int) into.byteSize());
    if (count > 0) {
      MemorySegment.copy(MemorySegment.ofArray(seen), offset, into, 0, count);
    }
    return count;
  }

  void write(long offset, MemorySegment from) {
    int end = Math.toIntExact(offset + from.byteSize());
    if (end > seen.length) {
      seen = Arrays.copyOf(seen, Math.max(end, seen.length * 3 / 2));
      stored = Arrays.copyOf(stored, seen.length);
    }
    boolean same = from.mismatch(MemorySegment.ofArray(seen).asSlice(offset, from.byteSize())) < 0;
    MemorySegment.copy(from, 0, MemorySegment.ofArray(seen), offset, from.byteSize());
    seenBytes = Math.max(seenBytes, end);
    anyWriteEnd = end;
    lastWriteEnd = same ? -1 : end;
    dirty.set((int) (offset / SECTOR_BYTES), Math.ceilDiv(end, SECTOR_BYTES));
  }

  BitSet unsynced() {
    return (BitSet) dirty.clone();
  }

  /** Stores each sector with some probability. Like Linux, it calls the others clean too. */
  void store(BitSet sectors, double probability, RandomGenerator random) {
    for (int s = sectors.nextSetBit(0); s >= 0; s = sectors.nextSetBit(s + 1)) {
      int start = s * SECTOR_BYTES;
      int end = Math.min(start + SECTOR_BYTES, seenBytes);
      if (end > start && (probability >= 1 || random.nextDouble() < probability)) {
        System.arraycopy(seen, start, stored, start, end - start);
        storedBytes = Math.max(storedBytes, end);
      }
    }
    dirty.andNot(sectors);
  }

  void losePower(RandomGenerator random) {
    store(unsynced(), random.nextInt(5) / 4.0, random);
    if (seenBytes > storedBytes && random.nextBoolean()) {
      storedBytes = seenBytes; // The new length got there without the data.
    }
    seen = stored.clone();
    seenBytes = storedBytes;
  }

  void flipBit(long bit) {
    seen[(int) (bit / 8)] ^= (byte) (1 << (bit % 8));
    stored[(int) (bit / 8)] ^= (byte) (1 << (bit % 8));
  }

  /** Once in a file's life, so that the sectors around it are sound. */
  void garbleOnce(int offset, RandomGenerator random) {
    if (!garbled && offset >= 0 && offset + SECTOR_BYTES <= seenBytes) {
      garbled = true;
      garbledAt = offset;
      beforeGarbling = Arrays.copyOfRange(stored, offset, offset + SECTOR_BYTES);
      garble(offset, 1, random);
    }
  }

  /** As far as the file reaches. No later write mends it, unless it gets there. */
  void garble(int offset, int sectors, RandomGenerator random) {
    if (offset >= 0 && offset < seenBytes) {
      byte[] noise = new byte[Math.min(sectors * SECTOR_BYTES, seenBytes - offset)];
      random.nextBytes(noise);
      System.arraycopy(noise, 0, seen, offset, noise.length);
      System.arraycopy(noise, 0, stored, offset, noise.length);
    }
  }

  /**
   * Undoes the garbling of a sector that a write is about to cover. If that write were torn just
   * there, it would look like a whole one that was damaged, and garbling free space would hit data.
   */
  void beginWrite(long offset, long bytes) {
    if (garbledAt >= offset && garbledAt < offset + bytes) {
      System.arraycopy(beforeGarbling, 0, seen, garbledAt, SECTOR_BYTES);
      System.arraycopy(beforeGarbling, 0, stored, garbledAt, SECTOR_BYTES);
      garbledAt = -1;
    }
  }

  void truncate(int bytes) {
    Arrays.fill(seen, bytes, seen.length, (byte) 0);
    Arrays.fill(stored, bytes, stored.length, (byte) 0);
    seenBytes = bytes;
    storedBytes = Math.min(storedBytes, bytes);
  }
}
