package io.steadytail.scheduler;

/**
 * What the controller last decided, for the shards to read without a lock.
 *
 * @param respite see {@link Respite}
 * @param pieceBytes the most that background work may put in the disk's queue at once
 * @param backgroundReads the most reads that it may have there
 */
record Orders(
    Shedding shedding,
    boolean readsSaturated,
    boolean writesSaturated,
    boolean respite,
    int pieceBytes,
    int backgroundReads,
    long[] slowNanos) {
  private static final int STALL_MULTIPLE = 3;

  /** A cap holds operations for the rest of its interval. A busy core holds them for less. */
  private static final long BLOCKED_NANOS = 15_000_000;

  boolean isBlocked(Direction direction, long nanos) {
    return isSlow(direction.wait, nanos - BLOCKED_NANOS);
  }

  boolean isSlow(Wait wait, long nanos) {
    return nanos > slowNanos[wait.ordinal()];
  }

  boolean isStall(Direction direction, long nanos) {
    return isSlow(direction.wait, nanos / STALL_MULTIPLE);
  }
}
