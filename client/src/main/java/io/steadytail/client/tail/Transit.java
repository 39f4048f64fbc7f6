package io.steadytail.client.tail;

import io.steadytail.core.Loop;

/**
 * How long replies from one shard are known to spend in the network. Their times alone don't tell a
 * link that wavers from a queue. But if the loops at both ends keep up, the delay is in neither.
 *
 * <p>The network may have a queue too. That grows once it is excused, and so outgrows its excuse,
 * which is then doubted for a while. See journal/bugs/long-link-saves-no-write.md.
 */
final class Transit {
  private static final long MILLI = 1_000_000;

  /** A write crosses such a link three times in its usual second. */
  private static final long LONGEST_NANOS = 270 * MILLI;

  /** With a window's target it adds up to about the longest, so growth ends gently there. */
  private static final long MOST_NANOS = 200 * MILLI;

  /** It outlasts a hiccup at either end. */
  private static final long MEMORY_NANOS = 1_000 * MILLI;

  private static final long FIRST_DOUBT_NANOS = 2_000 * MILLI;
  private static final long LONGEST_DOUBT_NANOS = 32_000 * MILLI;
  private static final int DOUBT_GROWTH = 4;

  /** An excuse that is outgrown this soon after a doubt is doubted for longer. */
  private static final long TRIAL_NANOS = 10_000 * MILLI;

  /** One slow turn of this client's loop, before its requests left, can pass for a round or two. */
  private static final int SURE_ROUNDS = 4;

  private boolean inNetwork;
  private long nanos;
  private int roundsShown;
  private long shownNanos;
  private long doubtNanos;
  private long doubtedNanos;

  /** By how many this round's replies that waited at neither end outnumber the others. */
  private int lead;

  /** Zero where nothing is known, which includes every short link. */
  long nanos(long now) {
    return now - shownNanos < MEMORY_NANOS ? nanos : 0;
  }

  /** The same, but zero until several rounds in a row have shown some. */
  long sureNanos(long now) {
    return roundsShown == SURE_ROUNDS ? nanos(now) : 0;
  }

  /** Whether most replies of the last round waited at neither end. */
  boolean isInNetwork() {
    return inNetwork;
  }

  boolean isDoubted(long now) {
    return doubtNanos > 0 && now - doubtedNanos < doubtNanos;
  }

  void hear(long tookNanos, boolean endsKeptUp) {
    nanos = Math.min(nanos, shownBy(tookNanos));
    lead += endsKeptUp ? 1 : -1;
  }

  /** {@code targetNanos} is the queue that the window would leave standing. */
  void endRound(long quickestNanos, long latestNanos, double targetNanos, long now) {
    inNetwork = lead > 0;
    lead = 0;
    if (!inNetwork || isDoubted(now)) {
      roundsShown = 0;
      return;
    }
    long excusedNanos = nanos(now);
    roundsShown = excusedNanos > 0 ? Math.min(SURE_ROUNDS, roundsShown + 1) : 1;
    if (latestNanos <= LONGEST_NANOS) {
      nanos = shownBy(quickestNanos);
      shownNanos = now;
    } else if (excusedNanos > 0
        && quickestNanos > Math.min((double) LONGEST_NANOS, excusedNanos + targetNanos)) {
      boolean again = now - doubtedNanos < doubtNanos + TRIAL_NANOS;
      doubtNanos =
          Math.clamp(again ? DOUBT_GROWTH * doubtNanos : 0, FIRST_DOUBT_NANOS, LONGEST_DOUBT_NANOS);
      doubtedNanos = now;
    }
  }

  private static long shownBy(long tookNanos) {
    return Math.clamp(tookNanos - Loop.KEEPS_UP_NANOS, 0, MOST_NANOS);
  }
}
