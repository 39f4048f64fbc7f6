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
  private BitSet lostInPowerCut = new BitSet();
  private boolean garbled;
  private boolean labelGarbled;

  /** Where the last write past the label ended or was cut off, or -1 if there was none. */
  int lastWriteEnd = -1;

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
    MemorySegment.copy(from, 0, MemorySegment.ofArray(seen), offset, from.byteSize());
    seenBytes = Math.max(seenBytes, end);
    lastWriteEnd = offset == 0 ? lastWriteEnd : end;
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
    lostInPowerCut = unsynced();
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

  /**
   * Garbles some of what the last power cut found unsynced, and so many sectors after the last
   * write. A label that is hit is the file's only harm, as if it were the only write in flight.
   */
  void garbleUnsynced(int sectorsAfter, RandomGenerator random) {
    if (lostInPowerCut.get(0) && !garbled) {
      garble(0, 1, random);
      labelGarbled = true;
    }
    lostInPowerCut.stream()
        .filter(sector -> sector > 0 && random.nextBoolean())
        .forEach(sector -> garble(sector * SECTOR_BYTES, 1, random));
    lostInPowerCut.clear();
    garble(lastWriteEnd, sectorsAfter, random);
  }

  /** As far as the file reaches. No later write mends it, unless it gets there. */
  void garble(int offset, int sectors, RandomGenerator random) {
    if (offset >= 0 && offset < seenBytes && !labelGarbled) {
      garbled = true;
      byte[] noise = new byte[Math.min(sectors * SECTOR_BYTES, seenBytes - offset)];
      random.nextBytes(noise);
      System.arraycopy(noise, 0, seen, offset, noise.length);
      System.arraycopy(noise, 0, stored, offset, noise.length);
    }
  }

  void truncate(int bytes) {
    Arrays.fill(seen, bytes, seen.length, (byte) 0);
    Arrays.fill(stored, bytes, stored.length, (byte) 0);
    seenBytes = bytes;
    storedBytes = Math.min(storedBytes, bytes);
  }
}
