package io.steadytail.redis;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.steadytail.core.Loop;

/**
 * How much of its room for work a loop may use. A loop that has a queue of its own starts only what
 * it has just finished. More would only slow every step, and a pipeline's commands on one key take
 * their steps one after another.
 *
 * <p>A stall's backlog fills that share too. So a connection whose wait has run out takes what room
 * is left, except in a <em>flood</em>. That begins when a wait runs out though all the room is
 * taken, and lasts while waits keep running out. See journal/redis-admission.md.
 */
final class WorkShare {
  private static final double LEAST_SHARE = 0.125;

  /** What is finished counts for so long on average, and a command then takes about as long. */
  private static final long HORIZON_NANOS = MILLISECONDS.toNanos(60);

  private final Loop loop;
  private final long roomBytes;
  private double finishedBytes;
  private long finishedNanos;
  private long floodEndNanos;

  WorkShare(Loop loop, long roomBytes) {
    this.loop = loop;
    this.roomBytes = roomBytes;
    finishedNanos = loop.nowNanos();
    floodEndNanos = loop.nowNanos();
  }

  boolean allowsMoreIn(Line line) {
    return line.isHeldUnder(LEAST_SHARE)
        || loop.keepsUp()
        || line.isHeldUnder(finishedBytes() / roomBytes);
  }

  void onFinished(int bytes) {
    finishedBytes = finishedBytes() + bytes;
  }

  /** A connection that is refused may wait again at once, so a flood must outlast that wait. */
  void onRefusal(long waitNanos) {
    floodEndNanos = loop.nowNanos() + 2 * waitNanos;
  }

  boolean isFlooded() {
    return floodEndNanos - loop.nowNanos() > 0;
  }

  private double finishedBytes() {
    long now = loop.nowNanos();
    if (now - finishedNanos >= MILLISECONDS.toNanos(1)) {
      finishedBytes *= Math.exp((double) (finishedNanos - now) / HORIZON_NANOS);
      finishedNanos = now;
    }
    return finishedBytes;
  }
}
