package io.steadytail.engine;

/**
 * Numbers the hidden partitions. Each partition has one, which holds its keys' <i>records</i> (C1).
 *
 * <p>A record is an item like any other, so it is stored, listed, copied, cleaned and purged by the
 * same calls, in the same log and sequence. Only a caller that names the hidden partition sees it.
 * Dropping a partition drops its records too.
 */
public final class Records {
  /** Ordinary partitions are numbered below this. */
  public static final int FIRST = 1 << 14;

  /** Hidden ones are numbered below this. */
  public static final int END = 2 * FIRST;

  private Records() {}

  /** The hidden partition of an ordinary one. */
  public static int of(int partition) {
    return partition | FIRST;
  }

  public static boolean isRecords(int partition) {
    return partition >= FIRST;
  }

  /** The ordinary partition of a hidden one, or of itself. */
  public static int owner(int partition) {
    return partition & ~FIRST;
  }
}
