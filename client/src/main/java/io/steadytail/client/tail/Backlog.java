package io.steadytail.client.tail;

import io.steadytail.core.Spell;

/**
 * How long this client's own requests queue for one shard, in sockets where the node can't see
 * them.
 *
 * <p>It goes by reads, less their wait for the disk. A queue stands if the shard kept answering for
 * half a second and even its quickest answers were slow. So a pause is no queue, and by then the
 * node has heard of these waits and dropped its hedges.
 */
final class Backlog {
  private static final long WINDOW_NANOS = 100_000_000;
  private static final long SLOW_NANOS = 50_000_000;

  /** Fewer wait behind other clients, or for a slow network. */
  private static final int QUEUE = 64;

  private final Spell slow = new Spell(4 * WINDOW_NANOS, 5 * WINDOW_NANOS);
  private long windowStartNanos;
  private long quickestNanos = Long.MAX_VALUE;
  private int replies;
  private long nanosPerReply;

  Backlog(long now) {
    windowStartNanos = now;
  }

  void record(long latencyNanos, long now) {
    replies++;
    quickestNanos = Math.min(quickestNanos, latencyNanos);
    long lengthNanos = now - windowStartNanos;
    if (lengthNanos >= WINDOW_NANOS) {
      boolean isSlow = quickestNanos > SLOW_NANOS && lengthNanos < 5 * WINDOW_NANOS;
      nanosPerReply += (lengthNanos / replies - nanosPerReply) / (isSlow && slow.isOn(now) ? 4 : 1);
      slow.note(isSlow, now);
      windowStartNanos = now;
      quickestNanos = Long.MAX_VALUE;
      replies = 0;
    }
  }

  /** The wait of a request that is sent now behind so many, or zero if no queue stands. */
  long waitNanos(int inFlight, long now) {
    return inFlight >= QUEUE && slow.isAcute(now) ? inFlight * nanosPerReply : 0;
  }
}
