package io.steadytail.faults.history;

/**
 * One client's operation on one key. Times are nanoseconds on the recorder's monotonic clock.
 *
 * @param value the unique number of the value that was written or read, or a constant below
 * @param ttlMillis a put's time to live, or 0
 */
public record Op(
    Kind kind,
    String key,
    long value,
    Outcome outcome,
    long start,
    long end,
    long ttlMillis,
    String via) {
  public static final long ABSENT = 0;

  /** Bytes that no client sent for this key. */
  public static final long GARBLED = -1;

  public enum Kind {
    GET,
    PUT,
    DELETE
  }

  public enum Outcome {
    OK,
    /** Sent on to another port. It was not applied, but has not failed either. */
    MOVED,
    REFUSED,
    /** The store said so. It may take effect, but not after a write that starts later. */
    UNCERTAIN,
    /** The connection broke, and the client has closed it. It is then as if uncertain. */
    UNANSWERED;

    public boolean isUnknown() {
      return this == UNCERTAIN || this == UNANSWERED;
    }

    public boolean isFailure() {
      return this == REFUSED || isUnknown();
    }
  }

  public boolean ok() {
    return outcome == Outcome.OK;
  }

  public boolean writes() {
    return kind != Kind.GET;
  }

  public Op during(long newStart, long newEnd) {
    return new Op(kind, key, value, outcome, newStart, newEnd, ttlMillis, via);
  }

  /** The operation's line in a record. */
  @Override
  public String toString() {
    return kind + " " + key + " " + value + " " + outcome + " " + start + " " + end + " "
        + ttlMillis + " " + via;
  }

  static Op parse(String line) {
    String[] fields = line.split(" ", -1);
    if (fields.length != 8) {
      throw new IllegalArgumentException("not an operation: " + line);
    }
    return new Op(
        Kind.valueOf(fields[0]),
        fields[1].intern(),
        Long.parseLong(fields[2]),
        Outcome.valueOf(fields[3]),
        Long.parseLong(fields[4]),
        Long.parseLong(fields[5]),
        Long.parseLong(fields[6]),
        fields[7].intern());
  }
}
