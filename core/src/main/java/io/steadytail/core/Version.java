package io.steadytail.core;

/**
 * Orders the writes of one key.
 *
 * @param counter above every counter that two replicas held for the key or had reserved. So it
 *     outranks all earlier writes, also those that failed before they reached either
 * @param writer breaks ties; a coordinator never uses one twice
 * @param step odd for the tombstone that expiry leaves; each conditional write takes the next even
 *     one
 */
public record Version(long counter, long writer, long step) implements Comparable<Version> {
  /** Ranks below every written version. */
  public static final Version ABSENT = new Version(0, 0, 0);

  /** A chain's results begin at this step, and rise by ranges of this size (S17). */
  public static final long STEPS_PER_RANGE = 1L << 40;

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

  /** Whether conditional writes alone have led to it from that one. */
  public boolean follows(Version earlier) {
    return counter == earlier.counter && writer == earlier.writer && step > earlier.step;
  }

  public Version orNewer(Version other) {
    return isAtLeast(other) ? this : other;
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
