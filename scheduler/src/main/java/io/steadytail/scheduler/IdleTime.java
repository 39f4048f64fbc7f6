package io.steadytail.scheduler;

import io.steadytail.core.Loop;

/**
 * Says whether a loop has time to spare at this moment. It goes by the thread's own clock, and so
 * sees the completions and messages that follow a slice, which cost more than the slice itself.
 */
final class IdleTime {
  /** See journal/rebuild-pace.md. */
  private static final double MOST_BUSY = 0.8;

  /** A few turns: about as long as a request may wait without harm. */
  private static final double MEMORY_NANOS = 2e6;

  private final Loop loop;
  private long readAtNanos;
  private long workedNanos;
  private double busyShare;

  IdleTime(Loop loop) {
    this.loop = loop;
  }

  boolean isLeft(long nowNanos) {
    long elapsedNanos = nowNanos - readAtNanos;
    long before = workedNanos;
    readAtNanos = nowNanos;
    workedNanos = loop.workedNanos();
    busyShare +=
        ((double) (workedNanos - before) - busyShare * (double) elapsedNanos)
            / Math.max(MEMORY_NANOS, (double) elapsedNanos);
    return busyShare < MOST_BUSY;
  }
}
