package io.steadytail.transport;

import io.steadytail.core.Loop;

/**
 * Notices that a loop has stood still, as when its process is paused. Input that it reads just
 * afterwards may be of any age. An idle loop also sleeps, so only a timer can tell.
 */
public final class Pulse {
  private static final long BEAT_NANOS = 25_000_000;
  private static final long STALL_NANOS = 3 * BEAT_NANOS;
  private static final long RECENT_NANOS = 1_000_000_000;

  private final Loop loop;
  private long beatNanos;
  private long caughtUpNanos;
  private long recentUntilNanos;

  /** It may be made on any thread. */
  public Pulse(Loop loop) {
    this.loop = loop;
    beatNanos = loop.nowNanos();
    caughtUpNanos = beatNanos;
    recentUntilNanos = beatNanos;
    loop.execute(this::beat);
  }

  /** Whether the loop may still be reading what came during a stall. */
  boolean isAfterAStall() {
    long now = loop.nowNanos();
    return now - beatNanos > STALL_NANOS || now - caughtUpNanos < 0;
  }

  /** The same, with time for a connection that was made during the stall to be accepted. */
  boolean hasJustStalled() {
    return isAfterAStall() || loop.nowNanos() - recentUntilNanos < 0;
  }

  private void beat() {
    long now = loop.nowNanos();
    if (now - beatNanos > STALL_NANOS) {
      caughtUpNanos = now + STALL_NANOS;
      recentUntilNanos = now + RECENT_NANOS;
    }
    beatNanos = now;
    loop.schedule(BEAT_NANOS, this::beat);
  }
}
