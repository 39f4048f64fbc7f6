package io.steadytail.replica.peer;

import io.steadytail.protocol.quorum.Time;

/**
 * What readings have shown of one wall clock, and for how long it has run without a jump.
 *
 * <p>A reading was taken at some moment between the question and the answer, so it gives the time
 * only within bounds. All nanoseconds are those of the watcher's monotonic clock.
 */
public final class WatchedClock {
  /** A smaller step passes for rounding or drift. */
  public static final long LEAST_JUMP_MILLIS = 10;

  private static final long MILLI = 1_000_000;

  private final long freshNanos;
  private final Reading first = new Reading();
  private final Reading last = new Reading();
  private final Steps steps = new Steps();
  private boolean known;
  private long settings;

  /**
   * @param freshNanos how long a reading counts. After a longer silence the clock may have done
   *     anything, so it is treated as if it had jumped
   */
  WatchedClock(long freshNanos) {
    this.freshNanos = freshNanos;
  }

  void record(long wallMillis, long askedNanos, long answeredNanos) {
    boolean watched = isFresh(answeredNanos);
    last.set(wallMillis, askedNanos, answeredNanos);
    // A late answer only says less than the first did, which is no sign of a jump.
    if (!watched
        || last.earliest(answeredNanos) > first.earliest(answeredNanos) + LEAST_JUMP_MILLIS
        || last.latest(answeredNanos) < first.latest(answeredNanos) - LEAST_JUMP_MILLIS) {
      first.set(wallMillis, askedNanos, answeredNanos);
    }
    known = true;
    steps.record(wallMillis, answeredNanos);
  }

  /** Notes a number that changes whenever the clock is set, as its own machine reports that. */
  void noteSettings(long count) {
    settings = count;
  }

  long settings() {
    return settings;
  }

  /**
   * Whether clocks that are apart by between these amounts leave the time open. One that was set
   * lately must prove that they agree. Only for the watcher's own clock: a late reading of
   * another's looks like a step.
   */
  public boolean disputes(long leastApartMillis, long mostApartMillis, long nowNanos) {
    return (steps.anyLately(nowNanos) ? mostApartMillis : leastApartMillis) > Time.TOLERANCE_MILLIS;
  }

  /**
   * Whether both clocks still count, and there was a moment since the last jump of either at which
   * both were watched. If they are both wrong now, then they were both wrong at that moment.
   */
  public boolean ranBeside(WatchedClock other, long nowNanos) {
    return isFresh(nowNanos)
        && other.isFresh(nowNanos)
        && first.answeredNanos - other.last.askedNanos <= 0
        && other.first.answeredNanos - last.askedNanos <= 0;
  }

  /**
   * Whether its last reading can be counted on from. A jump of the watcher's own wall clock may
   * really be one of the monotonic clock, which stands still while a machine is suspended.
   */
  public boolean wasReadSinceLastJumpOf(WatchedClock own) {
    return wasAskedSince(own.first.answeredNanos);
  }

  /** Whether this clock and the watcher's own could not settle the time with no third. */
  public boolean disagreesWith(WatchedClock own, long nowNanos) {
    long earliest = earliestMillis(nowNanos);
    long latest = latestMillis(nowNanos);
    long ownEarliest = own.earliestMillis(nowNanos);
    long ownLatest = own.latestMillis(nowNanos);
    return ranBeside(own, nowNanos)
        && own.disputes(
            Math.max(earliest - ownLatest, ownEarliest - latest),
            Math.max(latest, ownLatest) - Math.min(earliest, ownEarliest),
            nowNanos);
  }

  /** The least that it can show by now, unless it has jumped since it was read. */
  public long earliestMillis(long nowNanos) {
    return last.earliest(nowNanos);
  }

  /** The most that it can show by now, unless it has jumped since it was read. */
  public long latestMillis(long nowNanos) {
    return last.latest(nowNanos);
  }

  /** What it showed when it was last read. */
  public long readMillis() {
    return last.wallMillis;
  }

  long answeredNanos() {
    return last.answeredNanos;
  }

  /** Whether its last reading was surely taken at that moment or later. */
  boolean wasAskedSince(long nanos) {
    return known && last.askedNanos - nanos >= 0;
  }

  /** Whether no jump was seen after that moment. */
  boolean hasRunSince(long nanos) {
    return first.answeredNanos - nanos <= 0;
  }

  /** Whether its last reading still counts. */
  public boolean isFresh(long nowNanos) {
    return known && nowNanos - last.answeredNanos < freshNanos;
  }

  private static final class Reading {
    long wallMillis;
    long askedNanos;
    long answeredNanos;

    void set(long wall, long asked, long answered) {
      wallMillis = wall;
      askedNanos = asked;
      answeredNanos = answered;
    }

    long earliest(long nowNanos) {
      return wallMillis + (nowNanos - answeredNanos) / MILLI;
    }

    /** Rounds up, since the reading itself was rounded down. */
    long latest(long nowNanos) {
      return wallMillis + Math.ceilDiv(nowNanos - askedNanos, MILLI);
    }
  }
}
