package io.steadytail.redis.pipeline;

/**
 * How many keys one connection may be writing. A command's time runs only once it has started, so
 * what slow nodes could not save in time had better wait unstarted. A pipeline of any depth then
 * goes at their pace, and none of it is refused.
 */
final class WriteWindow {
  private static final long MILLI = 1_000_000;

  /** Cold nodes are slowest just when nothing is known of them. It doubles each prompt round. */
  private static final int FIRST_KEYS = 16;

  private static final int LEAST_KEYS = 8;

  // Both count from the quickest write, so that distance is no reason to narrow.
  private static final long PROMPT_NANOS = 150 * MILLI;
  private static final long SLOW_NANOS = 300 * MILLI;

  /** Its first writes may already be behind those of other connections. */
  private static final long FARTHEST_NANOS = 400 * MILLI;

  /** Overload is refused sooner than this. */
  private static final long OUTAGE_NANOS = 1000 * MILLI;

  private final int mostKeys;
  private double limit = FIRST_KEYS;
  private long keys;
  private long quickestNanos = FARTHEST_NANOS;

  WriteWindow(int mostKeys) {
    this.mostKeys = mostKeys;
  }

  boolean hasRoom() {
    return keys < limit;
  }

  /** Negative for a command that ends. */
  void count(int moreKeys) {
    keys += moreKeys;
  }

  void onEnded(int endedKeys, boolean served, long tookNanos) {
    if (!served) {
      // In an outage, each windowful holds up the errors of the rest for a whole timeout.
      limit = tookNanos > OUTAGE_NANOS ? mostKeys : limit;
      return;
    }
    quickestNanos = Math.min(quickestNanos, tookNanos);
    if (tookNanos - quickestNanos > SLOW_NANOS) {
      limit = Math.max(LEAST_KEYS, limit - endedKeys / 2.0);
    } else if (tookNanos - quickestNanos < PROMPT_NANOS) {
      limit = Math.min(mostKeys, limit + endedKeys);
    }
  }
}
