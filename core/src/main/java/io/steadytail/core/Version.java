package io.steadytail.core;

/**
 * Orders the writes of one key. No clock takes part.
 *
 * @param counter one more than the highest that the writer found on two replicas
 * @param writer breaks ties; a coordinator never uses one twice
 * @param step odd for the tombstone that expiry leaves; even steps are kept for read-modify-write
 */
public record Version(long counter, long writer, int step) implements Comparable<Version> {
  /** Ranks below every written version. */
  public static final Version ABSENT = new Version(0, 0, 0);

  /** The version of the tombstone that replaces this one when it expires. */
  public Version expired() {
    return new Version(counter, writer, step | 1);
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
        : Integer.compare(step, other.step);
  }
}
