package io.steadytail.replica;

import io.steadytail.core.Loop;

/**
 * Spaces one partition's inquiries by the time that they take. They bypass the scheduler, and many
 * partitions move at once, so at a fixed pace they would crowd out requests where CPU is short.
 *
 * <p>It goes by the first answer, so that one slow or silent holder delays nothing.
 */
final class InquiryPace {
  /** With no news, the rest after an inquiry is this many times its wait. */
  private static final int REST_PER_WAIT = 8;

  private final Loop loop;
  private final long longestRestNanos;
  private int inquiry;
  private int unanswered;
  private long askedNanos;
  private long restedNanos;

  InquiryPace(Loop loop, long longestRestNanos) {
    this.loop = loop;
    this.longestRestNanos = longestRestNanos;
    restedNanos = loop.nowNanos();
  }

  /** Returns the number of the inquiry that begins. */
  int begin() {
    unanswered = 0;
    askedNanos = loop.nowNanos();
    return ++inquiry;
  }

  void onCall() {
    unanswered++;
  }

  /** Hears how one of an inquiry's calls ended. */
  void onEnd(int number, boolean answered) {
    if (number == inquiry && isWaiting()) {
      unanswered = answered ? 0 : unanswered - 1;
      long now = loop.nowNanos();
      long restNanos = Math.min(REST_PER_WAIT * (now - askedNanos), longestRestNanos);
      restedNanos = answered ? now + restNanos : now;
    }
  }

  /** Whether the last inquiry has no answer yet, and may still get one. */
  boolean isWaiting() {
    return unanswered > 0;
  }

  boolean hasRested() {
    return !isWaiting() && loop.nowNanos() - restedNanos >= 0;
  }
}
