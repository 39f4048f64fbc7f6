package io.steadytail.client.tail;

/** The share of its reads that a restarted replica gets, while its code and cache warm up. */
final class Ramp {
  private static final long LENGTH_NANOS = 8_000_000_000L;
  private static final double LEAST_SHARE = 0.03;

  /** Small enough that one partition that never catches up doesn't hold back the rest. */
  private static final long SETBACK_NANOS = 50_000_000;

  /**
   * Setbacks add up this much faster than time passes. So a node that was only frozen, and catches
   * up in seconds, soon has its reads back, and the others' disks are relieved of them.
   */
  private static final double SETBACK_PACE = 1.5;

  private long endNanos;
  private long setBackAtNanos;

  Ramp(long now) {
    endNanos = now;
    setBackAtNanos = now;
  }

  void restart(long now) {
    endNanos = now + LENGTH_NANOS;
  }

  void setBack(long now) {
    long stepNanos = Math.min(SETBACK_NANOS, (long) (SETBACK_PACE * (now - setBackAtNanos)));
    setBackAtNanos = now;
    endNanos = now + Math.min(LENGTH_NANOS, Math.max(0, endNanos - now) + stepNanos);
  }

  /** Admits a growing, stable set of slots, so that what the replica caches stays useful. */
  boolean admits(int slot, long now) {
    if (now - endNanos >= 0) {
      return true;
    }
    double progress = 1 - (double) (endNanos - now) / LENGTH_NANOS;
    return ((slot * 0x9E3779B9) >>> 22) < 1024 * Math.max(LEAST_SHARE, progress * progress);
  }
}
