package io.steadytail.scheduler;

/**
 * Tells the delay that copying adds to one kind of wait from the delay that is there anyway.
 *
 * <p>As in LEDBAT, it compares with a base delay. That rises only while copying is at its floor, so
 * copying never excuses its own delay. Slowness with another cause sends copying to its floor once,
 * and there becomes the base. See journal/added-delay.md.
 */
final class AddedDelay {
  private static final double HARMLESS_RISE = 1.1;

  /** A fall by less than this may be the noise of the estimates. */
  private static final double CLEAR_FALL = 1.25;

  private final Wait wait;
  private final UpperQuartile base = new UpperQuartile();
  private final UpperQuartile recent = new UpperQuartile();

  AddedDelay(Wait wait) {
    this.wait = wait;
  }

  /** Whether this window's waits were slow, and longer than the base explains. */
  boolean observe(Tally window, boolean atFloor) {
    if (window.waits(wait) == 0) {
      return false;
    }
    double meanNanos = window.meanNanos(wait);
    boolean added = meanNanos > HARMLESS_RISE * base.nanos && Pressure.suffers(window, wait);
    recent.add(meanNanos);
    if (atFloor) {
      base.add(meanNanos);
    } else {
      base.nanos = Math.min(base.nanos, CLEAR_FALL * recent.nanos);
    }
    return added;
  }

  /** Follows the level that a quarter of the samples exceed. A stall moves it by one step only. */
  private static final class UpperQuartile {
    private static final double STEP = 1.02;

    double nanos;

    void add(double sample) {
      nanos = nanos == 0 ? sample : sample > nanos ? nanos * STEP * STEP * STEP : nanos / STEP;
    }
  }
}
