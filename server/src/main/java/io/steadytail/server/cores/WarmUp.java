package io.steadytail.server.cores;

import java.time.Duration;

/**
 * Judges when a new process's code is warm enough for its full share of the load: once the
 * optimising compiler has worked off its queue. An idle process has nothing to wait for, since only
 * load warms code.
 */
final class WarmUp {
  static final Duration STEP = Duration.ofMillis(50);

  /** A node that is short of CPU must not hold up a rolling restart for ever. */
  private static final long MOST_STEPS = Duration.ofSeconds(30).dividedBy(STEP);

  private static final int COMPILER_STEPS = 40;
  private static final int LOOP_STEPS = 8;
  private static final double IDLE_SHARE = 0.2;

  /** A bit for each of the last steps, set if the compiler had work. */
  private long compiling = -1;

  private int steps;
  private double busySum;

  /**
   * Takes what one step showed, and returns whether the warm-up is over.
   *
   * @param busyShare of the step that the loops spent working, on average
   */
  boolean isOverAfter(boolean compilerHasWork, double busyShare) {
    compiling = (compiling << 1 | (compilerHasWork ? 1 : 0)) & ((1L << COMPILER_STEPS) - 1);
    busySum += busyShare;
    boolean idle = false;
    if (++steps % LOOP_STEPS == 0) {
      idle = busySum < IDLE_SHARE * LOOP_STEPS;
      busySum = 0;
    }
    return idle || Long.bitCount(compiling) < COMPILER_STEPS / 2 || steps >= MOST_STEPS;
  }
}
