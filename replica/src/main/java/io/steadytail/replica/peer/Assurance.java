package io.steadytail.replica.peer;

import java.util.function.LongPredicate;

/**
 * Whether a shard may take it that the cluster has not given up on its node. That can happen unseen
 * before a start, and during a pause. Two such nodes would make a quorum of their own (R4).
 *
 * <p>Peers' answers end the doubt. Failing those it ends once the cluster has had time to call,
 * since two good nodes whose third is dead hear just the same silence.
 */
final class Assurance {
  private final long pauseNanos;
  private final long ticksForACall;
  private final LongPredicate confirmedSince;
  private boolean ticking;
  private long ranNanos;
  private long doubtedNanos;
  private boolean paused;

  /** In ticks, so that a further pause uses up none of the wait. */
  private long ticksLeft;

  /**
   * @param pauseNanos the shortest pause that counts, which is also the longest wait
   * @param confirmedSince whether the answers to pings from that moment on end the doubt
   */
  Assurance(long nowNanos, long pauseNanos, long tickNanos, LongPredicate confirmedSince) {
    this.pauseNanos = pauseNanos;
    this.ticksForACall = Math.ceilDiv(pauseNanos, tickNanos);
    this.confirmedSince = confirmedSince;
    doubt(nowNanos);
  }

  /** Returns whether a pause has just ended. */
  boolean noteRunning(long nowNanos) {
    boolean resumed = ticking && nowNanos - ranNanos >= pauseNanos;
    ranNanos = nowNanos;
    if (resumed) {
      paused = true;
      doubt(nowNanos);
    }
    return resumed;
  }

  void tick() {
    ticking = true;
    if (!holds()) {
      ticksLeft--;
    }
  }

  boolean holds() {
    if (ticksLeft > 0 && confirmedSince.test(doubtedNanos)) {
      ticksLeft = 0;
    }
    return ticksLeft == 0;
  }

  /** After a start it is the fence that waits, and not the votes. */
  boolean withholdsVotes() {
    return paused && !holds();
  }

  private void doubt(long nowNanos) {
    doubtedNanos = nowNanos;
    ticksLeft = ticksForACall;
  }
}
