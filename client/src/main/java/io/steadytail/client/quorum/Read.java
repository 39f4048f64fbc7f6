package io.steadytail.client.quorum;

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
  /** How long a replica that said "busy" is presumed to be overloaded when another one is. */
  private static final long OVERLOADED_NANOS = 1_000_000_000;

  /** A value is not late while it would still be arriving at 50 MB/s. */
  private static final long TRANSFER_NANOS_PER_BYTE = 20;

  private final byte[] key;
  private final boolean withValue;
  private final int callers;

  private int valueAsks;
  private int valueBytes;

  private boolean compared;

  private Read(
      Context context,
      byte[] key,
      boolean withValue,
      int callers,
      boolean background,
      long deadlineNanos,
      Outcome<@Nullable Found> outcome) {
    super(context, Slots.of(key), background, deadlineNanos, outcome);
    this.key = key;
    this.withValue = withValue;
    this.callers = callers;
  }

  /** {@code callers} is how many share the read. */
  public static void start(
      Context context,
      byte[] key,
      boolean withValue,
      int callers,
      boolean background,
      long deadlineNanos,
      Outcome<@Nullable Found> outcome) {
    long now = context.loop.nowNanos();
    context.counters.add(Count.READS);
    context.hedges.earn(now);
    new Read(context, key, withValue, callers, background, deadlineNanos, outcome).start(now);
  }

  @Override
  void record(Seats seats, Seat seat, Reply reply, long now) {
    if (!(reply instanceof Held held)) {
      return;
    }
    valueBytes = Math.max(valueBytes, held.valueBytes());
    seat.vote(held, !withValue || held.valueBytes() < 0 || held.value() != null);
    int quorum = Votes.quorum(seats);
    if (quorum == 0) {
      return;
    }
    if (!compared) {
      compared = true;
      boolean disagreed = !Votes.agree(seats, quorum);
      context.flux.record(slot, disagreed);
      context.slightFlux.record(slot, disagreed);
      if (disagreed) {
        context.counters.add(Count.DISAGREEMENTS);
      }
    }
    Seat holder = Votes.candidate(seats, quorum, Votes.oldestAllowed(seats, quorum));
    if (holder != null
        && holder.answer instanceof Held chosen
        && Votes.newestAllowed(seats, quorum).isAtLeast(chosen.version())) {
      seats.avoidOutvoted(quorum, now);
      succeed(found(chosen));
    }
  }

  @Override
  void plan(Seats seats, long now) {
    seats.probeSilent(key, now);
    int quorum = Votes.quorum(seats);
    if (quorum == 0) {
      seekQuorum(seats, now);
    } else if (!awaitsThird(seats, quorum, now)) {
      resolve(seats, quorum, now);
    }
  }

  @Override
  void hedge(Seats seats, long now) {
    for (Seat seat : seats.all) {
      context.hedges.consider(this, seats, seat, now);
    }
  }

  @Override
  boolean isTransferring(Call call, long now) {
    return call.kind().isForValue()
        && now - call.sentNanos() < TRANSFER_NANOS_PER_BYTE * valueBytes;
  }

  @Override
  boolean askToVote(Seat seat, Count why, long now) {
    return ask(seat, false, why, now);
  }

  boolean ask(Seat seat, boolean value, Count why, long now) {
    return ask(seat, value ? Kind.VALUE : Kind.VERSION, why, now);
  }

  private boolean ask(Seat seat, Kind kind, Count why, long now) {
    boolean sent = sendRead(seat, kind, why, now);
    if (sent && kind.isForValue()) {
      valueAsks++;
      context.counters.add(Count.VALUE_REQUESTS);
    }
    return sent;
  }

  private boolean sendRead(Seat seat, Kind kind, Count why, long now) {
    Want want = kind.isForValue() ? Want.VALUE : Want.VERSION;
    int budget = kind == Kind.CACHED_VALUE ? 0 : budgetMicros(now);
    var read =
        new Request.Read(seat.peer.nextId(), key, want, why == Count.HEDGES, background, budget);
    return send(seat, read, kind, why, now);
  }

  private void seekQuorum(Seats seats, long now) {

    // A value read before the versions are known may be wasted. When disks are short, don't risk
    // it.
    boolean inFlux = context.flux.isInFlux(slot);
    boolean versionsFirst = inFlux && context.patience.disksAreShort(now);
    if (withValue
        && !versionsFirst
        && seats.awaitedValues() == 0
        && seats.where(seat -> seat.answer != null) == 0) {
      boolean first = valueAsks == 0;
      int free = seats.free(now);
      if (first && !inFlux && asksOwnCache(seats, free, now)) {
        return;
      }
      askForValue(seats, free, valueCause(), now);
      if (first && !background && wantsAllValues(seats, inFlux, now)) {
        askOthersForValue(seats, now);
      }
    }
    gather(seats, now);
  }

  /**
   * A node's own replica answers at once, so the others are asked only after it. On a hit no value
   * crosses the network. A miss is still a vote, and does not count as a request for the value.
   */
  private boolean asksOwnCache(Seats seats, int free, long now) {
    Seat own = background ? null : seats.ownStandby(free, now);
    return own != null && own.asks == 0 && sendRead(own, Kind.CACHED_VALUE, cause, now);
  }

  /**
   * One of three values is always the median's, so a key in flux can be read in a single round.
   * That is done for three callers, so that it takes no more than one value for each. Where packets
   * are short, extra values ride in those that leave anyway, and a second round is what costs.
   */
  private boolean wantsAllValues(Seats seats, boolean inFlux, long now) {
    return (inFlux && callers >= seats.all.length)
        || (context.slightFlux.isInFlux(slot)
            && context.network.isShortOfPackets()
            && !context.patience.disksAreShort(now));
  }

  private void askOthersForValue(Seats seats, long now) {
    int others = seats.responsive(now);
    for (Seat seat : seats.all) {
      if ((others & seat.bit()) != 0) {
        ask(seat, true, Integer.bitCount(seats.awaited()) < 2 ? cause : Count.THIRD_REPLIES, now);
      }
    }
  }

  /** Asks the third replica about a disagreement, and says whether its reply is still timely. */
  private boolean awaitsThird(Seats seats, int quorum, long now) {
    if (seats.all.length < 3 || quorum == Votes.ALL_THREE || Votes.agree(seats, quorum)) {
      return false;
    }
    Seat third = seats.first(~quorum);
    if (third.asks == 0 && (seats.responsive(now) & third.bit()) != 0) {
      // Its value is often the median's, which saves a round.
      boolean value =
          withValue && seats.awaitedValues() == 0 && !context.patience.disksAreShort(now);
      ask(third, value, Count.THIRD_REPLIES, now);
    }
    return (seats.timely(now) & third.bit()) != 0;
  }

  /** Gets a value that is new enough, and a second replica that holds it. */
  private void resolve(Seats seats, int quorum, long now) {
    Version oldestAllowed = Votes.oldestAllowed(seats, quorum);
    Seat holder = Votes.candidate(seats, quorum, oldestAllowed);
    int sources =
        quorum & seats.where(seat -> seat != holder && seat.highest.isAtLeast(oldestAllowed));
    if (holder != null && holder.answer instanceof Held candidate) {
      // An older value that is allowed needs no sync, unlike a write-back.
      if (withValue
          && !oldestAllowed.isAtLeast(candidate.version())
          && valueAsks < 3
          && seats.awaitedValues() == 0
          && !context.patience.disksAreShort(now)) {
        askForValue(seats, sources & seats.responsive(now), Count.VALUE_REFETCHES, now);
      }
      if ((seats.awaitedValues() & seats.timely(now)) == 0) {
        new WriteBack(this, key, candidate.version(), holder).ask(seats, quorum, now);
      }
      return;
    }
    if (seats.awaitedValues() == 0) {
      int free = seats.free(now);
      askForValue(seats, free & ((sources & free) != 0 ? sources : ~quorum), valueCause(), now);
    }
    if (Integer.bitCount(sources) == 1) {
      new WriteBack(this, key, oldestAllowed, seats.first(sources)).ask(seats, quorum, now);
    }
  }

  private Count valueCause() {
    return cause == Count.FIRST_REQUESTS && valueAsks > 0 ? Count.VALUE_REFETCHES : cause;
  }

  /** Passing a read from one overloaded replica to another adds load, so that is budgeted. */
  private void askForValue(Seats seats, int eligible, Count why, long now) {
    Seat seat = seats.pick(eligible, Kind.VALUE, now);
    if (seat == null) {
      return;
    }
    if (asksWarmReplica(seats, eligible, seat, why, now)) {
      return;
    }
    boolean overloaded =
        why == Count.REDIRECTS
            && seats.busy() != 0
            && seat.peer.wasBusyWithin(OVERLOADED_NANOS, now);
    if ((!overloaded || mayAskBusyReplica(now)) && !ask(seat, true, why, now)) {
      askForValue(seats, eligible & ~seat.bit(), why, now);
    }
  }

  /**
   * A replica with a slow disk still serves what it has cached, and only the rest goes to the
   * {@code fallback}. If that one's disk is short as well, a miss has nowhere better to go.
   */
  private boolean asksWarmReplica(Seats seats, int eligible, Seat fallback, Count why, long now) {
    Seat warm = valueAsks == 0 && !background ? seats.warmButSlow(now) : null;
    return warm != null
        && warm != fallback
        && (eligible & warm.bit()) != 0
        && ask(warm, fallback.peer.isShortOfDisk(now) ? Kind.VALUE : Kind.CACHED_VALUE, why, now);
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
