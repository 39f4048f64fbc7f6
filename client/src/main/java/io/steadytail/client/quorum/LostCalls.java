package io.steadytail.client.quorum;

import io.steadytail.client.Count;
import io.steadytail.client.tail.Budget;
import io.steadytail.client.tail.Call;
import io.steadytail.client.tail.Call.Kind;
import io.steadytail.client.tail.Patience;

/** Frees the seats whose replies won't come. Only a loss, which is a guess, is budgeted. */
final class LostCalls {
  /** A large value gets the time that it takes at 2 MB/s before it is sent again. */
  private static final long NANOS_PER_BYTE = 500;

  private final Patience patience;
  private final Budget retries;

  LostCalls(Patience patience, Budget retries) {
    this.patience = patience;
    this.retries = retries;
  }

  void consider(Operation<?> operation, Seats seats, Seat seat, long now) {
    Call call = seat.call;
    if (call == null || (call.isOpen() && !patience.isLate(call, now))) {
      return;
    }
    if (call.isOpen() && operation.isTransferring(call, now) && !seat.peer.isDead(now)) {
      return;
    }
    long waited = now - call.sentNanos();
    long lostNanos =
        (patience.lostNanos() + NANOS_PER_BYTE * operation.bytes())
            << (Math.min(seat.unanswered - 1, 3) + (operation.background ? 2 : 0));
    seat.peer.noteLate(call, now);
    if (!call.isOpen() || (waited >= patience.deadNanos() && seat.peer.isDead(now))) {
      operation.cause = Count.REPLACEMENTS;
      seat.call = null;
      seat.restUntilNanos = call.isOpen() ? call.sentNanos() + lostNanos : now;
    } else if (waited >= lostNanos
        && !isQueued(operation, seats, call, now)
        && (call.kind() == Kind.VERSION || retries.trySpend(now))) {
      operation.cause = Count.RESENDS;
      seat.call = null;
    }
  }

  /** Where disks are short, a second request would only join a queue and read the value twice. */
  private static boolean isQueued(Operation<?> operation, Seats seats, Call call, long now) {
    return call.kind() == Kind.VALUE
        && seats.route.disksAreShort(now)
        && !operation.isHalfwayToDeadline(now);
  }
}
