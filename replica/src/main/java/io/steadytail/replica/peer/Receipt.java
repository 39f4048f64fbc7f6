package io.steadytail.replica.peer;

/** What a request was answered, so that a repeat of it does not run again (S6). */
@SuppressWarnings("ArrayRecordComponent")
public record Receipt(long coordinator, long request, byte[] answers) {
  /** A receipt, and the position of its entry. */
  public record Kept(Receipt receipt, long position) {}

  /** About what it takes in memory, which is more than in a message. */
  public int bytes() {
    return 48 + answers.length;
  }
}
