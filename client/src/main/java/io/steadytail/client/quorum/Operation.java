package io.steadytail.client.quorum;

import io.steadytail.client.Count;
import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.tail.Call;
import io.steadytail.client.tail.Call.Kind;
import io.steadytail.client.tail.ReplicaChoice;
import io.steadytail.client.tail.Route;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.protocol.quorum.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * What every operation does: get two votes that combine, despite declines, silence and loss.
 *
 * <p>It reacts to state, not to events. A reply, a lost link and an alarm all lead to {@link
 * #advance}, which looks at the seats and sends what is missing, so no order of events can strand
 * it.
 */
abstract class Operation<T extends @Nullable Object> {
  private static final long MILLI = 1_000_000;
  private static final Seat[] NO_SEATS = {};

  /** Enough for any read that is only chasing a hot key. Later requests back off. */
  private static final int PROMPT_ASKS = 4;

  final Context context;
  final int slot;
  final boolean background;
  private final long deadlineNanos;
  private final Outcome<T> outcome;

  @Nullable Route route;
  Seat[] seats = NO_SEATS;

  /** What the next replacement is counted as. */
  Count cause = Count.FIRST_REQUESTS;

  private long startNanos;
  private boolean done;
  private int stampRetries;
  private long stampRetryNanos;

  int alarmSlot = -1;
  @Nullable Operation<?> previousAlarm;
  @Nullable Operation<?> nextAlarm;

  Operation(Context context, int slot, boolean background, long deadlineNanos, Outcome<T> outcome) {
    this.context = context;
    this.slot = slot;
    this.background = background;
    this.deadlineNanos = deadlineNanos;
    this.outcome = outcome;
  }

  /** Records a reply that is not a decline, and succeeds if it is enough. */
  abstract void record(Seat seat, Reply reply, long now);

  /** Sends what is missing. */
  abstract void plan(long now);

  /** Asks elsewhere for what is late. */
  abstract void hedge(long now);

  /** Asks a seat for a vote of the cheapest kind. */
  abstract boolean askToVote(Seat seat, Count cause, long now);

  /** The bytes that it keeps alive. */
  int bytes() {
    return 0;
  }

  boolean mayHaveApplied() {
    return false;
  }

  final void start(long now) {
    startNanos = now;
    String refusal = context.enter(bytes());
    if (refusal != null) {
      fail(Failure.REFUSED, refusal);
    } else {
      context.retries.earn(now);
      advance(now);
    }
  }

  /**
   * Judges the calls that are awaited. A reply never leads here, because after a stall of this loop
   * the other replies may be unread rather than late.
   */
  final void wake(long now) {
    if (!done) {
      giveUpOnCalls(now);
      if (now - deadlineNanos < 0) {
        hedge(now);
      }
      advance(now);
    }
  }

  private void advance(long now) {
    if (done) {
      return;
    }
    if (now - deadlineNanos >= 0) {
      fail(Failure.REFUSED, "the deadline passed: " + Diagnosis.of(route, seats, now));
      return;
    }
    if (route == null || route.isStale()) {
      route = context.routes.ofSlot(slot, now);
      reseat(now);
    }
    if (route != null) {
      plan(now);
    }
    if (!done) {
      context.alarms.set(this, now + Math.min(nanosToWait(now), deadlineNanos - now), now);
    }
  }

  final void answered(Seat seat, Call call, Reply reply, long now) {
    if (done || route == null || seat.index >= seats.length || seats[seat.index] != seat) {
      return;
    }
    if (seat.call == call) {
      seat.call = null;
    }
    if (reply instanceof Reply.Declined declined) {
      declined(route, seat, declined.reason(), now);
    } else {
      seat.declined = null;
      seat.restUntilNanos =
          seat.asks > PROMPT_ASKS ? now + backoffNanos(seat.asks - PROMPT_ASKS) : now;
      record(seat, reply, now);
      if (seat.stamp != null && seat.stamp.epoch() > route.epoch()) {
        context.routes.suspectStale();
      }
    }
    advance(now);
  }

  /** Forgets all votes, for a new step or a new route. */
  final void reseat(long now) {
    abandonCalls();
    if (route != null) {
      seats = new Seat[route.size()];
      for (int i = 0; i < seats.length; i++) {
        seats[i] = new Seat(this, i, route.voter(i), now);
      }
    }
    stampRetries = 0;
  }

  /** Works towards a quorum, when there is none yet. */
  final void gather(long now) {
    int voted = 0;
    int hopeful = 0;
    for (Seat seat : seats) {
      voted += seat.stamp != null ? 1 : 0;
      hopeful += seat.stamp != null || seat.call != null ? 1 : 0;
    }
    if (voted >= 2) {
      retryStamps(now);
      return;
    }
    while (hopeful < 2 && !done) {
      Seat seat = pick(free(now) & ~voted(), Kind.VERSION, now);
      if (seat == null) {
        return;
      }
      if (seat.declined == Reason.BUSY && !context.retries.trySpend(now)) {
        refuseAsBusy(now);
      } else if (askToVote(seat, cause, now)) {
        hopeful++;
      }
    }
  }

  /** Stamps split briefly when a fence changes, and for longer when a replica has been away. */
  final void retryStamps(long now) {
    boolean again = stampRetries > 0 && now - stampRetryNanos >= 0;
    if (stampRetries == 0 || again) {
      stampRetryNanos = now + backoffNanos(stampRetries++);
    }
    for (Seat seat : seats) {
      if (seat.isFree(now) && (again || seat.stamp == null)) {
        askToVote(seat, Count.STAMP_RETRIES, now);
      }
    }
  }

  /** Sends a request that carries the peer's next id. If the link won't take it, the seat rests. */
  final boolean send(Seat seat, Request request, Kind kind, Count why, long now) {
    Call call = done ? null : seat.peer.send(request, background ? Kind.UNTIMED : kind, seat, now);
    if (call == null) {
      seat.restUntilNanos = now + backoffNanos(1);
      return false;
    }
    if (seat.call == null) {
      seat.call = call;
      seat.hedged = false;
    }
    seat.asks++;
    context.counters.add(why);
    return true;
  }

  final int budgetMicros(long now) {
    return Math.clamp((deadlineNanos - now) / 1000, 1, Integer.MAX_VALUE);
  }

  final @Nullable Seat pick(int eligible, Kind kind, long now) {
    int index =
        route == null ? ReplicaChoice.NONE : context.choice.pick(route, eligible, slot, kind, now);
    return index == ReplicaChoice.NONE ? null : seats[index];
  }

  final int free(long now) {
    int set = 0;
    for (Seat seat : seats) {
      set |= seat.isFree(now) ? seat.bit() : 0;
    }
    return set;
  }

  /** The free seats that are worth a request that the operation could do without. */
  final int responsive(long now) {
    int set = 0;
    for (Seat seat : seats) {
      if (route != null
          && seat.isFree(now)
          && context.choice.isResponsive(route, seat.index, now)) {
        set |= seat.bit();
      }
    }
    return set;
  }

  final int voted() {
    int set = 0;
    for (Seat seat : seats) {
      set |= seat.stamp != null ? seat.bit() : 0;
    }
    return set;
  }

  final boolean isLate(Call call, long now) {
    return now - call.sentNanos() >= context.patience.lateNanos(call.kind());
  }

  final void probeSilent(byte[] key, long now) {
    for (Seat seat : seats) {
      seat.peer.probeIfSilent(key, now);
    }
  }

  final void succeed(T result) {
    finish();
    outcome.succeeded(result);
  }

  final void refuseAsBusy(long now) {
    fail(Failure.REFUSED, "the replicas are overloaded: " + Diagnosis.of(route, seats, now));
  }

  final void fail(Failure failure, String reason) {
    if (!done) {
      finish();
      context.counters.add(mayHaveApplied() ? Count.UNCERTAIN : Count.REFUSED);
      outcome.failed(mayHaveApplied() ? Failure.UNCERTAIN : failure, reason);
    }
  }

  private void finish() {
    done = true;
    abandonCalls();
    context.alarms.cancel(this);
    context.leave(bytes());
  }

  private void abandonCalls() {
    for (Seat seat : seats) {
      if (seat.call != null) {
        seat.call.abandon();
      }
    }
  }

  private void declined(Route current, Seat seat, Reason reason, long now) {
    cause = Count.REDIRECTS;
    seat.declined = reason;
    seat.restUntilNanos = seat.isHopeless() ? deadlineNanos : now + backoffNanos(seat.asks);
    if (reason == Reason.CATCHING_UP || reason == Reason.NOT_VOTER) {
      current.avoid(seat.index, now);
    }
    if (reason == Reason.NOT_VOTER) {
      context.routes.suspectStale();
    }
    int usable = 0;
    for (Seat each : seats) {
      usable += each.isHopeless() ? 0 : 1;
    }
    if (reason == Reason.FORBIDDEN) {
      fail(Failure.FORBIDDEN, "this user may not do that");
    } else if (seat.isHopeless() && usable < 2) {
      fail(Failure.REFUSED, Diagnosis.of(current, seats, now));
    }
  }

  /** Frees the seats whose replies won't come. Only a loss, which is a guess, is budgeted. */
  private void giveUpOnCalls(long now) {
    for (Seat seat : seats) {
      Call call = seat.call;
      if (call == null || (call.isOpen() && !isLate(call, now))) {
        continue;
      }
      long waited = now - call.sentNanos();
      long lostNanos =
          context.patience.lostNanos() << (Math.min(seat.asks - 1, 3) + (background ? 2 : 0));
      if (call.kind() != Kind.UNTIMED) {
        seat.peer.noteLate(call, now);
      }
      if (!call.isOpen() || (waited >= context.patience.deadNanos() && seat.peer.isDead(now))) {
        cause = Count.REPLACEMENTS;
        seat.call = null;
        seat.restUntilNanos = call.isOpen() ? call.sentNanos() + lostNanos : now;
      } else if (waited >= lostNanos
          && (call.kind() == Kind.VERSION || context.retries.trySpend(now))) {
        cause = Count.RESENDS;
        seat.call = null;
      }
    }
  }

  /** Until a read becomes late. With none to watch, it looks less often the older it gets. */
  private long nanosToWait(long now) {
    long wait = Long.MAX_VALUE;
    boolean syncing = false;
    for (Seat seat : seats) {
      Call call = seat.call;
      if (call != null && !isLate(call, now)) {
        // A call that is not late yet may be waiting for a node that has frozen.
        long lateIn = call.sentNanos() + context.patience.lateNanos(call.kind()) - now;
        wait = Math.min(wait, Math.min(lateIn, 2 * context.patience.silentNanos()));
      }
      syncing |= call != null && call.kind() == Kind.UNTIMED;
    }
    return wait != Long.MAX_VALUE
        ? wait
        : Math.clamp((now - startNanos) / 2, syncing ? MILLI : MILLI / 4, 25 * MILLI);
  }

  /** The replica whose stamp was left behind is asked last, so that not every read finds it out. */
  final void avoidOutvoted(int quorum, long now) {
    for (Seat seat : seats) {
      Stamp stamp = seat.stamp;
      if (route != null && stamp != null && (quorum & seat.bit()) == 0) {
        route.avoid(seat.index, now);
      }
    }
  }

  private static long backoffNanos(int attempt) {
    return (MILLI / 2) << Math.min(attempt, 6);
  }
}
