package io.steadytail.protocol.quorum;

/**
 * What a vote says of the time (R7). A value that expires by {@code millis} may have expired.
 *
 * @param millis Unix time. If it is not settled, the latest that the time may be
 * @param settled false if two clocks disagree, and no third says which is right
 */
public record Time(long millis, boolean settled) {
  public static final Time UNKNOWN = new Time(0, false);

  /** Clocks that are no further apart count as agreeing. */
  public static final long TOLERANCE_MILLIS = 200;

  public static final String DISPUTED =
      "the clocks of two of the key's nodes disagree, and no third can say which is right";

  /**
   * What two replicas say together. One clock is right, so the later is never behind. They are
   * compared here too, since a slow link between them hides an error from both.
   *
   * @param spanNanos how far apart the two votes may have been cast
   */
  public Time and(Time other, long spanNanos) {
    boolean close = Math.abs(millis - other.millis) <= TOLERANCE_MILLIS + spanNanos / 1_000_000;
    return new Time(Math.max(millis, other.millis), settled && other.settled && close);
  }

  /** What an answer may rest on: the time, or zero if it is not known. */
  public long knownMillis() {
    return settled ? millis : 0;
  }
}
