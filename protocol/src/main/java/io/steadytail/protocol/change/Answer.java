package io.steadytail.protocol.change;

/**
 * What one command found, and what it left.
 *
 * @param nowMillis the replicas' time when it ran, or zero if their clocks disagreed
 */
public record Answer(Status status, Content before, Content after, long nowMillis) {
  /** Only {@link #DONE} changes the key. */
  public enum Status {
    DONE,
    /** Its condition failed, or it only looks. */
    SKIPPED,
    NOT_AN_INTEGER,
    NOT_A_NUMBER,
    /** The sum is out of range. */
    OVERFLOW,
    /** The value is, or would be, too large for a conditional write. */
    TOO_LARGE
  }

  public boolean isDone() {
    return status == Status.DONE;
  }
}
