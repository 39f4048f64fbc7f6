package io.steadytail.core;

/**
 * Orders the writes of one key.
 *
 * @param counter above the highest that the writer found on two replicas, which is all that
 *     linearizability needs. It is also at least {@link #counterAt} their time, so that it outranks
 *     earlier writes that failed before they reached either
 * @param writer breaks ties; a coordinator never uses one twice
 * @param step odd for the tombstone that expiry leaves; each conditional write takes the next even
 *     one
 */
public record Version(long counter, long writer, long step) implements Comparable<Version> {
  /** Ranks below every written version. */
  public static final Version ABSENT = new Version(0, 0, 0);

  /** The highest counter that a clock can give, reached in the year 2109. */
  public static final long LAST_TIMED_COUNTER = (1L << 48) - 1;

  /** More than the writes that can follow one another in that time, so counters don't run ahead. */
  private static final long COUNTERS_PER_MILLI = 64;

  /** The least counter of a write that is made at a Unix time. */
  public static long counterAt(long unixMillis) {
    return Math.clamp(unixMillis, 0, LAST_TIMED_COUNTER / COUNTERS_PER_MILLI) * COUNTERS_PER_MILLI;
  }

  /** The version of the tombstone that replaces this one when it expires. */
  public Version expired() {
    return new Version(counter, writer, step | 1);
  }

  public boolean isExpiry() {
    return (step & 1) == 1;
  }

  public boolean isAtLeast(Version other) {
    return compareTo(other) >= 0;
  }

  @Override
  public int compareTo(Version other) {
    if (counter != other.counter) {
      return Long.compare(counter, other.counter);
    }
    return writer != other.writer
        ? Long.compare(writer, other.writer)
        : Long.compare(step, other.step);
  }
}
