package io.steadytail.replica.peer;

import io.steadytail.core.Loop;

/**
 * A shard's copy of its node's lease (R13).
 *
 * <p>A pause suspends it until the control lane confirms it again. A forced loss, or a copy of the
 * node's disk that starts elsewhere, takes the node's place without waiting for its lease to end.
 */
public final class HeldLease {
  private final Loop loop;
  private final Pauses pauses;
  private Lease lease = Lease.NONE;
  private boolean suspended;
  private long resumedBootNanos;
  private long checkedMillis;
  private boolean holds;

  HeldLease(Loop loop, long pauseNanos) {
    this.loop = loop;
    pauses = new Pauses(loop, pauseNanos);
  }

  /**
   * @param asOfBootNanos when the control lane said so
   */
  public void confirm(Lease latest, long asOfBootNanos) {
    readClocks();
    lease = latest;
    suspended &= asOfBootNanos - resumedBootNanos <= 0;
    readClocks();
  }

  /**
   * Call it after each wait, before anything is answered. No pause leaves the wall clock at the
   * same millisecond, so most calls need no other clock.
   */
  public void check() {
    check(loop.wallMillis());
  }

  /** The same for a caller that has just read the wall clock. */
  public void check(long wallMillis) {
    if (wallMillis != checkedMillis) {
      readClocks();
    }
  }

  /** As of the last check. Without it no replica votes or takes a fence. */
  public boolean holds() {
    return holds;
  }

  /** As {@link Lease} describes it. */
  public boolean mapIsConfirmed() {
    return lease.mapIsConfirmed();
  }

  void readClocks() {
    checkedMillis = loop.wallMillis();
    if (pauses.hasJustEnded()) {
      suspended = true;
      resumedBootNanos = loop.bootNanos();
    }
    holds = !suspended && lease.millisLeft(loop) > 0;
  }
}
