package io.steadytail.engine.log;

import io.steadytail.engine.format.Location;
import io.steadytail.engine.format.Manifest.SegmentInfo;
import io.steadytail.engine.io.SectorFile;
import io.steadytail.engine.io.Sectors;
import io.steadytail.engine.io.Span;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** One use of a log file. Its number and its stamp are never used again. */
public final class Segment {
  public final int number;
  public final int fileId;
  public final int sectors;
  public final boolean hot;
  public final long stamp;

  /** Null if the file was missing at opening. */
  public final @Nullable SectorFile file;

  /** Whether it may still be written to. */
  public boolean open;

  /** Its file has failed in some way, so it is emptied early and never recycled. */
  public boolean suspect;

  /** Reads and moves in progress, which keep it from being recycled. */
  public int pins;

  /** Cleaning has left values here, and tries again at this time. */
  public long restsUntilTick;

  int sealedAt;
  long liveBytes;
  int liveValues;
  boolean retiring;

  public Segment(SegmentInfo info, @Nullable SectorFile file) {
    number = info.number();
    fileId = info.fileId();
    sectors = info.sectors();
    hot = info.hot();
    stamp = info.stamp();
    sealedAt = info.sealedAt();
    this.file = file;
    suspect = file == null;
  }

  public String fileName() {
    return SegmentInfo.name(fileId);
  }

  public int sizeBytes() {
    return sectors * Sectors.BYTES;
  }

  public long liveBytes() {
    return liveBytes;
  }

  public int liveValues() {
    return liveValues;
  }

  /** A stored value, mark included, from a span of this segment, or null if it is not intact. */
  public @Nullable ByteBuffer storedValue(Span span, int offset, int valueBytes, long sequence) {
    int length = Location.MARK_BYTES + valueBytes;
    Sectors.Verdict verdict = span.worst(offset, length);
    ByteBuffer stored = span.view(offset, length);
    if (verdict == Sectors.Verdict.INTACT && stored.getInt(0) == (int) sequence) {
      return stored;
    }
    suspect |= verdict != Sectors.Verdict.UNREADABLE;
    return null;
  }

  SegmentInfo info() {
    return new SegmentInfo(number, fileId, stamp, sectors, hot, sealedAt);
  }
}
