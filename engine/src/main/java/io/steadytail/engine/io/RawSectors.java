package io.steadytail.engine.io;

import io.steadytail.engine.io.Sectors.Verdict;
import java.nio.ByteBuffer;

/** Sectors in the buffer that they were read into. Only those that are copied from get checked. */
public final class RawSectors {
  private final Sectors sectors;
  private final ByteBuffer bytes;
  private final long stamp;
  private final int firstSector;
  private final int endSector;
  private int lastIntact = -1;

  RawSectors(Sectors sectors, ByteBuffer bytes, long stamp, int firstSector, int count) {
    this.sectors = sectors;
    this.bytes = bytes;
    this.stamp = stamp;
    this.firstSector = firstSector;
    endSector = firstSector + count;
  }

  /** Fills an array with payload. False if any of it was not read, or is not intact. */
  public boolean copy(int offset, byte[] into) {
    return copy(offset, into, 0, into.length);
  }

  /** The same for a part of an array. */
  public boolean copy(int offset, byte[] into, int start, int count) {
    for (int done = 0; done < count; ) {
      int sector = (offset + done) / Sectors.PAYLOAD;
      if (!isIntact(sector)) {
        return false;
      }
      int within = offset + done - sector * Sectors.PAYLOAD;
      int length = Math.min(count - done, Sectors.PAYLOAD - within);
      bytes.get(placeOf(sector) + within, into, start + done, length);
      done += length;
    }
    return true;
  }

  private boolean isIntact(int sector) {
    if (sector != lastIntact
        && (sector >= endSector
            || sectors.judge(bytes, placeOf(sector), stamp + sector) != Verdict.INTACT)) {
      return false;
    }
    lastIntact = sector;
    return true;
  }

  private int placeOf(int sector) {
    return (sector - firstSector) * Sectors.BYTES;
  }
}
