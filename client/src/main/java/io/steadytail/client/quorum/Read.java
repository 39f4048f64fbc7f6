package io.steadytail.client.quorum;

import io.steadytail.client.CoordinatorSettings.Disagreement;
import io.steadytail.client.CoordinatorSettings.Hedging;
import io.steadytail.client.Count;
import io.steadytail.client.Operations.Found;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.tail.Call;
import io.steadytail.client.tail.Call.Kind;
import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.protocol.map.Slots;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Reply.Held;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.protocol.quorum.Request.Want;
import org.jspecify.annotations.Nullable;

/**
 * A linearizable read (R3). It returns any version whose value it has, between {@link
 * Votes#oldestAllowed} and {@link Votes#newestAllowed}.
 *
 * <p>Later replies only widen that range. So however fast a key moves, the read ends once it has
 * two values that are not too old: the older of them is held by two replicas.
 */
public final class Read extends Operation<@Nullable Found> {
  /** How long a replica that said "busy" gets no hedges. */
  private static final long NO_HEDGES_NANOS = 100_000_000;

  /** How long it is presumed to be overloaded too, when another replica says so. */
  private static final long OVERLOADED_NANOS = 1_000_000_000;

  private final byte[] key;
  private final boolean withValue;

  /** A bit for each seat whose awaited call is for the value. */
  private int askedForValue;

  private int valueAsks;
  private boolean compared;
  private boolean versionsFirst;
  private boolean deniedHedge;

  private Read(
      Context context,
      byte[] key,
      boolean withValue,
      boolean background,
      long deadlineNanos,
      Outcome<@Nullable Found> outcome) {
    super(context, Slots.of(key), background, deadlineNanos, outcome);
    this.key = key;
    this.withValue = withValue;
  }

  public static void start(
      Context context,
      byte[] key,
      boolean withValue,
      boolean background,
      long deadlineNanos,
      Outcome<@Nullable Found> outcome) {
    long now = context.loop.nowNanos();
    context.counters.add(Count.READS);
    context.hedges.earn(now);
    new Read(context, key, withValue, background, deadlineNanos, outcome).start(now);
  }

  @Override
  void record(Seat seat, Reply reply, long now) {
    if (!(reply instanceof Held held)) {
      return;
    }
    seat.vote(held, !withValue || held.valueBytes() < 0 || held.value() != null);
    int quorum = Votes.quorum(seats);
    if (quorum == 0) {
      return;
    }
    if (!compared) {
      compared = true;
      boolean disagreed = !agree(quorum);
      context.hotKeys.record(slot, disagreed);
      if (disagreed) {
        context.counters.add(Count.DISAGREEMENTS);
      }
    }
    Seat holder = Votes.candidate(seats, quorum, Votes.oldestAllowed(seats, quorum));
    if (holder != null
        && holder.answer instanceof Held chosen
        && Votes.newestAllowed(seats, quorum).isAtLeast(chosen.version())) {
      avoidOutvoted(quorum, now);
      succeed(found(chosen));
    }
  }

  @Override
  void plan(long now) {
    probeSilent(key, now);
    int quorum = Votes.quorum(seats);
    if (quorum == 0) {
      seekQuorum(now);
    } else if (!awaitsThird(quorum, now)) {
      resolve(quorum, now);
    }
  }

  @Override
  boolean askToVote(Seat seat, Count why, long now) {
    return ask(seat, false, why, now);
  }

  private void seekQuorum(long now) {
    boolean inFlux = isUntouched() && usesMedian() && context.hotKeys.isInFlux(slot);
    // A value read before the versions are known may be wasted. When disks are short, don't risk
    // it.
    versionsFirst |= inFlux && !context.retries.hasSpare();
    if (withValue && !versionsFirst && !awaitsValue() && !hasAnswer()) {
      askForValue(free(now), cause, now);
    }
    gather(now);
    Seat third = inFlux ? pick(responsive(now), Kind.VERSION, now) : null;
    if (third != null) {
      ask(third, false, Count.THIRD_REPLIES, now);
    }
  }

  /** Asks the third replica about a disagreement, and says whether its reply is still timely. */
  private boolean awaitsThird(int quorum, long now) {
    if (!usesMedian() || seats.length < 3 || quorum == 0b111 || agree(quorum)) {
      return false;
    }
    Seat third = Votes.first(seats, ~quorum);
    if (third.asks == 0 && (responsive(now) & third.bit()) != 0) {
      // Its value is often the median's, which saves a round.
      boolean value =
          withValue
              && !awaitsValue()
              && context.retries.hasSpare()
              && context.retries.trySpend(now);
      ask(third, value, Count.THIRD_REPLIES, now);
    }
    return third.call != null && !isLate(third.call, now);
  }

  /** Gets a value that is new enough, and a second replica that holds it. */
  private void resolve(int quorum, long now) {
    Version oldestAllowed = Votes.oldestAllowed(seats, quorum);
    Seat holder = Votes.candidate(seats, quorum, oldestAllowed);
    int sources = 0;
    for (Seat seat : seats) {
      if ((quorum & seat.bit()) != 0 && seat != holder && seat.highest.isAtLeast(oldestAllowed)) {
        sources |= seat.bit();
      }
    }
    if (holder != null && holder.answer instanceof Held candidate) {
      // The median's value needs no sync, unlike a write-back.
      if (withValue
          && usesMedian()
          && quorum == 0b111
          && valueAsks < 3
          && !awaitsValue()
          && context.retries.hasSpare()) {
        askForValue(sources & responsive(now), Count.VALUE_REFETCHES, now);
      }
      if (!awaitsTimelyValue(now)) {
        writeBack(quorum, candidate.version(), holder, now);
      }
      return;
    }
    if (!awaitsValue()) {
      int eligible = (sources & free(now)) != 0 ? sources : ~quorum;
      Count why =
          cause != Count.FIRST_REQUESTS
              ? cause
              : valueAsks == 0 ? Count.FIRST_REQUESTS : Count.VALUE_REFETCHES;
      askForValue(eligible & free(now), why, now);
    }
    if (Integer.bitCount(sources) == 1) {
      writeBack(quorum, oldestAllowed, Votes.first(seats, sources), now);
    }
  }

  /** Asks the quorum's other seats to catch up with the holder, and outsiders too if they can't. */
  private void writeBack(int quorum, Version version, Seat holder, long now) {
    boolean timely = false;
    for (int set : new int[] {quorum, ~quorum}) {
      for (Seat seat : seats) {
        boolean outsider = (quorum & seat.bit()) == 0;
        if ((set & seat.bit()) == 0 || (outsider ? timely : seat.highest.isAtLeast(version))) {
          continue;
        }
        if (seat.isFree(now)) {
          var settle = new Request.Settle(seat.peer.nextId(), key, version, holder.peer.nodeId());
          askedForValue &= ~seat.bit();
          send(seat, settle, Kind.UNTIMED, Count.WRITE_BACKS, now);
        }
        timely |= seat.call != null && !isLate(seat.call, now);
      }
    }
  }

  /** Repeats a late request at another replica, once, if the budget allows. */
  @Override
  void hedge(long now) {
    int quorum = Votes.quorum(seats);
    if (context.settings.hedging() == Hedging.OFF) {
      return;
    }
    for (Seat late : seats) {
      Call call = late.call;
      if (call == null
          || call.kind() == Kind.UNTIMED
          || late.hedged
          || !(isLate(call, now) || isFrozen(late, now))) {
        continue;
      }
      boolean value = call.kind() == Kind.VALUE;
      int idle = 0;
      for (Seat seat : seats) {
        boolean spared =
            context.settings.hedging() == Hedging.BUDGETED
                && seat.peer.wasBusyWithin(NO_HEDGES_NANOS, now);
        idle |= spared || seat.answer != null ? 0 : seat.bit();
      }
      idle &= responsive(now);
      int unheard = idle & ~voted();
      Seat target = pick(unheard != 0 || !value ? unheard : idle, call.kind(), now);
      if (target != null && (value || quorum == 0) && affordsHedge(late, now)) {
        late.hedged = ask(target, value, Count.HEDGES, now);
        if (late.hedged && target.stamp != null && quorum == 0) {
          // There is no third voter, but a replica with a slow disk still knows the version.
          ask(late, false, Count.HEDGE_VOTES, now);
        }
      }
    }
  }

  /** A freeze strands every read in flight at once. The reserve is kept for that moment. */
  private boolean affordsHedge(Seat late, long now) {
    if (context.settings.hedging() == Hedging.UNBUDGETED) {
      return true;
    }
    if ((isFrozen(late, now) || context.hedges.hasSpare()) && context.hedges.trySpend(now)) {
      return true;
    }
    if (!deniedHedge) {
      deniedHedge = true;
      context.counters.add(Count.HEDGES_DENIED);
    }
    return false;
  }

  private boolean isFrozen(Seat seat, long now) {
    return seat.peer.silentNanos(now) >= 2 * context.patience.silentNanos();
  }

  /** Passing a read from one overloaded replica to another adds load, so that is budgeted. */
  private void askForValue(int eligible, Count why, long now) {
    for (Seat seat = pick(eligible, Kind.VALUE, now);
        seat != null;
        seat = pick(eligible, Kind.VALUE, now)) {
      boolean overloaded =
          why == Count.REDIRECTS
              && wasDeclinedAsBusy()
              && seat.peer.wasBusyWithin(OVERLOADED_NANOS, now);
      if (overloaded || why == Count.VALUE_REFETCHES) {
        if (!context.retries.trySpend(now) && overloaded) {
          refuseAsBusy(now);
          return;
        }
      }
      if (ask(seat, true, why, now)) {
        return;
      }
      eligible &= ~seat.bit();
    }
  }

  private boolean ask(Seat seat, boolean value, Count why, long now) {
    if (seat.call == null) {
      askedForValue = value ? askedForValue | seat.bit() : askedForValue & ~seat.bit();
    }
    Want want = value ? Want.VALUE : Want.VERSION;
    var read =
        new Request.Read(
            seat.peer.nextId(), key, want, why == Count.HEDGES, background, budgetMicros(now));
    boolean sent = send(seat, read, value ? Kind.VALUE : Kind.VERSION, why, now);
    if (sent && value) {
      valueAsks++;
      context.counters.add(Count.VALUE_REQUESTS);
    }
    return sent;
  }

  private boolean usesMedian() {
    return context.settings.disagreement() == Disagreement.MEDIAN;
  }

  private boolean agree(int quorum) {
    return Votes.first(seats, quorum).lowest.equals(Votes.last(seats, quorum).lowest);
  }

  private boolean isUntouched() {
    for (Seat seat : seats) {
      if (seat.asks > 0) {
        return false;
      }
    }
    return true;
  }

  private boolean hasAnswer() {
    for (Seat seat : seats) {
      if (seat.answer != null) {
        return true;
      }
    }
    return false;
  }

  private boolean wasDeclinedAsBusy() {
    for (Seat seat : seats) {
      if (seat.declined == Reason.BUSY) {
        return true;
      }
    }
    return false;
  }

  private boolean awaitsValue() {
    for (Seat seat : seats) {
      if (seat.call != null && (askedForValue & seat.bit()) != 0) {
        return true;
      }
    }
    return false;
  }

  private boolean awaitsTimelyValue(long now) {
    for (Seat seat : seats) {
      if (seat.call != null && (askedForValue & seat.bit()) != 0 && !isLate(seat.call, now)) {
        return true;
      }
    }
    return false;
  }

  private static @Nullable Found found(Held held) {
    if (held.valueBytes() < 0) {
      return null;
    }
    long expiresAt = held.expiresAtMillis();
    long ttlMillis = expiresAt == Item.NEVER ? -1 : Math.max(0, expiresAt - held.nowMillis());
    return new Found(held.value(), held.valueBytes(), expiresAt, ttlMillis);
  }
}
