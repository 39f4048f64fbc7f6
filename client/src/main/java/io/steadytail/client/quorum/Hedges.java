package io.steadytail.client.quorum;

import io.steadytail.client.CoordinatorSettings.Hedging;
import io.steadytail.client.Count;
import io.steadytail.client.tail.Budget;
import io.steadytail.client.tail.Call;
import io.steadytail.client.tail.Call.Kind;
import io.steadytail.client.tail.Counters;
import io.steadytail.client.tail.Patience;

/**
 * Repeats a read's late request at another replica, once, if the budget allows.
 *
 * <p>A freeze strands every read in flight at once, which is far more than the budget earns in that
 * time. So merely slow reads leave a reserve, and only those on a frozen replica may spend it.
 */
final class Hedges {
  /** How long a replica that said "busy" gets no hedges. */
  private static final long SPARED_NANOS = 100_000_000;

  /** The same for one that dropped a hedge, and so is probably shedding them all. */
  private static final long SHEDDING_NANOS = 500_000_000;

  /**
   * A hedge for a value probably misses the cache, and so slows the target's other reads. It must
   * promise to be this many times quicker than the wait so far.
   */
  private static final double LEAST_GAIN = 3;

  private final Hedging hedging;
  private final Patience patience;
  private final Counters counters;
  private final Budget budget;

  Hedges(Hedging hedging, Patience patience, Counters counters, long now) {
    this.hedging = hedging;
    this.patience = patience;
    this.counters = counters;
    budget = Budget.forHedges(now);
  }

  void earn(long now) {
    budget.earn(now);
  }

  void consider(Read read, Seats seats, Seat late, long now) {
    Call call = late.call;
    if (hedging == Hedging.OFF || call == null || call.kind() == Kind.UNTIMED || late.hedged) {
      return;
    }
    boolean frozen = late.peer.silentNanos(now) >= patience.frozenNanos();
    boolean value = call.kind().isForValue();
    boolean needsVote = Votes.quorum(seats) == 0;
    if (!(frozen || (patience.isLate(call, now) && !read.isTransferring(call, now)))
        || !(value || needsVote)) {
      return;
    }
    int idle =
        seats.responsive(now) & seats.where(seat -> seat.answer == null && !isSpared(seat, now));
    int unheard = idle & ~seats.voted();
    Seat target =
        seats.pick(unheard != 0 || !value ? unheard : idle, value ? Kind.VALUE : Kind.VERSION, now);
    if (target != null
        && (!value || isWorthIt(target, now - call.sentNanos(), frozen, now))
        && affords(late, frozen, now)) {
      late.hedged = read.askAsHedge(seats, target, value, now);
      if (late.hedged && needsVote && target.stamp != null) {
        // There is no third voter, but a replica with a slow disk still knows the version.
        read.askToVote(late, Count.HEDGE_VOTES, now);
      }
    }
  }

  /** Asks the third voter instead of one that has taken this long, outside the budget. */
  static void askThirdAfter(Operation<?> operation, Seats seats, long nanos, Count why, long now) {
    for (Seat late : seats.all) {
      if (!operation.background
          && late.call != null
          && !late.hedged
          && now - late.call.sentNanos() >= nanos) {
        Seat third = seats.pick(seats.responsive(now) & ~seats.voted(), Kind.VERSION, now);
        late.hedged =
            third != null && third.declined == null && operation.askToVote(third, why, now);
      }
    }
  }

  private boolean isWorthIt(Seat target, long waitedNanos, boolean frozen, long now) {
    return hedging == Hedging.UNBUDGETED
        || (frozen ? 1 : LEAST_GAIN) * target.peer.valueNanos(now) < (double) waitedNanos;
  }

  private boolean isSpared(Seat seat, long now) {
    return hedging == Hedging.BUDGETED
        && (seat.peer.wasBusyWithin(SPARED_NANOS, now)
            || seat.peer.droppedHedgeWithin(SHEDDING_NANOS, now));
  }

  private boolean affords(Seat late, boolean frozen, long now) {
    if (hedging == Hedging.UNBUDGETED || ((frozen || budget.hasSpare()) && budget.trySpend(now))) {
      return true;
    }
    if (!late.deniedHedge) {
      late.deniedHedge = true;
      counters.add(Count.HEDGES_DENIED);
    }
    return false;
  }
}
