package io.steadytail.core.pace;

/** What a slice of background work is about to use. An estimate is good enough. */
public record Cost(int diskReads, long readBytes, long writeBytes, long networkBytes) {
  /** A slice that only computes, for well under a millisecond. */
  public static final Cost CPU_ONLY = new Cost(0, 0, 0, 0);

  public Cost plus(Cost other) {
    return new Cost(
        diskReads + other.diskReads,
        readBytes + other.readBytes,
        writeBytes + other.writeBytes,
        networkBytes + other.networkBytes);
  }
}
