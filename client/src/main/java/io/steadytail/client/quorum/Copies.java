package io.steadytail.client.quorum;

import io.steadytail.client.tail.Call;
import io.steadytail.client.tail.Peer;
import java.util.HashMap;
import java.util.Map;

/**
 * The replicas that one write's large value has been sent to.
 *
 * <p>A move changes a partition's epoch three times and its fence once, and each change voids the
 * acknowledgements so far. Sending megabytes again each time would outlast the deadline.
 */
final class Copies {
  private final Map<Peer, Call> calls = new HashMap<>();

  void sent(Seat seat) {
    if (seat.call != null) {
      calls.put(seat.peer, seat.call);
    }
  }

  /** Waits for a copy that an earlier route sent to this seat, if it is still on its way. */
  boolean tryResume(Seat seat) {
    Call call = calls.get(seat.peer);
    if (call == null || !call.tryResume(seat)) {
      return false;
    }
    seat.asked(call, call.kind());
    return true;
  }

  /** Whether its copy has been answered. Most declines of a write leave it stored too. */
  boolean mayHold(Seat seat) {
    Call call = calls.get(seat.peer);
    return call != null && !call.isOpen();
  }

  void lacks(Seat seat) {
    calls.remove(seat.peer);
  }
}
