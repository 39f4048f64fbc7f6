package io.steadytail.client.quorum;

import io.steadytail.client.Count;
import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.tail.Call;
import io.steadytail.client.tail.Call.Kind;
import io.steadytail.client.tail.Condition;
import io.steadytail.client.tail.ReplicaChoice;
import io.steadytail.client.tally.Votes;
import io.steadytail.core.ClusterVersion;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.KeptAnswers;
import io.steadytail.protocol.change.Transactions;
import io.steadytail.protocol.map.Slots;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Reply.Pending.Stage;
import io.steadytail.protocol.quorum.Request;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Gets one replica to propose a conditional request (C3). Sending it to several is safe, since its
 * number is applied once (C6). It is only slow, because rival proposers outbid each other. So all
 * coordinators try a key's replicas in one order, and stay with one that reports progress.
 *
 * <p>Invariant: no round proposes the request unless this confirmed it, for that round, while all
 * its callers waited. So a failure before the first confirmation is a refusal.
 */
final class HandOver extends Operation<Optional<KeptAnswers>> {
  /** The read, the request, a prepare and its promise, the confirmation, and two synced steps. */
  static final int STEPS = 9;

  /** The confirmation itself, and up to three steps and their votes. */
  private static final int STEPS_ONCE_CONFIRMED = 7;

  /** The confirmation and its answer, the proposal and the commit. */
  private static final int ROUND_TRIPS_ONCE_CONFIRMED = 3;

  private static final int BULKY_BYTES = 64 << 10;
  private static final String CROWDED =
      "the replicas are overloaded: too many conditional writes wait for their rounds";

  /** Hears of each confirmation, and then the outcome: empty if the key must be read first. */
  interface Listener extends Outcome<Optional<KeptAnswers>> {
    /** The request may now be applied. {@code answers} are this round's, if they are long. */
    void onConfirming(byte @Nullable [] answers);

    /** No confirmation so far can lead to anything. */
    void onReleased();

    /** The request's commands, less those of the callers who have left. */
    List<Command> stillAwaited();
  }

  private record Question(int seat, long ticket, int number) {}

  private final Listener listener;
  private final long halfwayNanos;
  private final int bytes;

  /** A proposer is silent while it runs the commands. The next would only run them again. */
  private final long workNanos;

  private final long bearableNanos;
  private final Votes<Reply.Stored> none = new Votes<>();

  private Request.Change request;

  /** It is added to the coordinator's id, and is fixed once a proposer has spoken. */
  private long salt;

  private boolean hasHeard;
  private @Nullable Seat proposer;
  private int sends;
  private int sentBackBy = -1;
  private long probedNanos;

  /** The proposer's last word, if it has said any. */
  private Reply.@Nullable Pending note;

  private Reply.@Nullable Pending confirmed;
  private boolean hasConfirmedSeveral;
  private long confirmedNanos;
  private boolean hasQueued;

  /** {@code beganNanos} is when the request's read began. */
  HandOver(
      Context context,
      Request.Change request,
      boolean background,
      long beganNanos,
      long deadlineNanos,
      Listener listener) {
    super(context, Slots.of(request.key()), background, deadlineNanos, listener);
    this.listener = listener;
    halfwayNanos = beganNanos + (deadlineNanos - beganNanos) / 2;
    bearableNanos = Math.min(context.patience.roundNanos(), (deadlineNanos - beganNanos) / 4);
    this.request = request;
    salt = context.routes.salt();
    bytes = (int) Commands.bytes(request.commands());
    workNanos = Commands.likelyNanos(request.commands());
  }

  @Override
  void record(Seats seats, Seat seat, Reply reply, long now) {
    if (reply instanceof Reply.Changed changed) {
      if (!request.isDoubtCheck()) {
        context.patience.recordRound(atWorkNanos(now));
      }
      note = seat == proposer ? null : note;
      succeed(Optional.of(changed.answers()));
    }
  }

  @Override
  void plan(Seats seats, long now) {
    if (takesItBack(seats)) {
      succeed(Optional.empty());
      return;
    }
    // Only now is there a map, which a process that has just started may have lacked.
    if (Transactions.isOne(request.commands())
        && context.routes.clusterVersion() < ClusterVersion.RELEASE_0_6) {
      fail(Failure.REFUSED, Transactions.NOT_UPGRADED);
      return;
    }
    if (isTooLateToBegin(now)) {
      fail(Failure.REFUSED, CROWDED);
      return;
    }
    if (mayShareItsId(now)) {
      startOver(); // No copy under the old id can be confirmed from here on.
      sends = 0;
      wake(now);
      return;
    }
    salt = sends == 0 ? context.routes.salt() : salt;
    if (mayBeSentBack() && proposer != null && hasSentItBack(seats, proposer)) {
      note = null;
      sentBackBy = proposer.index;
      succeed(Optional.empty());
      return;
    }
    if (proposer != null && isAtWork(proposer, now)) {
      probe(proposer, now);
    } else {
      Seat next = next(seats, now);
      if (next != null && askToVote(seats, next, sends == 0 ? Count.FIRST_REQUESTS : cause, now)) {
        proposer = next;
        note = null;
        probedNanos = now;
        sends++;
      }
    }
    seats.probeSilent(request.key(), now);
  }

  /** If the only copy that was confirmed can't be applied, the request may yet be refused (S2). */
  private boolean takesItBack(Seats seats) {
    for (Seat seat : seats.all) {
      if (seat.declined == Reply.Reason.RELEASED && confirmed != null && !hasConfirmedSeveral) {
        confirmed = null;
        sentBackBy = (seat.index + 1) % seats.all.length;
        listener.onReleased();
        return true;
      }
    }
    return false;
  }

  /** No read of one key helps a request on several, so that only goes to another replica. */
  private boolean mayBeSentBack() {
    return request.isUnread() && !Transactions.isOne(request.commands());
  }

  /** A clone of the process may have sent its first copy, on a link that had already ended. */
  private boolean mayShareItsId(long now) {
    return !hasHeard
        && sends > 0
        && salt != context.routes.salt()
        && (proposer == null || !isAtWork(proposer, now));
  }

  /** One that has no vote says nothing of the key, so the other two may still take it unread. */
  private static boolean hasSentItBack(Seats seats, Seat seat) {
    boolean hasNoVote =
        seat.declined == Reply.Reason.CATCHING_UP || seat.declined == Reply.Reason.NOT_VOTER;
    return hasNoVote
        ? seats.where(each -> each.declined != null) != seat.bit()
        : seat.declined != null;
  }

  /** Returns whether that replica should keep the request. */
  boolean onPending(Seat seat, Call call, Reply.Pending heard, long now) {
    hasHeard = true;
    boolean asks = heard.stage() == Stage.ASKING;
    if (asks && !request.isUnread() && !hasOwnMark(heard)) {
      // That copy was sent unread. Its mark may be from after the request was applied (C12).
      return false;
    }
    if (seat != proposer) {
      // One that was left has spoken after all. It is ahead if it has promises, or the other is
      // mute.
      if (!asks && proposer != null && note != null && isAtWork(proposer, now)) {
        return false;
      }
      withdraw();
      proposer = seat;
    }
    seat.call = seat.call == null ? call : seat.call;
    note = heard;
    hasQueued |= heard.stage() == Stage.QUEUED;
    answerIfAsked(now);
    return true;
  }

  /** The question shows that its round has promises, which fix the result's rank (C3). */
  private void answerIfAsked(long now) {
    Seat seat = proposer;
    Reply.Pending asked = note;
    if (seat == null || asked == null || asked.stage() != Stage.ASKING) {
      return;
    }
    Clearance needed = seat.clearance();
    if (needed == null
        || needed.isGivenFor(
            new Question(seat.index, asked.ticket(), asked.question()),
            () -> answerIfAsked(context.loop.nowNanos()))) {
      answer(seat, asked, now);
    }
  }

  private boolean hasOwnMark(Reply.Pending asked) {
    return asked.mark().equals(request.mark()) && asked.era() == request.era();
  }

  private void answer(Seat seat, Reply.Pending asked, long now) {
    boolean repeated =
        confirmed != null
            && confirmed.ticket() == asked.ticket()
            && confirmed.question() == asked.question();
    if (repeated) {
      // The question comes again every few milliseconds, also while its answer is in a queue.
      if (!seat.route().requests.explain(now - confirmedNanos, now)) {
        confirmedNanos = now;
        seat.peer.confirm(asked.ticket(), asked.question());
      }
    } else if (leftNanos(now) <= 0 || isTooLateToBegin(now)) {
      fail(Failure.REFUSED, hasQueued ? CROWDED : "the deadline passed before its round began");
    } else if (!isAwaited()) {
      goOnWithoutThoseWhoLeft(seat, now);
    } else if (confirmed != null || hasTimeFor(stepsOnceConfirmed(seat, now), now)) {
      request = request.withMark(asked.mark(), asked.era());
      hasConfirmedSeveral |= confirmed != null && confirmed.ticket() != asked.ticket();
      confirmed = asked;
      confirmedNanos = now;
      listener.onConfirming(asked.value());
      seat.peer.confirm(asked.ticket(), asked.question());
    }
  }

  /** A reply's time is one wait in a queue if one stands, and otherwise a whole round trip. */
  private static int stepsOnceConfirmed(Seat seat, long now) {
    return seat.route().requests.arePressed(now)
        ? STEPS_ONCE_CONFIRMED
        : ROUND_TRIPS_ONCE_CONFIRMED;
  }

  /**
   * An earlier round may have applied the whole request. So the rest keeps its number and its mark:
   * then only one of the two is ever applied, and the receipt says which (C6, C14).
   */
  private void goOnWithoutThoseWhoLeft(Seat asking, long now) {
    List<Command> rest = confirmed == null ? List.of() : listener.stillAwaited();
    if (rest.isEmpty()) {
      fail(Failure.REFUSED, Outcome.GONE);
      return;
    }
    request = copy(0, request.coordinator(), rest, now);
    sentBackBy = asking.index;
    startOver(); // No copy that has been sent can be confirmed from here on.
    wake(now);
  }

  /** Rounds are slow where they queue, and one that ends after the deadline answers nobody. */
  private boolean isTooLateToBegin(long now) {
    return hasQueued && confirmed == null && now - halfwayNanos >= 0;
  }

  private void withdraw() {
    if (proposer != null && note != null) {
      proposer.peer.confirm(note.ticket(), Request.Confirm.WITHDRAWN);
    }
  }

  /** The wait grows with each send, in case the network is slow. */
  private boolean isAtWork(Seat seat, long now) {
    long patienceNanos = context.patience.lostNanos() << Math.min(sends - 1, 3);
    if (seat.call == null) {
      return false;
    }
    long silentNanos = now - seat.call.notedNanos();
    return silentNanos < patienceNanos + workNanos
        || bears(silentNanos)
        || seat.route().requests.explain(silentNanos, now);
  }

  /**
   * Whether to stay with a replica that has been silent for so long. If it is only late, other
   * coordinators do, and a rival would cost them all a round or two. So one round is worth waiting.
   */
  boolean bears(long silentNanos) {
    return silentNanos < bearableNanos;
  }

  /** A round's silence says nothing of the proposer. Silence to this makes it count as dead. */
  private void probe(Seat seat, long now) {
    if (now - probedNanos >= context.patience.deadNanos()
        && !seat.route().requests.explain(now - probedNanos, now)) {
      probedNanos = now;
      seat.peer.probe(request.key(), now);
    }
  }

  /** The first that is fit, from the one after the last proposer, or else any that is free. */
  private @Nullable Seat next(Seats seats, long now) {
    int size = seats.all.length;
    Seat fallback = null;
    for (int step = 0; step < size; step++) {
      int first = proposer == null ? firstSeat(seats) : proposer.index + 1;
      Seat seat = seats.all[(first + step) % size];
      if (seat.isFree(now) && isFit(seats, seat, now)) {
        return seat;
      }
      fallback = fallback == null && seat.isFree(now) ? seat : fallback;
    }
    return fallback;
  }

  /** For a request that was sent back: the replicas before that one have been tried. */
  HandOver following(@Nullable HandOver unread) {
    sentBackBy = unread == null ? -1 : unread.sentBackBy;
    return this;
  }

  private int firstSeat(Seats seats) {
    return sentBackBy < 0 ? seats.route.firstToPropose(slot) : sentBackBy;
  }

  /** A read would pass over a replica that is a millisecond late. */
  private boolean isFit(Seats seats, Seat seat, long now) {
    Condition condition = seat.peer.condition;
    long silentNanos = condition.silentNanos(now);
    return condition.isSilent(now)
        ? silentNanos < context.patience.deadNanos() / 2 || bears(silentNanos)
        : ReplicaChoice.isResponsive(seats.route, seat.index, now);
  }

  @Override
  Request voteRequest(long id, boolean hedge, long now) {
    return copy(id, request.coordinator() + salt, request.commands(), now);
  }

  private Request.Change copy(long id, long coordinator, List<Command> commands, long now) {
    return new Request.Change(
        id,
        request.key(),
        coordinator,
        request.number(),
        request.mark(),
        request.era(),
        commands,
        budgetMicros(now));
  }

  @Override
  Kind voteKind() {
    return Kind.UNTIMED;
  }

  @Override
  Votes<?> votes() {
    return none;
  }

  /** A failure comes here too, so that no round is spent on a request that has ended. */
  @Override
  void forgetVotes() {
    withdraw();
    proposer = null;
    note = null;
  }

  @Override
  boolean hedge(Seats seats, Seat seat, int diskMicros, long now) {
    return false;
  }

  @Override
  int bytes() {
    return bytes;
  }

  @Override
  boolean isBulky() {
    return bytes >= BULKY_BYTES;
  }

  @Override
  boolean mayHaveApplied() {
    return confirmed != null;
  }

  @Override
  int weight() {
    return STEPS;
  }

  @Override
  boolean hasBegun() {
    return !request.isUnread();
  }
}
