package io.steadytail.engine.format;

/** Where a stored value begins: its segment's number and an offset in that segment's payload. */
public final class Location {
  /** A stored value is the low 32 bits of its sequence number, then its bytes. */
  public static final int MARK_BYTES = Integer.BYTES;

  private Location() {}

  public static long of(int segment, int offset) {
    return (long) segment << 32 | offset;
  }

  public static int segment(long location) {
    return (int) (location >>> 32);
  }

  public static int offset(long location) {
    return (int) location;
  }
}
