package io.steadytail.protocol.collection;

/**
 * Meters what one request's commands do, since they run at a stretch on a loop that other keys
 * need. It counts steps at fixed prices and reads no clock, so every node comes to the same answer.
 */
public final class Work {
  /** Enough for any one command, to refill a full collection, or to search it eight times. */
  public static final long MAX_NANOS = 160_000_000;

  private static final long LONG_BYTES = 16 << 10;

  /** A kind of step, and about what it takes. */
  public enum Step {
    /** Reads a command's word, and finds its row. */
    WORD(250),
    /** Writes or removes a row. */
    EDIT(600),
    /** Adds an item to a reply. */
    ITEM(60),
    /** Passes over a row, as a merge does. */
    ROW(10),
    /** Measures the distance to a member, and sorts it by that. */
    DISTANCE(200),
    /** Tests a member against a polygon's corner. */
    CORNER(20),
    /** Copies a byte, or matches it against 64 bytes of a pattern. */
    BYTE(1);

    private final int nanos;

    Step(int nanos) {
      this.nanos = nanos;
    }

    public long nanosFor(long count) {
      return nanos * count;
    }
  }

  /** Ends the whole request. Its table is then unfit for use. */
  public static final class Exhausted extends RuntimeException {
    private static final long serialVersionUID = 1;

    Exhausted() {
      super(null, null, false, false);
    }
  }

  private final long limitNanos;
  private long spentNanos;

  private Work(long limitNanos) {
    this.limitNanos = limitNanos;
  }

  public static Work ofARequest() {
    return new Work(MAX_NANOS);
  }

  /** For a single command, which has limits of its own, or for a script, which is timed. */
  public static Work unlimited() {
    return new Work(Long.MAX_VALUE);
  }

  /** Whether so many commands could take milliseconds, given their bytes and the collection's. */
  public static boolean mayTakeLong(long commands, long bytes) {
    return commands * bytes > LONG_BYTES;
  }

  public void add(Step step, long count) {
    spentNanos += step.nanosFor(count);
    if (spentNanos > limitNanos) {
      throw new Exhausted();
    }
  }

  public long spentNanos() {
    return spentNanos;
  }
}
