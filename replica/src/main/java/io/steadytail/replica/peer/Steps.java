package io.steadytail.replica.peer;

import io.steadytail.protocol.quorum.Time;
import java.time.Duration;

/** Whether a wall clock has lately been set, at once or bit by bit, by enough to matter (R7). */
final class Steps {
  /** Far longer than one request keeps a vote. */
  private static final long LATELY_NANOS = Duration.ofHours(1).toNanos();

  private boolean read;
  private boolean stepped;
  private long steppedNanos;

  /** Each reading since the last step is within half the tolerance of it, so any two agree. */
  private long offsetMillis;

  void record(long wallMillis, long nowNanos) {
    long offset = wallMillis - nowNanos / 1_000_000;
    if (!read || Math.abs(offset - offsetMillis) > Time.TOLERANCE_MILLIS / 2) {
      stepped = read;
      read = true;
      steppedNanos = nowNanos;
      offsetMillis = offset;
    }
  }

  boolean anyLately(long nowNanos) {
    return stepped && nowNanos - steppedNanos < LATELY_NANOS;
  }
}
