package io.steadytail.protocol.quorum;

/**
 * What a vote says of the time (R7). A value that expires by {@code millis} may have expired.
 *
 * @param millis Unix time. If it is not settled, the latest that the time may be
 * @param settled false if two clocks disagree, and no third says which is right
 */
public record Time(long millis, boolean settled) {
  public static final String DISPUTED =
      "the clocks of two of the key's nodes disagree, and no third can say which is right";

  /** What two replicas say together. One clock is right, so the later is never behind. */
  public Time and(Time other) {
    return new Time(Math.max(millis, other.millis), settled && other.settled);
  }

  /** What an answer may rest on: the time, or zero if it is not known. */
  public long knownMillis() {
    return settled ? millis : 0;
  }
}
