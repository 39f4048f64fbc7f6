package io.steadytail.client.quorum;

import io.steadytail.client.tail.Call;
import io.steadytail.client.tail.Call.Kind;
import io.steadytail.client.tail.Peer;
import io.steadytail.client.tail.Route;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Reply.Reason;
import org.jspecify.annotations.Nullable;

/** What one step of one operation has asked of one voter. Its votes are in the tally. */
final class Seat implements Call.Caller {
  private final Seats seats;
  final int index;
  final Peer peer;

  /** The call that is waited for. One that was given up on may still be answered. */
  @Nullable Call call;

  boolean forValue;
  boolean hedged;
  boolean deniedHedge;
  int asks;

  /** Requests since its last reply. Only silence makes the wait for the next one longer. */
  int unanswered;

  /** Its latest call, awaited or not. */
  @Nullable Call last;

  /** Its slowest answer so far, and what that was to. */
  long longestNanos;

  Kind longestKind = Kind.VERSION;

  long restUntilNanos;
  @Nullable Reason declined;

  Seat(Seats seats, int index, Peer peer, long now) {
    this.seats = seats;
    this.index = index;
    this.peer = peer;
    restUntilNanos = now;
  }

  Route route() {
    return seats.route;
  }

  @Nullable Clearance clearance() {
    return seats.clearance();
  }

  int bit() {
    return 1 << index;
  }

  boolean isFree(long now) {
    return call == null
        && now - restUntilNanos >= 0
        && peer.isUp()
        && (unanswered == 0 || last == null || peer.condition.mayHaveLost(last.sentNanos(), now));
  }

  /** Whether a request of this step may wait at the replica, now or later. */
  boolean mayHoldRequest(long now) {
    return peer.isUp() && (asks == 0 || unanswered > 0 || peer.condition.isDead(now));
  }

  /** Whether asking again can't help within a deadline. */
  boolean isHopeless() {
    return declined == Reason.DISK_FULL
        || declined == Reason.INDEX_FULL
        || declined == Reason.OLD_ERA
        || declined == Reason.TOO_OLD
        || declined == Reason.NOT_UPGRADED
        || declined == Reason.READ_ONLY
        || declined == Reason.BAD_VERSION;
  }

  /** A second call beside the awaited one is only listened for. */
  void asked(Call made, Kind kind) {
    asks++;
    unanswered++;
    last = made;
    if (call == null) {
      call = made;
      forValue = kind == Kind.VALUE;
      hedged = false;
    }
  }

  @Override
  public void answered(Call answered, Reply reply, long now) {
    if (answered == call) {
      call = null;
    }
    unanswered = call == null ? 0 : 1;
    if (answered.tookNanos() >= longestNanos) {
      longestNanos = answered.tookNanos();
      longestKind = answered.kind();
    }
    seats.operation.answered(seats, this, reply, now);
  }

  @Override
  public boolean pending(Call pending, Reply.Pending note, long now) {
    return seats.operation instanceof HandOver handOver
        && handOver.isCurrent(seats)
        && handOver.onPending(this, pending, note, now);
  }

  @Override
  public void dropped(Call dropped, long now) {
    if (dropped == call) {
      call = null;
      seats.operation.dropped(seats, now);
    }
  }
}
