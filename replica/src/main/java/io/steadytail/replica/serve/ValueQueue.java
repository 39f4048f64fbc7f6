package io.steadytail.replica.serve;

import io.steadytail.core.Spell;

/**
 * Bounds the clients' reads that wait in the store for their turn at the disk.
 *
 * <p>The scheduler sees only those that have started. When a busy loop starts them too slowly, the
 * rest would wait until their deadlines. The bound applies once every read has been slow for half a
 * second, so that a pause or a burst is served late, and lasts while it keeps being met.
 */
final class ValueQueue {
  private static final int BOUND = 256;
  private static final long SLOW_NANOS = 50_000_000;
  private static final long STANDING_NANOS = 500_000_000;
  private static final long RELIEVED_NANOS = 1_000_000_000;

  private final Spell slow = new Spell(STANDING_NANOS, RELIEVED_NANOS);
  private int waiting;

  /** Counts a read in, unless it should be refused. */
  boolean tryEnter(long now) {
    if (waiting >= BOUND && slow.hasLasted(now)) {
      slow.note(true, now);
      return false;
    }
    waiting++;
    return true;
  }

  void leave(long enteredNanos, long now) {
    waiting--;
    slow.note(now - enteredNanos >= SLOW_NANOS, now);
  }
}
