package io.steadytail.scheduler;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Judges whether the foreground is suffering. "Slow" is relative to the best that the machine has
 * lately done, so a disk or network that is always slow doesn't pin background work to its floor.
 */
final class Pressure {
  private static final double SLOW_MULTIPLE = 3;
  private static final double BASELINE_RISE = 0.01;
  private static final long ALWAYS_SLOW_NANOS = 50_000_000;

  private final double[] baselineNanos = new double[Wait.ALL.size()];

  private final Distance distance = new Distance();

  Pressure() {
    Arrays.fill(baselineNanos, Double.MAX_VALUE);
  }

  /** The wait that was too often slow in this window, if any. */
  static @Nullable Wait find(Tally window) {
    for (Wait wait : Wait.ALL) {
      if (suffers(window, wait)) {
        return wait;
      }
    }
    return null;
  }

  /** A late loop also collects its completions late, which is not the disk's fault. */
  static boolean isDiskSlow(Tally window) {
    return (suffers(window, Wait.DISK_READ) || suffers(window, Wait.DISK_WRITE))
        && (window.slowWaits(Wait.LOOP_LAG) == 0
            || window.hasStalled(Direction.READ)
            || window.hasStalled(Direction.WRITE));
  }

  static boolean suffers(Tally window, Wait wait) {
    long slow = window.slowWaits(wait);
    return switch (wait) {
      // One slow coordinator is its own problem.
      case CLIENT_TAIL -> slow > 0.5 * window.waits(wait);
      case LOOP_LAG -> slow >= 2 && slow > 0.15 * window.waits(wait);
      case DISK_READ, DISK_WRITE -> slow >= 2 && slow > 0.02 * window.waits(wait);
    };
  }

  /** A standing queue must not become the norm, so a saturated node only lowers its baselines. */
  void observe(Tally window, boolean saturated) {
    distance.observe(window, saturated && find(window) == Wait.CLIENT_TAIL);
    for (Wait wait : Wait.ALL) {
      if (window.waits(wait) > 0) {
        double shortest = (double) window.shortestNanos(wait);
        double baseline = baselineNanos[wait.ordinal()];
        double rise = saturated ? 0 : BASELINE_RISE * (shortest - baseline);
        baselineNanos[wait.ordinal()] = shortest < baseline ? shortest : baseline + rise;
      }
    }
  }

  /** From what length each wait counts as slow. */
  long[] slowNanos() {
    long[] slow = new long[baselineNanos.length];
    for (Wait wait : Wait.ALL) {
      long relative = (long) (SLOW_MULTIPLE * baselineNanos[wait.ordinal()]);
      boolean known = baselineNanos[wait.ordinal()] < Double.MAX_VALUE && wait != Wait.LOOP_LAG;
      slow[wait.ordinal()] =
          known ? Math.clamp(relative, wait.harmlessNanos, ALWAYS_SLOW_NANOS) : wait.harmlessNanos;
    }
    int tail = Wait.CLIENT_TAIL.ordinal();
    slow[tail] = Math.max(slow[tail], distance.excusedNanos());
    return slow;
  }
}
