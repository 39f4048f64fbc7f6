package io.steadytail.scheduler;

/**
 * What the controller last decided, for the shards to read without a lock.
 *
 * @param pieceBytes the most that background work may put in the disk's queue at once
 */
record Orders(
    Shedding shedding,
    boolean readsSaturated,
    boolean writesSaturated,
    int pieceBytes,
    long[] slowNanos) {
  private static final int STALL_MULTIPLE = 3;

  boolean isSlow(Wait wait, long nanos) {
    return nanos > slowNanos[wait.ordinal()];
  }

  boolean isStall(Direction direction, long nanos) {
    return isSlow(direction.wait, nanos / STALL_MULTIPLE);
  }
}
