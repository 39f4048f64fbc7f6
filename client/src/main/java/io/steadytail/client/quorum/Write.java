package io.steadytail.client.quorum;

import io.steadytail.client.Count;
import io.steadytail.client.Expiry;
import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.tail.Call;
import io.steadytail.client.tail.Call.Kind;
import io.steadytail.client.tail.Peer;
import io.steadytail.client.tail.Route;
import io.steadytail.client.tally.Basis;
import io.steadytail.client.tally.Permit;
import io.steadytail.client.tally.Votes;
import io.steadytail.core.Invariant;
import io.steadytail.core.Item;
import io.steadytail.core.ValueType;
import io.steadytail.core.Version;
import io.steadytail.protocol.map.Slots;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Reply.Held;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.protocol.quorum.Request.Want;
import io.steadytail.protocol.quorum.Stamped;
import io.steadytail.protocol.quorum.Time;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A put or a delete (R1): have two voters reserve a version above all that they know of the key,
 * and then store it on two.
 *
 * <p>The item and its era are fixed once it is sent. Choosing again could make one value take
 * effect twice.
 *
 * <p>A write that failed may sit on the third replica, or still be in the network. Every later one
 * learns of its reservation, and outranks it. For that, a delete always stores a tombstone.
 */
public final class Write extends Operation<Boolean> {
  private static final int BULKY_BYTES = 64 << 10;

  private static final int USUAL_STEPS = 2;

  private enum Phase {
    /** Two voters each reserve the key's next version. The write takes the higher. */
    PROPOSING,
    /** Only if they differed, or a fence has moved since: two must reserve that very version. */
    RESERVING,
    STORING
  }

  /** One that it asked under, and gave up since a clone of the process may have it too. */
  private record FormerWriter(long writer, long drawnNanos, @Nullable FormerWriter earlier) {}

  private final byte[] key;
  private final byte @Nullable [] value;
  private final ValueType type;
  private final Expiry expiry;
  private final boolean prompt;
  private final Votes<Held> versions = new Votes<>();
  private final Permit permit = new Permit();
  private final Votes<Stamped> acknowledgements = new Votes<>();

  /** Only for a large value, once its version is reserved. */
  private @Nullable Copies copies;

  /** The voters that it last asked for anything, which may hold a reservation. */
  private @Nullable Seats asked;

  /** Whether it asked others before it started over. */
  private boolean askedOthers;

  /** It takes the higher of two, so any further one may be above its version. */
  private int proposalsAsked;

  /** By voter, of the route on which it first asked. */
  private final @Nullable Call[] lastProposals = new Call[3];

  private @Nullable Route proposedOn;

  private long writer;

  /** The coordinator's, when the writer was drawn. */
  private long salt;

  private long drawnNanos;
  private @Nullable FormerWriter formerWriters;
  private boolean hasHeard;
  private @Nullable Item item;
  private int era;
  private boolean existed;
  private boolean sent;

  private Write(
      Context context,
      byte[] key,
      byte @Nullable [] value,
      ValueType type,
      Expiry expiry,
      boolean background,
      long deadlineNanos,
      Outcome<Boolean> outcome) {
    super(context, Slots.of(key), background, deadlineNanos, outcome);
    drawWriter();
    this.key = key;
    this.value = value;
    this.type = type;
    this.expiry = expiry;
    prompt = outcome.holdsUpReads();
  }

  /** A null value deletes. */
  public static void start(
      Context context,
      byte[] key,
      byte @Nullable [] value,
      ValueType type,
      Expiry expiry,
      boolean background,
      long deadlineNanos,
      Outcome<Boolean> outcome) {
    context.counters.add(Count.WRITES);
    new Write(context, key, value, type, expiry, background, deadlineNanos, outcome)
        .start(context.loop.nowNanos());
  }

  @Override
  int bytes() {
    return value == null ? 0 : value.length;
  }

  @Override
  boolean isBulky() {
    return copies != null;
  }

  @Override
  int weight() {
    return USUAL_STEPS;
  }

  @Override
  boolean mayHaveApplied() {
    return sent;
  }

  @Override
  Votes<?> votes() {
    return switch (phase()) {
      case PROPOSING -> versions;
      case RESERVING -> permit.votes();
      case STORING -> acknowledgements;
    };
  }

  @Override
  void forgetVotes() {
    versions.clear();
    permit.clear();
    acknowledgements.clear();
  }

  @Override
  void record(Seats seats, Seat seat, Reply reply, long now) {
    hasHeard = true;
    releaseFormerWriters(seats, seat.peer);
    if (item == null && reply instanceof Held held) {
      weighProposal(seats, seat, held, now);
    } else if (item != null && reply instanceof Reply.Reserved reserved) {
      countReservation(seat.index, reserved, now);
    } else if (item != null && reply instanceof Reply.Stored stored) {
      acknowledge(seats, seat, stored, now);
    } else if (item != null && copies != null && reply instanceof Held held) {
      if (standsForAStore(held, item.version())) {
        acknowledge(seats, seat, held, now);
      } else {
        copies.lacks(seat);
      }
    }
  }

  @Override
  void plan(Seats seats, long now) {
    if (phase() == Phase.PROPOSING) {
      planProposals(seats, now);
    } else if (Integer.bitCount(votes().voted()) >= 2 || permit.isDisputed()) {
      retryStamps(seats, now);
    } else {
      for (Seat seat : seats.all) {
        if (votes().of(seat.index) == null && seat.isFree(now)) {
          boolean isFirst = seat.asks == 0 && phase() == Phase.STORING;
          askToVote(seats, seat, isFirst ? Count.FIRST_REQUESTS : cause, now);
        }
      }
    }
    seats.probeSilent(key, now);
  }

  @Override
  Request voteRequest(long id, boolean hedge, long now) {
    if (!hasHeard && salt != context.routes.salt()) {
      if (proposalsAsked > 1) { // This request is counted already.
        formerWriters = new FormerWriter(writer, drawnNanos, formerWriters);
      }
      drawWriter();
    }
    Want want = value == null ? Want.TO_DELETE : Want.TO_WRITE;
    return item == null
        ? new Request.Read(
            id, key, want, false, background, budgetMicros(now), Request.Read.ANY_WAIT, writer)
        : new Request.Reserve(id, key, item.version(), budgetMicros(now));
  }

  @Override
  Kind voteKind() {
    return phase() == Phase.PROPOSING ? Kind.VERSION : Kind.UNTIMED;
  }

  @Override
  boolean mayHedge(Call call) {
    return phase() == Phase.PROPOSING && super.mayHedge(call);
  }

  @Override
  boolean askToVote(Seats seats, Seat seat, Count why, long now) {
    if (copies != null && copies.tryResume(seat)) {
      return true;
    }
    boolean unreserved = seat.declined == Reason.UNRESERVED;
    if (copies != null && copies.mayHold(seat) && seat.declined != Reason.ABSTAINS && !unreserved) {
      long id = seat.peer.nextId();
      var version = new Request.Read(id, key, Want.VERSION, false, background, budgetMicros(now));
      return seats.send(seat, version, Kind.VERSION, why, now);
    }
    // A silent voter may have moved to the disputed fence, and asking costs less than the value.
    boolean doubted = permit.isDisputed() && seat.unanswered > 0;
    if (item != null && permit.allows(seat.index) && !unreserved && !doubted) {
      return store(seats, seat, item, why, now);
    }
    askedOthers |= asked != null && asked != seats;
    asked = seats;
    if (item != null) {
      return super.askToVote(seats, seat, why, now);
    }
    proposedOn = proposalsAsked++ == 0 ? seats.route : proposedOn;
    boolean taken = super.askToVote(seats, seat, why, now);
    if (taken) {
      lastProposals[seat.index] = seat.last;
    }
    return taken;
  }

  @Override
  boolean hedge(Seats seats, Seat seat, int diskMicros, long now) {
    return askToVote(seats, seat, Count.WRITE_HEDGES, now);
  }

  /**
   * A shard that has long been catching up will hardly be done in a moment. But nobody knows when
   * it will, so the write is not refused: it asks again halfway to its last chance, and not after.
   */
  @Override
  long restNanos(Seat seat, long backoffNanos, long now) {
    if (sent || seat.declined != Reason.CATCHING_UP) {
      return backoffNanos;
    }
    long spareNanos = spareNanos(now);
    return spareNanos < backoffNanos
        ? leftNanos(now)
        : Math.max(
            backoffNanos, Math.min(seat.peer.condition.catchingUpNanos(now), spareNanos) / 2);
  }

  @Override
  void onFailure() {
    if (asked != null && !sent && mayHaveReserved(asked)) {
      releaseAt(asked);
    } else if (asked != null && sent && item != null) {
      giveUpEarly(asked, item.version());
    }
  }

  /** The replicas would otherwise await the value for as long as this write had left. */
  private void giveUpEarly(Seats seats, Version version) {
    long now = context.loop.nowNanos();
    int lastMicros = Request.Reserve.LAST_BUDGET_MICROS;
    if (budgetMicros(now) > lastMicros) {
      for (Seat seat : seats.all) {
        var reserve = new Request.Reserve(seat.peer.nextId(), key, version, lastMicros);
        seat.peer.send(reserve, Kind.UNTIMED, null, now);
      }
    }
  }

  /** It goes on as a new writer, so that no late request of the old one lowers its reservation. */
  @Override
  boolean tryBeginAnew() {
    if (asked == null || sent) {
      return false;
    }
    releaseAt(asked);
    drawWriter();
    proposalsAsked = 0;
    item = null;
    copies = null;
    startOver();
    return true;
  }

  private void drawWriter() {
    salt = context.routes.salt();
    writer = context.newWriter();
    drawnNanos = context.loop.nowNanos();
  }

  /** A clone must connect again. So a reply on a link that is older than a writer rules one out. */
  private void releaseFormerWriters(Seats seats, Peer answering) {
    while (formerWriters != null && answering.hasBeenUpSince(formerWriters.drawnNanos())) {
      releaseAt(seats, formerWriters.writer(), seat -> true);
      formerWriters = formerWriters.earlier();
    }
  }

  private boolean mayHaveReserved(Seats seats) {
    return item != null
        || askedOthers
        || seats.where(seat -> seat.asks > (seat.declined == null ? 0 : 1)) != 0;
  }

  /**
   * A reservation that is left holds up the key's conditional writes until it lapses, which it
   * can't if a seal has stranded it. All three hear, since a seal also copies it.
   */
  private void releaseAt(Seats seats) {
    releaseAt(seats, writer, seat -> true);
  }

  private void releaseAt(Seats seats, long ofWriter, Predicate<Seat> isTold) {
    var release = new Request.Release(key, ofWriter);
    for (Seat seat : seats.all) {
      if (isTold.test(seat)) {
        seat.peer.release(release);
      }
    }
  }

  /** At once, since this coordinator may not last. Near capacity, each message counts. */
  private void releaseFurtherProposals(Seats seats, Version own) {
    releaseAt(seats, writer, seat -> !hasEndedItsProposals(seat, own));
  }

  /** A store ends only those that were made before it was durable, as their replies show. */
  private boolean hasEndedItsProposals(Seat seat, Version own) {
    Call last = lastProposals[seat.index];
    Version shown = last == null ? Version.ABSENT : last.versionShown();
    return acknowledgements.of(seat.index) != null
        && seat.route() == proposedOn
        && shown != null
        && !shown.isAtLeast(own);
  }

  private Phase phase() {
    return item == null ? Phase.PROPOSING : permit.isGranted() ? Phase.STORING : Phase.RESERVING;
  }

  private void planProposals(Seats seats, long now) {
    if (versions.quorum() != 0) {
      awaitTheTime(seats, now);
    } else {
      gather(seats, now);
    }
  }

  private void weighProposal(Seats seats, Seat seat, Held held, long now) {
    versions.put(seat.index, held);
    if (versions.quorum() == 0) {
      return;
    }
    seats.avoidOutvoted(now);
    Basis basis = Basis.of(versions, elapsedNanos(now));
    if (!lacksTheTime(basis)) {
      chooseVersion(seats, basis, now);
    }
  }

  /** Asks the third voter at once, and then all of them again. */
  private void awaitTheTime(Seats seats, long now) {
    boolean settled = Basis.of(versions, elapsedNanos(now)).time().settled();
    if (settled ? !hasTimeToAskAgain(now) : hasWaitedForClocks(now)) {
      fail(Failure.REFUSED, settled ? EXPIRING : Time.DISPUTED);
    } else {
      retryStamps(seats, now);
    }
  }

  private boolean store(Seats seats, Seat seat, Item stored, Count why, long now) {
    var write = new Request.Write(seat.peer.nextId(), stored, era, permit.fence(), prompt);
    boolean taken = seats.send(seat, write, Kind.UNTIMED, why, now);
    sent |= taken;
    if (taken && copies != null) {
      copies.sent(seat);
    }
    return taken;
  }

  /**
   * A vote shows only what is durable (R2). But once a store would be too old, a higher version may
   * come from a conditional write that never saw this one (C9).
   */
  private boolean standsForAStore(Held held, Version own) {
    return held.version().equals(own)
        || (held.version().isAtLeast(own) && held.stamp().admits(era));
  }

  private void acknowledge(Seats seats, Seat seat, Stamped vote, long now) {
    acknowledgements.put(seat.index, vote);
    if (acknowledgements.quorum() != 0) {
      if (proposalsAsked > 2 && item != null) {
        releaseFurtherProposals(seats, item.version());
      }
      succeed(existed);
    } else {
      countReservation(seat.index, vote, now);
    }
  }

  /** A write that begins after this finds the version, so the caller is asked for only now. */
  private void countReservation(int voter, Stamped vote, long now) {
    if (permit.add(voter, vote) && mayGoOn(now)) {
      long fence = permit.votes().one().stamp().fence();
      if (!sent) {
        // The third needs the value, and no reservation. A large one takes other links.
        copies = bytes() >= BULKY_BYTES ? new Copies() : null;
        startOver();
      }
      permit.grant(fence);
    }
  }

  /** Fails it if not. */
  private boolean mayGoOn(long now) {
    if (!isAwaited()) {
      fail(Failure.REFUSED, Outcome.GONE);
    }
    return !isDone() && (sent || hasTimeFor(1, now));
  }

  /** A life starts at the time, and a delete answers whether the key existed (R7). */
  private boolean lacksTheTime(Basis basis) {
    return value == null
        ? basis.expiring()
        : expiry instanceof Expiry.After && !basis.time().settled();
  }

  private void chooseVersion(Seats seats, Basis basis, long now) {
    Invariant.check(item == null && !sent, "a write has one version");
    if (basis.counter() < 0) {
      fail(Failure.REFUSED, "the key's version can't be raised");
      return;
    }
    Version version = new Version(basis.counter(), writer, 0);
    item = new Item(key, version, expiresAtMillis(basis.time().millis()), value, type);
    era = basis.era();
    existed = basis.existed();
    if (leftNanos(now) < seats.route.nanosFor(1, now) && !seats.route.requests.haveQueue(now)) {
      // One more step tells a pause that is over from a queue, while the write can still be
      // refused.
      startOver();
    }
    for (int voter = 0; voter < 3 && !permit.isGranted(); voter++) {
      Held proposal = versions.of(voter);
      if (proposal != null && proposal.reserved().equals(version)) {
        countReservation(voter, proposal, now);
      }
    }
    if (!isDone() && !permit.isGranted() && mayGoOn(now)) {
      cause = Count.RESERVATIONS;
    }
  }

  /** Never zero, which would mean "never". */
  private long expiresAtMillis(long nowMillis) {
    return switch (expiry) {
      case Expiry.Never never -> Item.NEVER;
      case Expiry.At(long unixMillis) -> Math.max(1, unixMillis);
      case Expiry.After(long millis) ->
          Math.max(1, nowMillis + Math.min(millis, Long.MAX_VALUE - Math.max(0, nowMillis)));
    };
  }
}
