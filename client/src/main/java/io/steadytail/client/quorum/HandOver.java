package io.steadytail.client.quorum;

import io.steadytail.client.Count;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.tail.Call.Kind;
import io.steadytail.client.tail.Condition;
import io.steadytail.client.tail.ReplicaChoice;
import io.steadytail.client.tally.Votes;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Seen;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.map.Slots;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import org.jspecify.annotations.Nullable;

/**
 * Gets one replica to propose a conditional request (C3). Sending it to several is safe, since its
 * number is applied once (C6). It is only slow, because rival proposers outbid each other. So all
 * coordinators try a key's replicas in one order, and are slow to leave one that is alive.
 */
final class HandOver extends Operation<Seen> {
  private static final int BULKY_BYTES = 64 << 10;

  private final Request.Change request;
  private final int bytes;
  private final int readBytes;
  private final Votes<Reply.Stored> none = new Votes<>();

  private @Nullable Seat proposer;
  private int sends;
  private long sentNanos;
  private long probedNanos;

  HandOver(
      Context context,
      Request.Change request,
      byte @Nullable [] valueRead,
      boolean background,
      long deadlineNanos,
      Outcome<Seen> outcome) {
    super(context, Slots.of(request.key()), background, deadlineNanos, outcome);
    this.request = request;
    bytes = (int) Commands.bytes(request.commands());
    readBytes = valueRead == null ? 0 : valueRead.length;
  }

  @Override
  void record(Seats seats, Seat seat, Reply reply, long now) {
    if (reply instanceof Reply.Changed changed) {
      succeed(changed.seen());
    }
  }

  @Override
  void plan(Seats seats, long now) {
    if (proposer != null && proposer.call != null && now - sentNanos < patienceNanos()) {
      probe(proposer, now);
    } else {
      Seat next = next(seats, now);
      if (next != null && askToVote(seats, next, sends == 0 ? Count.FIRST_REQUESTS : cause, now)) {
        proposer = next;
        sentNanos = now;
        probedNanos = now;
        sends++;
      }
    }
    seats.probeSilent(request.key(), now);
  }

  /** A few rounds, and longer each time, in case it is the disks that are slow. */
  private long patienceNanos() {
    return context.patience.lostNanos() << Math.min(sends - 1, 3);
  }

  /** A round's silence says nothing of the proposer. Silence to this makes it count as dead. */
  private void probe(Seat seat, long now) {
    if (now - probedNanos >= context.patience.deadNanos()) {
      probedNanos = now;
      seat.peer.probe(request.key(), now);
    }
  }

  /** The first that is fit, from the one after the last proposer, or else any that is free. */
  private @Nullable Seat next(Seats seats, long now) {
    int size = seats.all.length;
    Seat fallback = null;
    for (int step = 0; step < size; step++) {
      int first = proposer == null ? Placement.firstToRead(slot, size) : proposer.index + 1;
      Seat seat = seats.all[(first + step) % size];
      if (seat.isFree(now) && isFit(seats, seat, now)) {
        return seat;
      }
      fallback = fallback == null && seat.isFree(now) ? seat : fallback;
    }
    return fallback;
  }

  /** A read would pass over a replica that is a millisecond late. */
  private boolean isFit(Seats seats, Seat seat, long now) {
    Condition condition = seat.peer.condition;
    return condition.isSilent(now)
        ? condition.silentNanos(now) < context.patience.deadNanos() / 2
        : ReplicaChoice.isResponsive(seats.route, seat.index, now);
  }

  @Override
  Request voteRequest(long id, boolean hedge, long now) {
    return new Request.Change(
        id,
        request.key(),
        request.coordinator(),
        request.number(),
        request.mark(),
        request.era(),
        request.commands(),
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

  @Override
  void forgetVotes() {
    proposer = null;
  }

  @Override
  boolean hedge(Seats seats, Seat seat, int diskMicros, long now) {
    return false;
  }

  @Override
  int bytes() {
    return bytes + readBytes;
  }

  @Override
  boolean isBulky() {
    return bytes >= BULKY_BYTES;
  }

  @Override
  boolean mayHaveApplied() {
    return sends > 0;
  }

  /** Its read was admitted a moment ago. */
  @Override
  boolean wouldQueueTooLong(Seats seats, long leftNanos, long now) {
    return false;
  }
}
