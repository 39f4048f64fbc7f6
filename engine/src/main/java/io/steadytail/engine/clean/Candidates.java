package io.steadytail.engine.clean;

import io.steadytail.engine.log.Segment;
import io.steadytail.engine.log.Segments;
import io.steadytail.engine.log.Settled;
import java.util.Comparator;
import java.util.Iterator;
import java.util.PriorityQueue;

/**
 * The settled segments with live values, the best to clean first. Of those that are equally full
 * the oldest is best, so this only merges the bands.
 */
final class Candidates implements Iterator<Segment> {

  private record Head(Segment segment, double merit, Iterator<Segment> rest, boolean ofSuspects) {}

  private final PriorityQueue<Head> heads =
      new PriorityQueue<>(Comparator.comparingDouble(head -> -head.merit));
  private final int now;
  private final boolean diskIsFull;

  /**
   * @param utilisation fuller bands are left out, but for their suspect segments, which come first
   */
  Candidates(Segments segments, double utilisation, boolean diskIsFull) {
    this.diskIsFull = diskIsFull;
    now = segments.newestNumber() + 1;
    Settled settled = segments.settled();
    settled.bandsUpTo(utilisation).forEach(band -> addHeadOf(band.iterator(), false));
    addHeadOf(
        segments.suspects().stream()
            .filter(segment -> settled.contains(segment) && segment.liveValues() > 0)
            .iterator(),
        true);
  }

  @Override
  public boolean hasNext() {
    return !heads.isEmpty();
  }

  @Override
  public Segment next() {
    Head head = heads.remove();
    addHeadOf(head.rest, head.ofSuspects);
    return head.segment;
  }

  private void addHeadOf(Iterator<Segment> line, boolean ofSuspects) {
    while (line.hasNext()) {
      Segment segment = line.next();
      if (segment.isSuspect() == ofSuspects) {
        heads.add(new Head(segment, merit(segment), line, ofSuspects));
        return;
      }
    }
  }

  /** Space freed over bytes moved, times age: a young segment's values may yet die unaided. */
  private double merit(Segment segment) {
    if (segment.isSuspect()) {
      return Double.MAX_VALUE;
    }
    double live = segment.utilisation();
    return (1 - live) / (live + 0.05) * (diskIsFull ? 1 : Math.sqrt(now - segment.number));
  }
}
