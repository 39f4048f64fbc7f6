package io.steadytail.client.quorum;

import io.steadytail.client.Count;
import io.steadytail.client.tail.Call.Kind;
import io.steadytail.core.Version;
import io.steadytail.protocol.quorum.Request;

/** Has a second replica fetch a version from its holder, so that a read may return it (R3). */
record WriteBack(Read read, byte[] key, Version version, Seat holder) {

  /** Asks the quorum's other seats to catch up with the holder, and the third if they can't. */
  void ask(Seats seats, int quorum, long now) {
    int behind = quorum & seats.where(seat -> !seat.highest.isAtLeast(version));
    settle(seats, behind, now);
    if ((behind & seats.timely(now)) != 0) {
      return;
    }
    if ((seats.voted() & ~quorum) != 0) {
      // The third's stamp doesn't combine with the quorum's, which may be the one that is old.
      read.retryStamps(seats, now);
    } else {
      settle(seats, ~quorum, now);
    }
  }

  private void settle(Seats seats, int set, long now) {
    for (Seat seat : seats.all) {
      if ((set & seat.bit()) != 0 && seat.isFree(now)) {
        var settle = new Request.Settle(seat.peer.nextId(), key, version, holder.peer.nodeId());
        read.send(seat, settle, Kind.UNTIMED, Count.WRITE_BACKS, now);
      }
    }
  }
}
