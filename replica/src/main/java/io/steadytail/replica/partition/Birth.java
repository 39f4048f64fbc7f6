package io.steadytail.replica.partition;

import io.steadytail.replica.peer.Incarnation;
import org.jspecify.annotations.Nullable;

/** What this process bids for its node's id, in each of a shard's partitions (R10). */
public final class Birth {
  private final long life;
  private long disk;

  /**
   * Shared by the partitions. One that comes back to this node has forgotten its earlier bids, and
   * a peer that missed the move may not have.
   */
  private long number = 1;

  Birth(long disk, long life) {
    this.disk = disk;
    this.life = life;
  }

  public long disk() {
    return disk;
  }

  public long life() {
    return life;
  }

  /** Above every bid that it knows to have been made on its disk. */
  long number() {
    return number;
  }

  /**
   * A replica saves no bid of its own node from a later disk than it runs on. So one that its files
   * hold is theirs, though the control folder and the map may both have forgotten the number.
   */
  void rememberDisk(long saved) {
    disk = Math.max(disk, saved);
  }

  void rememberBid(@Nullable Incarnation earlier) {
    if (earlier != null && earlier.disk() == disk) {
      number = Math.max(number, earlier.number() + 1);
    }
  }
}
