package io.steadytail.replica.rounds;

import io.steadytail.replica.change.Lane;
import io.steadytail.replica.partition.ShardContext;

/**
 * How long one key's rounds wait for votes, and after a failure. Both follow what steps have lately
 * taken, and double with each failed round.
 */
final class Retries {
  /** Waits start at these shares of the retry interval. */
  private static final int RETRY_PER_PATIENCE = 10;

  private static final int RETRY_PER_BACK_OFF = 500;

  /** With a rival about, or a fence moving, a new round is quicker than waiting for the rest. */
  private static final int PATIENCE_PER_GRACE = 20;

  private static final int MOST_DOUBLINGS = 9;

  private static final int DUELS_BEFORE_GIVING_WAY = 3;

  private final ShardContext shard;
  private final long retryNanos;
  private int failures;
  private boolean outbid;
  private long cutInBy;
  private boolean hasYielded;
  private long preparedNanos;
  private long voidedNanos;

  /** The shorter of the last two rounds that a rival voided. A duel has no commits to time. */
  private long duelNanos;

  Retries(ShardContext shard) {
    this.shard = shard;
    retryNanos = shard.settings().retryInterval().toNanos();
  }

  Poll.Waits waits(Lane lane) {
    long leastNanos = doubled(retryNanos / RETRY_PER_PATIENCE);
    return new Poll.Waits(
        Math.max(leastNanos, 3 * lane.stepNanos()) + lane.transferNanos(),
        Math.max(leastNanos / PATIENCE_PER_GRACE, 2 * lane.stepNanos()),
        // One stall says little about the next step.
        nanos -> lane.recordStep(Math.min(nanos, retryNanos / 2)));
  }

  void onSuccess() {
    failures = 0;
    voidedNanos = 0;
    duelNanos = 0;
  }

  /**
   * Returns how long to back off.
   *
   * @param rival the ballot number of one that cut in after this round's prepare, or zero
   */
  long onFailure(boolean wasOutbid, long rival) {
    long nanos = doubled(retryNanos / RETRY_PER_BACK_OFF);
    failures++;
    outbid = wasOutbid;
    cutInBy = rival;
    if (rival != 0) {
      long tookNanos = shard.now() - preparedNanos;
      duelNanos = Math.min(voidedNanos, tookNanos);
      voidedNanos = tookNanos;
    }
    return nanos / 2 + shard.loop().random().nextLong(nanos);
  }

  /** A round waits for only one of a rival's, or a busy rival would keep it out. */
  boolean yields(RightOfWay rightOfWay, byte[] key, Runnable goOn) {
    boolean yields = !hasYielded && rightOfWay.yields(key, cutInBy, duelNanos, goOn);
    hasYielded |= yields;
    return yields;
  }

  /** Returns how many turns the round that begins has lost. */
  int onPrepare() {
    int lostTurns = failures + (hasYielded ? 1 : 0);
    hasYielded = false;
    cutInBy = 0;
    preparedNanos = shard.now();
    return lostTurns;
  }

  boolean hasFailed() {
    return failures > 0;
  }

  /** Whether another replica might do better. */
  boolean isStuck() {
    return failures >= (outbid ? DUELS_BEFORE_GIVING_WAY : 1);
  }

  boolean isHopeless() {
    return failures > MOST_DOUBLINGS;
  }

  private long doubled(long nanos) {
    return Math.min(nanos << Math.min(failures, MOST_DOUBLINGS), 4 * retryNanos);
  }
}
