package io.steadytail.replica.peer;

/**
 * The time that this node's clock and one peer's prove to have come (R7).
 *
 * <p>The own clock is read before a ping and after its answer, and the peer's in between. Only one
 * clock is wrong at a time, so the least of the three readings has been reached. No reading is
 * counted on from: the monotonic clock that would do so may leap.
 */
final class ProvenTime {
  private final WatchedClock own;
  private long millis = Long.MIN_VALUE;
  private boolean asking;
  private long askedNanos;
  private long askedMillis;

  ProvenTime(WatchedClock own) {
    this.own = own;
  }

  long millis() {
    return millis;
  }

  boolean awaitsAnswer() {
    return asking;
  }

  /** With several pings on their way, the first one's reading holds for them all. */
  void asked(long ownMillis, long nowNanos) {
    own.record(ownMillis, nowNanos, nowNanos);
    if (!asking) {
      asking = true;
      askedNanos = nowNanos;
      askedMillis = ownMillis;
    }
  }

  void answered(long pingNanos, long peerMillis, long ownMillis, long nowNanos) {
    own.record(ownMillis, nowNanos, nowNanos);
    if (asking && pingNanos - askedNanos >= 0) {
      asking = false;
      // A clock that has jumped meanwhile may have been right just when the peer's was wrong.
      if (own.hasRunSince(askedNanos)) {
        millis = Math.min(peerMillis, Math.min(askedMillis, ownMillis));
      }
    }
  }
}
