package io.steadytail.client.quorum;

import io.steadytail.client.CoordinatorSettings.Hedging;
import io.steadytail.client.Count;
import io.steadytail.client.tail.Budget;
import io.steadytail.client.tail.Call;
import io.steadytail.client.tail.Call.Kind;
import io.steadytail.client.tail.Counters;
import io.steadytail.client.tail.Patience;
import io.steadytail.client.tail.ReplicaChoice.Errand;
import io.steadytail.client.tally.Votes;
import io.steadytail.protocol.quorum.Request;
import org.jspecify.annotations.Nullable;

/**
 * The one rule for asking again. A call that is late is hedged. One whose replica is dead, or that
 * seems lost, is given up, and its operation then asks for what it lacks.
 *
 * <p>A freeze strands every read in flight at once, which is far more than the budget earns in that
 * time. So merely slow reads leave a reserve, and only those on a silent replica may spend it.
 */
final class Overdue {
  /** A value is not late while it would still be arriving at 50 MB/s, nor lost at 2 MB/s. */
  private static final long LATE_NANOS_PER_BYTE = 20;

  private static final long LOST_NANOS_PER_BYTE = 500;

  /** A hedge probably misses the cache, and so slows other reads. It must promise this gain. */
  private static final int LEAST_GAIN = 2;

  private final Hedging hedging;
  private final Patience patience;
  private final Counters counters;
  private final Budget hedges;
  private final Budget retries;

  Overdue(Hedging hedging, Patience patience, Counters counters, Budget hedges, Budget retries) {
    this.hedging = hedging;
    this.patience = patience;
    this.counters = counters;
    this.hedges = hedges;
    this.retries = retries;
  }

  /** Until some call of a step must be judged, or {@code Long.MAX_VALUE} if all are late. */
  long nanosUntilDue(Seats seats, long now) {
    // Once every voter has a write, nothing can be done about a late one until it seems lost.
    boolean idle =
        seats.operation.mayHaveApplied()
            && (seats.awaited() | seats.operation.votes().voted()) == Votes.ALL_THREE;
    long wait = Long.MAX_VALUE;
    for (Seat seat : seats.all) {
      Call call = seat.call;
      if (call != null) {
        long dueIn =
            call.sentNanos()
                + (idle ? patience.lostNanos() : patience.lateNanos(call.kind()))
                - now;
        wait = dueIn > 0 ? Math.min(wait, dueIn) : wait;
      }
    }
    return wait;
  }

  void judge(Seats seats, Seat seat, long now) {
    Call call = seat.call;
    if (call == null) {
      return;
    }
    if (mayBeOnItsWay(seats, seat, call, now)) {
      call.noteHeldUp(now);
    }
    long waited = now - call.notedNanos();
    long unexplained = call.unexplainedNanos(now);
    if (call.isOpen()
        && (isWithinARound(seats, waited)
            || isInQueue(seats, waited, now)
            || isStalled(seats, seat, call, now))) {
      return;
    }
    if (!call.isOpen()
        || (unexplained >= patience.deadNanos() && seat.peer.condition.isDead(now))) {
      giveUp(seats, seat, Count.REPLACEMENTS);
      seat.restUntilNanos =
          call.isOpen() ? call.sentNanos() + lostNanos(seats, seat, call, now) : now;
      return;
    }
    long transfer =
        call.kind() == Kind.VALUE ? LATE_NANOS_PER_BYTE * seats.operation.valueBytes() : 0;
    if (waited < patience.lateNanos(call.kind()) + transfer) {
      return;
    }
    seat.peer.condition.noteLate(call);
    if (unexplained >= lostNanos(seats, seat, call, now)
        && !isQueued(seats, seat, call, now)
        && (call.kind() == Kind.VERSION || retries.trySpend(now))) {
      giveUp(seats, seat, Count.RESENDS);
    } else if (isLastChance(seats, seat, waited, now)) {
      askAnother(seats, now);
    } else if (!isHedged(seats, seat, call)
        && hedging != Hedging.OFF
        && seats.operation.mayHedge(call)) {
      hedge(seats, seat, call, now);
    }
  }

  /**
   * A value that is on its way in or out, or behind one that is, would only be slowed by a second
   * copy. A link may never fall quiet, so that excuses it for only half of the operation's time.
   */
  private static boolean mayBeOnItsWay(Seats seats, Seat seat, Call call, long now) {
    boolean uploads = seats.operation instanceof Write write && write.isBulky();
    return (uploads ? seat.peer.isSending() : seat.forValue && seat.peer.isReceiving())
        && call.isOpen()
        && !seats.operation.isHalfwayToDeadline(now);
  }

  /**
   * In a stall of all replicas, a call waits in a socket. A copy would wait in another, and only
   * lengthen the backlog. If the call was lost, the answer to a later one or to a probe shows that.
   */
  private static boolean isStalled(Seats seats, Seat seat, Call call, long now) {
    return seat.peer.condition.isDead(now)
        && !seat.peer.condition.hasAnsweredSince(call.sentNanos())
        && seats.where(other -> mayStandIn(other, seat, now)) == 0;
  }

  private static boolean mayStandIn(Seat other, Seat silent, long now) {
    return other != silent
        && other.call == null
        && other.peer.isUp()
        && !other.peer.condition.isSilent(now);
  }

  private static boolean isWithinARound(Seats seats, long waited) {
    return seats.operation instanceof HandOver handOver && handOver.bears(waited);
  }

  private static boolean isInQueue(Seats seats, long waited, long now) {
    return seats.route.requests.explain(waited, now)
        || (seats.operation.mayHaveApplied() && seats.route.stores.explain(waited, now));
  }

  /** A large value may not seem lost until the deadline has passed, and a hedge can be denied. */
  private boolean isLastChance(Seats seats, Seat seat, long waited, long now) {
    return seats.awaitedValues() == seat.bit()
        && waited >= patience.lostNanos()
        && seats.operation.isHalfwayToDeadline(now);
  }

  /** The first request stays open, since its value may be nearly here. */
  private void askAnother(Seats seats, long now) {
    int others =
        seats.responsive(now)
            & ~seats.operation.answered()
            & seats.where(seat -> seat.declined == null);
    int unheard = others & ~seats.operation.votes().voted();
    Seat target = seats.pick(unheard != 0 ? unheard : others, Errand.VALUE_FROM_DISK, now);
    if (target != null && seats.operation instanceof Read read && retries.trySpend(now)) {
      read.askAgainForValue(seats, target, now);
    }
  }

  /** A hedge for a value may come back without it, if the other disk was not worth its wait. */
  private static boolean isHedged(Seats seats, Seat seat, Call call) {
    return seat.hedged && (call.kind() != Kind.VALUE || seats.awaitedValues() != seat.bit());
  }

  private static void giveUp(Seats seats, Seat seat, Count why) {
    seats.operation.cause = why;
    seat.call = null;
  }

  /** Repeating a request that waits for a short disk would only make it do the work twice. */
  private static boolean isQueued(Seats seats, Seat seat, Call call, long now) {
    return call.kind() != Kind.VERSION
        && (seat.peer.condition.load(now).shortOfDisk() || seats.route.disksAreShort(now))
        && !seats.operation.isHalfwayToDeadline(now);
  }

  private long lostNanos(Seats seats, Seat seat, Call call, long now) {
    Operation<?> operation = seats.operation;
    long transfer = call.kind() == Kind.VERSION ? 0 : LOST_NANOS_PER_BYTE * operation.valueBytes();
    return (seat.peer.condition.lostNanos(call, now) + transfer)
        << (Math.clamp(seat.unanswered - 1, 0, 3) + (operation.background ? 2 : 0));
  }

  private void hedge(Seats seats, Seat late, Call call, long now) {
    Operation<?> operation = seats.operation;
    boolean value = call.kind() == Kind.VALUE;
    if (!value && operation.votes().quorum() != 0) {
      return;
    }
    boolean frozen = late.peer.condition.silentNanos(now) >= patience.frozenNanos();
    long diskNanos =
        frozen || hedging == Hedging.UNBUDGETED
            ? Long.MAX_VALUE
            : (now - call.sentNanos()) / LEAST_GAIN;
    Seat target = target(seats, late, value, diskNanos, now);
    if (target == null || !affords(seats, late, frozen, now)) {
      return;
    }
    int diskMicros = value ? Math.clamp(diskNanos / 1000, 1, Request.Read.ANY_WAIT) : 0;
    late.hedged = operation.hedge(seats, target, diskMicros, now);
    int others = (operation.votes().voted() | seats.awaited()) & ~late.bit();
    if (late.hedged && value && Integer.bitCount(others) < 2 && operation.votes().quorum() == 0) {
      // There is no third voter, but a replica with a slow disk still knows the version.
      operation.askToVote(seats, late, Count.HEDGE_VOTES, now);
    }
  }

  /**
   * With nobody else to ask, a request for a vote goes to the same replica, in case it was lost.
   */
  private @Nullable Seat target(Seats seats, Seat late, boolean value, long diskNanos, long now) {
    int voted = seats.operation.votes().voted();
    int idle = seats.responsive(now) & ~(value ? seats.operation.answered() : voted);
    int willing =
        (idle != 0 || value || late.peer.condition.isDead(now) ? idle : late.bit())
            & seats.where(
                seat -> seat.declined == null && isWilling(seats, seat, value, diskNanos, now));
    int best = (willing & ~voted) != 0 ? willing & ~voted : willing;
    return seats.pick(best, value ? Errand.VALUE_FROM_DISK : Errand.VERSION, now);
  }

  private boolean isWilling(Seats seats, Seat seat, boolean value, long diskNanos, long now) {
    return !isBudgeted(seats)
        || (!seat.peer.condition.load(now).dropsHedges()
            && !seat.peer.condition.isRefusing(now)
            && (!value || seat.peer.condition.diskNanos(now) < diskNanos));
  }

  private boolean affords(Seats seats, Seat late, boolean frozen, long now) {
    if (!isBudgeted(seats)
        || ((frozen || (hedges.hasSpare() && !isShort(seats, late, now)))
            && hedges.trySpend(now))) {
      return true;
    }
    if (!late.deniedHedge) {
      late.deniedHedge = true;
      counters.add(Count.HEDGES_DENIED);
    }
    return false;
  }

  /**
   * Nodes drop hedges on the word of most clients, but each client refuses by itself. One that
   * holds requests back hedges only around a replica far slower than the rest, whose reads would
   * fill its window. One that refuses does not hedge even then.
   */
  private static boolean isShort(Seats seats, Seat late, long now) {
    return seats.route.disksAreShort(now)
        || seats.route.requests.overrunNanos(now) > 0
        || seats.route.stores.overrunNanos(now) > 0
        || (seats.route.requests.arePressed(now)
            && !seats.route.requests.standsOut(late.index, now));
  }

  /** Other operations ask only for what is in memory, and have only one more voter to ask. */
  private boolean isBudgeted(Seats seats) {
    return hedging == Hedging.BUDGETED && seats.operation instanceof Read;
  }
}
