package io.steadytail.engine.log;

import io.steadytail.engine.format.Label;
import io.steadytail.engine.format.Location;
import io.steadytail.engine.format.Manifest.SegmentInfo;
import io.steadytail.engine.io.SectorFile;
import io.steadytail.engine.io.Sectors;
import io.steadytail.engine.io.Span;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One use of a log file. Its number and its stamp are never used again. */
public final class Segment {
  /** A write of tiny values ends in up to a block of padding. */
  private static final int PADDING_PER_VALUE = 4096 / ColdWriter.MAX_VALUES;

  public final int number;
  public final int fileId;

  public final boolean hot;
  public final long stamp;

  /** Null if the file was missing at opening. */
  public final @Nullable SectorFile file;

  /** Whether it may still be written to. */
  public boolean open;

  /** Its file has failed in some way, so it is emptied early and never recycled. */
  private boolean suspect;

  /** Reads and moves in progress, which keep it from being recycled. */
  public int pins;

  /** Cleaning has left values here, and tries again at this time. */
  public long restsUntilTick;

  /** Its end, which the next value didn't fit in. Cleaning would leave the same gap again. */
  int slackBytes;

  /** The file's length. */
  int sectors;

  /** The length in the manifest, which a growing file never reaches. */
  int listedSectors;

  /** Of the values that were read and found damaged. */
  final Set<Integer> damagedOffsets = new HashSet<>();

  private int damagedWhenInspected = -1;
  int sealedAt;
  long liveBytes;
  int liveValues;
  boolean retiring;

  /** Its place among the {@link Settled}. */
  int band = Settled.NO_BAND;

  Runnable onSuspect = () -> {};

  public Segment(SegmentInfo info, @Nullable SectorFile file) {
    number = info.number();
    fileId = info.fileId();
    sectors = info.sectors();
    listedSectors = sectors;
    hot = info.hot();
    stamp = info.stamp();
    sealedAt = info.sealedAt();
    this.file = file;
    suspect = file == null;
  }

  public boolean isSuspect() {
    return suspect;
  }

  public void markSuspect() {
    suspect = true;
    onSuspect.run();
  }

  public String fileName() {
    return SegmentInfo.name(fileId);
  }

  public int sizeBytes() {
    return sectors * Sectors.BYTES;
  }

  /** What cleaning judges its live bytes against. */
  public int usableBytes() {
    return sizeBytes() - slackBytes;
  }

  /** The share of it that cleaning would have to write again. */
  public double utilisation() {
    return (liveBytes + (double) PADDING_PER_VALUE * liveValues) / usableBytes();
  }

  /** Call it before the segment is counted. */
  public void cutTo(long fileBytes) {
    sectors = (int) Math.min(sectors, Math.max(Label.SECTORS, fileBytes / Sectors.BYTES));
  }

  /** Whether writes lengthen its file, since that was not prewritten. */
  boolean isGrowing() {
    return sectors < listedSectors;
  }

  public long liveBytes() {
    return liveBytes;
  }

  public int liveValues() {
    return liveValues;
  }

  /** Whether it has shown a fault since its live values were last all read. */
  public boolean awaitsInspection() {
    return suspect && liveValues > 0 && damagedWhenInspected != damagedOffsets.size();
  }

  public void noteInspected() {
    damagedWhenInspected = damagedOffsets.size();
  }

  /** A value from a span of this segment, or null if it is not intact. */
  public byte @Nullable [] valueIn(Span span, StoredValue value) {
    if (!isSound(span.worst(value.offset(), value.storedBytes()), span, value)) {
      return null;
    }
    return span.copy(value.offset() + Location.MARK_BYTES, value.valueBytes());
  }

  /** The same without a copy, for a value that was read apart from its mark. */
  byte @Nullable [] valueIn(Span mark, Span body, StoredValue value) {
    Sectors.Verdict verdict = Collections.max(List.of(mark.worst(), body.worst()));
    return isSound(verdict, mark, value) ? body.bytes() : null;
  }

  private boolean isSound(Sectors.Verdict verdict, Span withMark, StoredValue value) {
    boolean sound =
        verdict == Sectors.Verdict.INTACT
            && value.hasMark(withMark.view(value.offset(), Location.MARK_BYTES).getInt());
    if (!sound && verdict != Sectors.Verdict.UNREADABLE) {
      markSuspect();
      damagedOffsets.add(value.offset());
    }
    return sound;
  }

  SegmentInfo info() {
    return new SegmentInfo(number, fileId, stamp, listedSectors, hot, sealedAt);
  }
}
