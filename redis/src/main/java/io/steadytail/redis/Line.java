package io.steadytail.redis;

import io.steadytail.core.ByteQueue;
import io.steadytail.core.Invariant;

/** A limited number of bytes, and those who wait for some, first come first served. */
final class Line {
  private final long limitBytes;
  private final ByteQueue<Runnable> waiters = new ByteQueue<>(bytes -> bytes <= freeBytes());
  private long heldBytes;

  Line(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  long heldBytes() {
    return heldBytes;
  }

  /** Negative once those who may pass the limit have done so. */
  long freeBytes() {
    return limitBytes - heldBytes;
  }

  boolean isHeldUnder(double timesItsLimit) {
    return heldBytes < timesItsLimit * limitBytes;
  }

  int waiters() {
    return waiters.size();
  }

  boolean isNext(Runnable waiter) {
    return waiters.isEmpty() || waiter.equals(waiters.first());
  }

  void hold(long moreBytes) {
    heldBytes += moreBytes;
    Invariant.check(heldBytes >= 0, "no more is given back than was taken");
    if (moreBytes < 0) {
      callNext();
    }
  }

  /** The waiter is run whenever it is next and may be in luck. */
  void join(Runnable waiter) {
    waiters.join(waiter, 0);
  }

  void leave(Runnable waiter) {
    boolean wasNext = isNext(waiter);
    waiters.leave(waiter);
    if (wasNext) {
      callNext();
    }
  }

  void callNext() {
    Runnable next = waiters.first();
    if (next != null) {
      next.run();
    }
  }
}
