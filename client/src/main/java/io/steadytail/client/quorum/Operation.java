package io.steadytail.client.quorum;

import io.steadytail.client.Count;
import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.tail.Call;
import io.steadytail.client.tail.Call.Kind;
import io.steadytail.client.tail.Place;
import io.steadytail.client.tail.ReplicaChoice.Errand;
import io.steadytail.client.tail.Route;
import io.steadytail.client.tail.Windows;
import io.steadytail.client.tally.Votes;
import io.steadytail.core.Invariant;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.protocol.quorum.Stamped;
import org.jspecify.annotations.Nullable;

/**
 * What every operation does: get two votes that combine, despite declines, silence and loss.
 *
 * <p>It reacts to state, not to events. A reply, a lost link and an alarm all lead to {@link
 * #plan}, which looks at the seats and sends what is missing, so no order of events can strand it.
 */
abstract class Operation<T extends @Nullable Object> extends Alarmed {
  private static final long MILLI = 1_000_000;

  static final long SLOW_NANOS = 5 * MILLI;

  static final String EXPIRING =
      "the key is expiring, but its replicas have yet to hear each other's clocks";

  /** A node that has just started or woken hears the other clocks within this. */
  private static final long CLOCKS_PATIENCE_NANOS = 300 * MILLI;

  /** Any step may meet a hiccup. With a short timeout, a quarter of it must do. */
  private static final long LEAST_LEFT_NANOS = 100 * MILLI;

  /** See {@link #yieldPlace}. A quicker operation is spared the bookkeeping. */
  private static final long HELD_UP_NANOS = 50 * MILLI;

  /** Enough for any read that is only chasing a hot key. Later requests back off. */
  private static final int PROMPT_ASKS = 4;

  final Context context;
  final int slot;
  final boolean background;
  private final long deadlineNanos;
  private final Outcome<T> outcome;

  /** What the next replacement is counted as. */
  Count cause = Count.FIRST_REQUESTS;

  private @Nullable Seats current;
  private long startNanos;
  private long dueNanos;

  /** How long this loop, and no replica, has kept it waiting. */
  private long oversleptNanos;

  private @Nullable Place place;
  private boolean done;
  private boolean paused;
  private boolean resting;
  private long pausedUntilNanos;
  private int stampRetries;
  private long stampRetryNanos;

  Operation(Context context, int slot, boolean background, long deadlineNanos, Outcome<T> outcome) {
    this.context = context;
    this.slot = slot;
    this.background = background;
    this.deadlineNanos = deadlineNanos;
    this.outcome = outcome;
  }

  /** Records a reply that is not a decline, and succeeds if it is enough. */
  abstract void record(Seats seats, Seat seat, Reply reply, long now);

  /** Sends what is missing. */
  abstract void plan(Seats seats, long now);

  /** The votes of its current step. */
  abstract Votes<?> votes();

  abstract void forgetVotes();

  /** A request for a vote of the cheapest kind. */
  abstract Request voteRequest(long id, boolean hedge, long now);

  Kind voteKind() {
    return Kind.VERSION;
  }

  /** The voters that have nothing more to give. */
  int answered() {
    return votes().voted();
  }

  boolean mayHedge(Call call) {
    return !background && call.kind() != Kind.UNTIMED;
  }

  /** Asks a seat in place of a late one: for the value, if it may wait for the disk at all. */
  abstract boolean hedge(Seats seats, Seat seat, int diskMicros, long now);

  /** The bytes that it keeps alive. */
  int bytes() {
    return 0;
  }

  /** The size of its value, as far as that is known. */
  int valueBytes() {
    return bytes();
  }

  /** Whether its current step uses the links for large values. */
  boolean isBulky() {
    return false;
  }

  boolean mayHaveApplied() {
    return false;
  }

  /** Hears that what it has chosen so far is too old. Returns whether it has started over. */
  boolean tryBeginAnew() {
    return false;
  }

  /** How long to leave alone a seat that has just declined. */
  long restNanos(Seat seat, long backoffNanos, long now) {
    return backoffNanos;
  }

  /** Runs before its caller hears of a failure. */
  void onFailure() {}

  final long leftNanos(long now) {
    return deadlineNanos - now;
  }

  final long timeoutNanos() {
    return deadlineNanos - startNanos;
  }

  /** How many times it waits in the replicas' queues, from its beginning to its answer. */
  int weight() {
    return 1;
  }

  /** Whether it is the rest of a request that has been admitted. */
  boolean hasBegun() {
    return false;
  }

  /**
   * The one rule for "too late". Ask it before the point of no return, after which a failure would
   * be uncertain: the time left must cover the steps that remain, at what a step may now take.
   *
   * @return false if it has refused the operation
   */
  final boolean hasTimeFor(int steps, long now) {
    long leftNanos = leftNanos(now);
    if (spareNanos(now) < 0) {
      fail(Failure.REFUSED, "the replicas answered too near the deadline");
    } else if (current != null && leftNanos < current.route.nanosFor(steps, now)) {
      fail(Failure.REFUSED, Entrance.OVERLOADED);
    }
    return !done;
  }

  /** How long until {@link #hasTimeFor} refuses it, however quick the replicas are. */
  final long spareNanos(long now) {
    return leftNanos(now) - Math.min(timeoutNanos() / 4, LEAST_LEFT_NANOS);
  }

  /** Since it began, less its wait to be admitted. */
  final long atWorkNanos(long now) {
    return now - (place == null ? startNanos : place.sinceNanos);
  }

  final boolean isHalfwayToDeadline(long now) {
    return now - startNanos > deadlineNanos - now;
  }

  final long elapsedNanos(long now) {
    return now - startNanos;
  }

  final boolean hasWaitedForClocks(long now) {
    return now - startNanos > CLOCKS_PATIENCE_NANOS || isHalfwayToDeadline(now);
  }

  /** How long it sleeps when it awaits no call. */
  final long idleNanos(long now) {
    return Math.clamp((now - startNanos) / 2, MILLI / 4, 50 * MILLI);
  }

  final void start(long now) {
    startNanos = now;
    dueNanos = now;
    String refusal = context.enter(bytes(), background);
    if (refusal != null) {
      fail(Failure.REFUSED, refusal);
    } else {
      context.retries.earn(now);
      advance(now);
    }
  }

  /** In place of {@link #start}, for one that has been counted in and admitted on this route. */
  final Seats takeOver(Route route, long sinceNanos, long alarmNanos, long now) {
    startNanos = sinceNanos;
    dueNanos = alarmNanos;
    place = new Place(route.requests, weight(), sinceNanos);
    Seats seats = new Seats(this, route, now);
    current = seats;
    return seats;
  }

  /**
   * Judges the calls that are awaited. A reply never leads here, because after a stall of this loop
   * the other replies may be unread rather than late.
   */
  @Override
  final void wake(long now) {
    Seats seats = current;
    if (!done && seats != null && now - deadlineNanos < 0) {
      for (Seat seat : seats.all) {
        context.overdue.judge(seats, seat, now);
      }
    }
    advance(now);
  }

  final void answered(Seats seats, Seat seat, Reply reply, long now) {
    if (done || seats != current) {
      return;
    }
    if (reply instanceof Reply.Declined declined) {
      declined(seats, seat, declined.reason(), now);
    } else {
      seat.declined = null;
      seat.restUntilNanos =
          seat.asks > PROMPT_ASKS ? now + backoffNanos(seat.asks - PROMPT_ASKS) : now;
      record(seats, seat, reply, now);
      if (reply instanceof Stamped vote && vote.stamp().epoch() > seats.route.epoch()) {
        context.routes.suspectStale();
      }
    }
    advance(now);
  }

  final void dropped(Seats seats, long now) {
    if (seats == current) {
      cause = Count.REPLACEMENTS;
      advance(now);
    }
  }

  /** Forgets all votes and calls, for a new step or a new route. */
  final void startOver() {
    if (current != null) {
      current.abandonCalls();
      context.entrance.forget(this);
      forgetVotes();
    }
    current = null;
    stampRetries = 0;
  }

  final boolean hasTimeToAskAgain(long now) {
    return leftNanos(now) >= 2 * idleNanos(now);
  }

  /** Starts its step over at its next alarm, if there is time. */
  final void askAgainSoon(String whyNot, long now) {
    if (hasTimeToAskAgain(now)) {
      startOver();
      resting = true;
    } else {
      fail(Failure.REFUSED, whyNot);
    }
  }

  /** Works towards a quorum, when there is none yet. */
  final void gather(Seats seats, long now) {
    int voted = votes().voted();
    if (Integer.bitCount(voted) >= 2) {
      retryStamps(seats, now);
      return;
    }
    while (!done && Integer.bitCount(voted | seats.awaited()) < 2) {
      Seat seat = seats.pick(seats.free(now) & ~voted, Errand.VERSION, now);
      if (seat == null || (seat.declined == Reason.BUSY && !mayAskBusyReplica(now))) {
        return;
      }
      askToVote(seats, seat, cause, now);
    }
  }

  /** Stamps split briefly when a fence changes, and for longer when a replica has been away. */
  final void retryStamps(Seats seats, long now) {
    boolean again = stampRetries > 0 && now - stampRetryNanos >= 0;
    if (stampRetries == 0 || again) {
      stampRetryNanos = now + backoffNanos(stampRetries++);
    }
    for (Seat seat : seats.all) {
      if (seat.isFree(now) && (again || (votes().voted() & seat.bit()) == 0)) {
        askToVote(seats, seat, Count.STAMP_RETRIES, now);
      }
    }
  }

  boolean askToVote(Seats seats, Seat seat, Count why, long now) {
    Request request = voteRequest(seat.peer.nextId(), why == Count.HEDGES, now);
    return seats.send(seat, request, voteKind(), why, now);
  }

  /** Whether these are the seats of the step that it is taking. */
  final boolean isCurrent(Seats seats) {
    return seats == current;
  }

  final boolean isDone() {
    return done;
  }

  final int budgetMicros(long now) {
    return budgetMicros(deadlineNanos, now);
  }

  static int budgetMicros(long deadlineNanos, long now) {
    return Math.clamp((deadlineNanos - now) / 1000, 1, Integer.MAX_VALUE);
  }

  final boolean isAwaited() {
    return outcome.isAwaited();
  }

  final void succeed(T result) {
    accountIfSlow();
    finish(true);
    outcome.succeeded(result);
  }

  /** Whether to ask again after a "busy". If not, the operation is pausing or has been refused. */
  final boolean mayAskBusyReplica(long now) {
    if (paused) {
      paused = now - pausedUntilNanos < 0;
      return !paused;
    }
    if (context.retries.trySpend(now)) {
      return true;
    }
    paused = context.mayWaitOutBusy(now) && deadlineNanos - now > 2 * BusySpell.PAUSE_NANOS;
    pausedUntilNanos = now + BusySpell.PAUSE_NANOS;
    if (!paused) {
      fail(Failure.REFUSED, "the replicas are overloaded: " + Diagnosis.of(current, now));
    }
    return false;
  }

  @Override
  final void fail(Failure failure, String reason) {
    if (!done) {
      accountIfSlow();
      finish(false);
      onFailure();
      context.counters.add(mayHaveApplied() ? Count.UNCERTAIN : Count.REFUSED);
      outcome.failed(mayHaveApplied() ? Failure.UNCERTAIN : failure, reason);
    }
  }

  private void advance(long now) {
    if (done) {
      return;
    }
    oversleptNanos += Math.max(0, now - dueNanos);
    if (now - deadlineNanos >= 0) {
      fail(Failure.REFUSED, whyTooLate(now));
      return;
    }
    if (current == null || current.route.isStale()) {
      startOver();
      Route route = context.routes.ofSlot(slot, now);
      current = route == null ? null : new Seats(this, route, now);
    }
    long wait = Long.MAX_VALUE;
    Seats seats = current;
    if (seats != null && isAdmitted(seats, now)) {
      if (!resting) {
        plan(seats, now);
      }
      resting = false;
      yieldPlace(seats, now);
      wait = context.overdue.nanosUntilDue(seats, now);
    } else if (seats != null) {
      wait = context.entrance.nanosUntilDue(this, now);
    }
    if (wait == Long.MAX_VALUE) {
      wait = idleNanos(now);
    }
    if (!done) {
      dueNanos = now + Math.min(wait, deadlineNanos - now);
      context.alarms.set(this, dueNanos, now);
    }
  }

  /** The nodes pace background work themselves. */
  private boolean isAdmitted(Seats seats, long now) {
    if (background || place != null) {
      return true;
    }
    Windows windows = windowsOf(seats.route);
    if (hasBegun() || context.entrance.admits(seats, windows, now)) {
      windows.enter(weight());
      place = new Place(windows, weight(), now);
    }
    return place != null;
  }

  private Windows windowsOf(Route route) {
    return weight() > 1 ? route.stores : route.requests;
  }

  /**
   * An operation that is held up is in no queue at the voters that have answered it. Otherwise the
   * keys that have no quorum would fill the windows of all the others.
   */
  private void yieldPlace(Seats seats, long now) {
    if (!done
        && place != null
        && now - place.sinceNanos >= HELD_UP_NANOS
        && place.windows == windowsOf(seats.route)) {
      place.countAt(seats.where(seat -> seat.mayHoldRequest(now)));
      context.entrance.lookSoon();
    }
  }

  private String whyTooLate(long now) {
    if (oversleptNanos > (now - startNanos) / 2) {
      return "the deadline passed because this client's own loop was saturated or paused";
    }
    return "the deadline passed: "
        + (context.entrance.holds(this) ? Entrance.OVERLOADED : Diagnosis.of(current, now));
  }

  private void accountIfSlow() {
    long now = context.loop.nowNanos();
    // Many writes wait that long for a commit, and would leave no budget for the reads.
    long slowNanos = mayHaveApplied() ? 2 * SLOW_NANOS : SLOW_NANOS;
    if (now - startNanos >= slowNanos && !background && context.accounts.trySpend(now)) {
      outcome.waited(Diagnosis.ofWait(current, oversleptNanos, now));
    }
  }

  private void finish(boolean served) {
    Invariant.check(!done, "an operation has one outcome");
    done = true;
    startOver();
    context.alarms.cancel(this);
    context.leave(bytes());
    if (place != null) {
      place.leave(served, context.loop.nowNanos());
    }
  }

  private void declined(Seats seats, Seat seat, Reason reason, long now) {
    cause = Count.REDIRECTS;
    if (reason == Reason.OLD_ERA && tryBeginAnew()) {
      return;
    }
    seat.declined = reason;
    // A replica drops a value only when its log is far behind, and sending it again is costly.
    int attempt = seat.asks + (reason == Reason.BUSY && mayHaveApplied() ? 4 : 0);
    seat.restUntilNanos =
        seat.isHopeless() ? deadlineNanos : now + restNanos(seat, backoffNanos(attempt), now);
    if (reason == Reason.CATCHING_UP || reason == Reason.NOT_VOTER) {
      seats.route.avoid(seat.index, now);
    }
    if (reason == Reason.NOT_VOTER) {
      context.routes.suspectStale();
    } else if (reason == Reason.FORBIDDEN) {
      fail(Failure.FORBIDDEN, "this user may not do that");
    } else if (seat.isHopeless() && Integer.bitCount(seats.where(each -> !each.isHopeless())) < 2) {
      fail(Failure.REFUSED, Diagnosis.of(seats, now));
    }
  }

  static long backoffNanos(int attempt) {
    return (MILLI / 2) << Math.min(attempt, 6);
  }
}
