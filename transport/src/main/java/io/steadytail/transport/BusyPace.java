package io.steadytail.transport;

import java.util.function.LongSupplier;

/**
 * The gap between the packets of requests that a node's loop sends for its Redis clients.
 *
 * <p>Left alone, a loop sends whatever it has in every turn, and so is nearly always busy, with
 * nothing to spare for a collection or a round of cleaning. The gap follows the loop's CPU and not
 * the rate of commands, since a few clients that wait for each reply also look like a heavy load.
 */
final class BusyPace {
  static final long MAX_GAP_NANOS = 800_000;

  private static final double BUSY_FROM = 0.45;
  private static final double FULLY_BUSY = 0.7;
  private static final long WINDOW_NANOS = 50_000_000;

  /** A shorter wait is not worth a timer. */
  private static final long LEAST_WAIT_NANOS = 50_000;

  private final LongSupplier cpuNanos;
  private long windowStartNanos;
  private long windowStartCpuNanos;
  private double busy;
  private long gapNanos;
  private long lastFlushNanos;

  /** {@code cpuNanos} is the time that the loop's thread has run. */
  BusyPace(LongSupplier cpuNanos, long nowNanos) {
    this.cpuNanos = cpuNanos;
    windowStartNanos = nowNanos;
    lastFlushNanos = nowNanos;
  }

  /** How long a flush must wait. Zero means that it is taken to happen now. */
  long waitNanos(long nowNanos) {
    measure(nowNanos);
    long wait = gapNanos(nowNanos) == 0 ? 0 : lastFlushNanos + gapNanos - nowNanos;
    if (wait >= LEAST_WAIT_NANOS) {
      return wait;
    }
    lastFlushNanos = nowNanos;
    return 0;
  }

  /** Zero also when requests are so rare that none would have to wait. */
  long gapNanos(long nowNanos) {
    return nowNanos - lastFlushNanos < 4 * MAX_GAP_NANOS ? gapNanos : 0;
  }

  private void measure(long nowNanos) {
    long window = nowNanos - windowStartNanos;
    if (window < WINDOW_NANOS) {
      return;
    }
    long cpu = cpuNanos.getAsLong();
    double share = (double) (cpu - windowStartCpuNanos) / (double) window;
    // A long window has had few requests, and what came before it says nothing.
    busy += (share - busy) / (window < 2 * WINDOW_NANOS ? 4 : 1);
    gapNanos =
        (long) (MAX_GAP_NANOS * Math.clamp((busy - BUSY_FROM) / (FULLY_BUSY - BUSY_FROM), 0, 1));
    windowStartNanos = nowNanos;
    windowStartCpuNanos = cpu;
  }
}
