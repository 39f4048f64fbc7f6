package io.steadytail.sim.model.chain;

/** An odd step marks the tombstone of a value that has expired. */
record Version(long counter, long writer, long step) implements Comparable<Version> {
  static final Version ABSENT = new Version(0, 0, 0);

  Version next() {
    return new Version(counter, writer, (step | 1) + 1);
  }

  boolean isExpiry() {
    return step % 2 == 1;
  }

  boolean exceeds(Version other) {
    return compareTo(other) > 0;
  }

  Version max(Version other) {
    return exceeds(other) ? this : other;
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
