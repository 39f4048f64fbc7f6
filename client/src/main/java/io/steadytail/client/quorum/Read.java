package io.steadytail.client.quorum;

import io.steadytail.client.Count;
import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Found;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.tail.Call.Kind;
import io.steadytail.client.tally.Bar;
import io.steadytail.client.tally.ReadTally;
import io.steadytail.client.tally.ReadTally.Need;
import io.steadytail.client.tally.Votes;
import io.steadytail.core.Version;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.map.Slots;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Reply.Held;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.protocol.quorum.Request.Want;
import io.steadytail.protocol.quorum.Time;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gets a read what its {@link ReadTally} says that it needs. */
public final class Read extends Operation<@Nullable Found> {
  /** Sees each reply, and what all of them say so far. */
  interface Listener {
    /** If so, it need not know whether the value has expired. */
    default boolean replacesTheValue() {
      return false;
    }

    void hear(Held reply, ReadTally tally, Time time);

    /** Whether the votes' times are too far apart for it. If so, the read starts over. */
    boolean rejectsTheTimes();

    /** Whether it can do without a quorum's stamps, which a vote by proxy does not bring. */
    default boolean acceptsAProxy() {
      return false;
    }
  }

  private static final String OVERTAKEN = "plain writes keep overtaking conditional ones";

  private final byte[] key;
  private final boolean withValue;
  List<Command> query = List.of();
  final ValueRequests values;

  private Want voteWant = Want.VERSION;
  private @Nullable Listener onReply;

  /** Only for a conditional write's read. */
  private @Nullable Bar bar;

  private boolean needsTime;
  private boolean barred;
  private ReadTally tally;
  private Time time = Time.UNKNOWN;
  private int operandBytes;
  private int valueBytes;
  private int heldBytes;
  private boolean compared;
  private Version loneResult = Version.ABSENT;

  Read(
      Context context,
      byte[] key,
      int slot,
      boolean withValue,
      int callers,
      boolean background,
      long deadlineNanos,
      Outcome<@Nullable Found> outcome) {
    super(context, slot, background, deadlineNanos, outcome);
    this.key = key;
    this.withValue = withValue;
    values = new ValueRequests(this, callers);
    tally = new ReadTally(withValue);
  }

  /** {@code callers} is how many share the read. */
  public static void start(
      Context context,
      byte[] key,
      boolean withValue,
      List<Command> query,
      int callers,
      boolean background,
      long deadlineNanos,
      Outcome<@Nullable Found> outcome) {
    long now = context.loop.nowNanos();
    context.counters.add(Count.READS);
    context.hedges.earn(now);
    int slot = Slots.of(key);
    if (!withValue
        || background
        || !FirstRound.tryStart(context, key, query, slot, callers, deadlineNanos, outcome, now)) {
      var read =
          new Read(context, key, slot, withValue, callers, background, deadlineNanos, outcome);
      read.query = query;
      read.start(now);
    }
  }

  void startHeardBy(Listener listener) {
    long now = context.loop.nowNanos();
    context.hedges.earn(now);
    onReply = listener;
    start(now);
  }

  /**
   * A conditional write's read (C3). Two replicas admit the write before any is asked for a value.
   *
   * @param needsTime whether to refuse it unless the time is settled
   */
  static void startToChange(
      Context context,
      byte[] key,
      boolean withValue,
      Want want,
      boolean needsTime,
      int operandBytes,
      boolean background,
      long deadlineNanos,
      Listener onReply,
      Outcome<@Nullable Found> outcome) {
    long now = context.loop.nowNanos();
    context.hedges.earn(now);
    var read =
        new Read(context, key, Slots.of(key), withValue, 1, background, deadlineNanos, outcome);
    read.voteWant = want;
    read.needsTime = needsTime;
    read.operandBytes = operandBytes;
    read.onReply = onReply;
    read.bar = new Bar();
    read.values.waitForVersions();
    read.start(now);
  }

  @Override
  Votes<?> votes() {
    return tally.votes();
  }

  @Override
  int answered() {
    return tally.answered();
  }

  @Override
  int weight() {
    return bar == null ? 1 : HandOver.STEPS;
  }

  @Override
  int bytes() {
    return operandBytes;
  }

  @Override
  int valueBytes() {
    return valueBytes;
  }

  @Override
  void forgetVotes() {
    context.releaseValues(heldBytes);
    heldBytes = 0;
    if (!isDone()) {
      tally = new ReadTally(withValue);
    }
  }

  @Override
  void record(Seats seats, Seat seat, Reply reply, long now) {
    if (!(reply instanceof Held held)) {
      return;
    }
    valueBytes = Math.max(valueBytes, held.valueBytes());
    tally.add(seat.index, held);
    if (held.role() == Held.Role.SECONDER) {
      seats.route.avoid(seat.index, now);
    }
    if (held.role() == Held.Role.PROXY
        && voteWant == Want.VERSION
        && (onReply == null || onReply.acceptsAProxy())) {
      seekSecond(seats, now);
    }
    time = tally.time(elapsedNanos(now));
    if (bar != null && !barred && tally.need() != Need.VOTE) {
      barred = true;
      bar.lowerTo(tally);
    }
    if (onReply != null) {
      onReply.hear(held, tally, time);
    }
    if (!compared && tally.need() != Need.VOTE) {
      compared = true;
      context.flux.record(slot, tally.isSplit());
      if (tally.isSplit()) {
        context.counters.add(Count.DISAGREEMENTS);
      }
    }
    if (tally.need() == Need.NOTHING) {
      conclude(seats, now);
    } else if (held.value() != null) {
      hold(seat, held.value().length);
    }
  }

  @Override
  void plan(Seats seats, long now) {
    if (tally.need() == Need.NOTHING) {
      conclude(seats, now);
    } else if (tally.need() == Need.VOTE
        && voteWant == Want.TO_SECOND
        && tally.proxyVoter() != ReadTally.NOBODY) {
      gatherBesideProxy(seats, now);
    } else if (tally.need() == Need.VOTE) {
      boolean lacksValue = withValue && seats.awaitedValues() == 0 && tally.answered() == 0;
      if (!lacksValue || !values.askEarly(seats, now)) {
        gather(seats, now);
      }
      if (tally.hasSealedVote() && seats.awaited() == 0 && catchingUp(seats) != 0) {
        retryStamps(seats, now); // The one voter may have been given a proxy since.
      }
    } else if (!tally.isSplit() || !awaitsThird(seats, now)) {
      resolve(seats, now);
    }
    seats.probeSilent(key, now);
  }

  @Override
  Request.Read voteRequest(long id, boolean hedge, long now) {
    return new Request.Read(id, key, voteWant, hedge, background, budgetMicros(now));
  }

  Request.Read valueRequest(long id, boolean hedge, int diskMicros, long now) {
    return new Request.Read(id, key, Want.VALUE, hedge, background, budgetMicros(now), diskMicros)
        .with(query);
  }

  @Override
  boolean hedge(Seats seats, Seat seat, int diskMicros, long now) {
    return diskMicros > 0
        ? values.ask(seats, seat, diskMicros, Count.HEDGES, now)
        : askToVote(seats, seat, Count.HEDGES, now);
  }

  void askAgainForValue(Seats seats, Seat seat, long now) {
    values.ask(seats, seat, Request.Read.ANY_WAIT, Count.RESENDS, now);
  }

  /** A replica that has declined to vote may still second, so it needs no rest. */
  private void seekSecond(Seats seats, long now) {
    voteWant = Want.TO_SECOND;
    for (Seat seat : seats.all) {
      if (seat.declined == Reply.Reason.CATCHING_UP) {
        seat.restUntilNanos = now;
      }
    }
  }

  private static int catchingUp(Seats seats) {
    return seats.where(seat -> seat.declined == Reply.Reason.CATCHING_UP);
  }

  /** Asks both others, since the partner may be back and then votes as usual. */
  private void gatherBesideProxy(Seats seats, long now) {
    Seat proxy = seats.all[tally.proxyVoter()];
    if ((tally.answered() & proxy.bit()) == 0 && proxy.isFree(now)) {
      values.ask(seats, proxy, Request.Read.ANY_WAIT, Count.VALUE_REFETCHES, now);
    }
    retryStamps(seats, now);
  }

  /** Ends a read that has its answer, unless an earlier write or the time stands in the way. */
  private void conclude(Seats seats, long now) {
    Held answer = tally.answer();
    boolean mayHaveExpired = ReadTally.mayHaveExpired(answer, time);
    if (tally.isALoneResult() && !answer.version().equals(loneResult)) {
      // Votes that are asked for from now on meet its second's claim, or the plain write.
      loneResult = answer.version();
      readAgain(OVERTAKEN, now);
    } else if (bar != null && !bar.isReachedBy(answer.version())) {
      if (onReply != null && onReply.replacesTheValue()) {
        fail(Failure.REFUSED, Change.HELD_UP); // Its caller can outrank that write with a delete.
      } else {
        readAgain(Change.HELD_UP, now); // The write is nearly always just about to be stored.
      }
    } else if (time.settled()
        && (mayHaveExpired || (onReply != null && onReply.rejectsTheTimes()))) {
      readAgain(EXPIRING, now);
    } else if (time.settled() || !(needsTime || answer.expires())) {
      end(seats, found(answer, time), now);
    } else if (!awaitsThird(seats, now)) {
      if (!needsTime && (!mayHaveExpired || (onReply != null && onReply.replacesTheValue()))) {
        end(seats, found(answer, time), now);
      } else if (hasWaitedForClocks(now)) {
        fail(Failure.REFUSED, Time.DISPUTED);
      } else {
        readAgain(Time.DISPUTED, now);
      }
    }
  }

  private void end(Seats seats, @Nullable Found found, long now) {
    if (votes().quorum() != 0) {
      seats.avoidOutvoted(now);
      seats.route.forgetProxy();
    } else {
      seats.route.rememberProxy(tally.proxyVoter(), tally.seconder());
    }
    succeed(found);
  }

  private void readAgain(String whyNot, long now) {
    barred = false;
    askAgainSoon(whyNot, now);
  }

  /** Past the limit, a read that lacks a vote asks for its value again once it has one. */
  private void hold(Seat seat, int bytes) {
    if (context.tryHoldValue(bytes)) {
      heldBytes += bytes;
    } else if (tally.need() == Need.VOTE) {
      tally.dropValue(seat.index);
      values.waitForVersions();
    } else {
      fail(Failure.REFUSED, "too many values wait in this client for replicas to agree");
    }
  }

  /** Asks the third replica about a disagreement, and says whether its reply is still timely. */
  private boolean awaitsThird(Seats seats, long now) {
    if (seats.all.length < 3 || votes().quorum() == Votes.ALL_THREE) {
      return false;
    }
    Seat third = seats.first(~votes().quorum());
    if (third.asks == 0 && (seats.responsive(now) & third.bit()) != 0) {
      // Its value is often the median's, which saves a round.
      if (!withValue
          || seats.awaitedValues() != 0
          || !values.askSpare(seats, third, Count.THIRD_REPLIES, now)) {
        askToVote(seats, third, Count.THIRD_REPLIES, now);
      } else if (tally.need() == Need.VALUE) {
        values.askNewer(seats, tally.sources(), now);
      }
    }
    return (seats.timely(now) & third.bit()) != 0;
  }

  /** Gets a value that is new enough, and a second replica that holds it. */
  private void resolve(Seats seats, long now) {
    if (tally.need() == Need.SETTLE) {
      if (withValue && tally.allowsOlder() && seats.awaitedValues() == 0) {
        values.askOlder(seats, tally.sources(), now);
      }
      if ((seats.awaitedValues() & seats.timely(now)) == 0) {
        writeBack(seats, now);
      }
      return;
    }
    if (seats.awaitedValues() == 0) {
      int free = seats.free(now);
      int best = (tally.settledSources() & free) != 0 ? tally.settledSources() : tally.sources();
      values.askOneOf(seats, ((best & free) != 0 ? best : ~votes().quorum()) & free, now);
    }
    if (Integer.bitCount(tally.sources()) == 1) {
      writeBack(seats, now);
    }
  }

  /** Has the quorum's other voters fetch a version from its holder, and the third if they can't. */
  private void writeBack(Seats seats, long now) {
    int quorum = votes().quorum();
    Version version = tally.unsettled();
    int holders = tally.reached(version);
    settle(seats, quorum & ~holders, version, seats.first(holders), now);
    if ((quorum & ~holders & seats.timely(now)) != 0) {
      return;
    }
    if ((votes().voted() & ~quorum) != 0) {
      // The third's stamp doesn't combine with the quorum's, which may be the one that is old.
      retryStamps(seats, now);
    } else {
      settle(seats, ~quorum, version, seats.first(holders), now);
    }
  }

  private void settle(Seats seats, int set, Version version, Seat holder, long now) {
    for (Seat seat : seats.all) {
      if ((set & seat.bit()) != 0 && seat.isFree(now)) {
        var settle = new Request.Settle(seat.peer.nextId(), key, version, holder.peer.nodeId());
        seats.send(seat, settle, Kind.UNTIMED, Count.WRITE_BACKS, now);
      }
    }
  }

  static @Nullable Found found(Held held, Time time) {
    return held.valueBytes() < 0
        ? null
        : Found.at(
            time.knownMillis(),
            held.value(),
            held.valueBytes(),
            held.expiresAtMillis(),
            held.type());
  }
}
