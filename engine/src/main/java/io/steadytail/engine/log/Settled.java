package io.steadytail.engine.log;

import io.steadytail.engine.format.Location;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The segments that only their live values keep: their totals, and <i>bands</i> of those that are
 * about equally full. Both follow each change, so that nobody has to look through them all.
 */
public final class Settled {

  static final int NO_BAND = -1;

  /** Beside band 0, which has the empty ones. */
  private static final int BANDS = 64;

  private final List<TreeMap<Integer, Segment>> bands =
      Stream.generate(() -> new TreeMap<Integer, Segment>()).limit(BANDS + 1).toList();
  private long usableBytes;
  private long liveBytes;
  private long liveValues;

  public long usableBytes() {
    return usableBytes;
  }

  public long liveBytes() {
    return liveBytes;
  }

  public long liveValues() {
    return liveValues;
  }

  /** The bands with live values, as far as the one with this utilisation. Each is oldest first. */
  public Stream<Collection<Segment>> bandsUpTo(double utilisation) {
    return bands.subList(1, bandOf(utilisation) + 1).stream()
        .filter(band -> !band.isEmpty())
        .map(TreeMap::values);
  }

  public boolean contains(Segment segment) {
    return segment.band != NO_BAND;
  }

  Collection<Segment> empty() {
    return bands.getFirst().values();
  }

  void add(Segment segment) {
    total(1, segment);
    moveTo(bandOf(segment.utilisation()), segment);
  }

  void remove(Segment segment) {
    total(-1, segment);
    moveTo(NO_BAND, segment);
  }

  /** One of them has gained (1) or lost (-1) a value. */
  void count(int sign, Segment segment, int valueBytes) {
    liveValues += sign;
    liveBytes += (long) sign * (Location.MARK_BYTES + valueBytes);
    int band = bandOf(segment.utilisation());
    if (band != segment.band) {
      moveTo(band, segment);
    }
  }

  private void total(long sign, Segment segment) {
    usableBytes += sign * segment.usableBytes();
    liveBytes += sign * segment.liveBytes;
    liveValues += sign * segment.liveValues;
  }

  private void moveTo(int band, Segment segment) {
    if (segment.band != NO_BAND) {
      bands.get(segment.band).remove(segment.number);
    }
    if (band != NO_BAND) {
      bands.get(band).put(segment.number, segment);
    }
    segment.band = band;
  }

  private static int bandOf(double utilisation) {
    return Math.min(BANDS, (int) Math.ceil(utilisation * BANDS));
  }
}
