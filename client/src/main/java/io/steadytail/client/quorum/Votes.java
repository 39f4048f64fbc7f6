package io.steadytail.client.quorum;

import io.steadytail.core.Version;
import io.steadytail.protocol.quorum.Reply.Held;
import org.jspecify.annotations.Nullable;

/** The arithmetic of quorums. A set of seats is a bit mask of their indexes. */
final class Votes {
  private static final int ALL_THREE = 0b111;
  private static final int[] PAIRS = {0b011, 0b101, 0b110};

  private Votes() {}

  /** The largest set of two or three seats whose votes all combine, or zero. */
  static int quorum(Seat[] seats) {
    if (seats.length == 3
        && seats[0].combinesWith(seats[1])
        && seats[0].combinesWith(seats[2])
        && seats[1].combinesWith(seats[2])) {
      return ALL_THREE;
    }
    for (int pair : PAIRS) {
      if (pair < 1 << seats.length && first(seats, pair).combinesWith(last(seats, pair))) {
        return pair;
      }
    }
    return 0;
  }

  static Seat first(Seat[] seats, int set) {
    return seats[Integer.numberOfTrailingZeros(set)];
  }

  static Seat last(Seat[] seats, int set) {
    return seats[31 - Integer.numberOfLeadingZeros(set)];
  }

  /**
   * The oldest version that a read may return. Two replicas held nothing newer after the read
   * began, and one of them holds whatever was acknowledged or returned before that.
   */
  static Version oldestAllowed(Seat[] seats, int quorum) {
    return quorum == ALL_THREE
        ? median(seats[0].lowest, seats[1].lowest, seats[2].lowest)
        : newer(first(seats, quorum).lowest, last(seats, quorum).lowest);
  }

  /** The newest one: two replicas hold it or a newer one, so no later read will go back on it. */
  static Version newestAllowed(Seat[] seats, int quorum) {
    return quorum == ALL_THREE
        ? median(seats[0].highest, seats[1].highest, seats[2].highest)
        : older(first(seats, quorum).highest, last(seats, quorum).highest);
  }

  /** The seat whose whole answer is the oldest that is not too old, and so the first to be safe. */
  static @Nullable Seat candidate(Seat[] seats, int quorum, Version oldestAllowed) {
    Seat best = null;
    Version bestVersion = Version.ABSENT;
    for (Seat seat : seats) {
      if ((quorum & seat.bit()) != 0
          && seat.answer instanceof Held held
          && held.version().isAtLeast(oldestAllowed)
          && (best == null || !held.version().isAtLeast(bestVersion))) {
        best = seat;
        bestVersion = held.version();
      }
    }
    return best;
  }

  private static Version median(Version a, Version b, Version c) {
    return newer(older(a, b), older(newer(a, b), c));
  }

  private static Version newer(Version a, Version b) {
    return a.isAtLeast(b) ? a : b;
  }

  private static Version older(Version a, Version b) {
    return a.isAtLeast(b) ? b : a;
  }
}
