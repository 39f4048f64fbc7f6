package io.steadytail.client;

/** Counts the operations of one key that have not ended, and knows when one must. */
final class UnderWay {
  private int count;
  private long newest;
  private long newestDeadlineNanos;
  private boolean newestHasEnded;

  int count() {
    return count;
  }

  /** Returns the operation's number, for {@link #end}. */
  long start(long deadlineNanos) {
    count++;
    newestDeadlineNanos = deadlineNanos;
    newestHasEnded = false;
    return ++newest;
  }

  void end(long number) {
    count--;
    newestHasEnded |= number == newest;
  }

  /** Whether a caller with this deadline may wait, with no timer, for some operation to end. */
  boolean oneEndsBy(long deadlineNanos) {
    return count > 0 && !newestHasEnded && deadlineNanos - newestDeadlineNanos >= 0;
  }
}
