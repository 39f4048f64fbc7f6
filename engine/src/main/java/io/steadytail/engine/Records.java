package io.steadytail.engine;

/**
 * Numbers the hidden partitions. Each partition has one, which holds its keys' <i>records</i> (C1).
 *
 * <p>A record is an item like any other, so it is stored, listed, copied, cleaned and purged by the
 * same calls, in the same log and sequence. Only a caller that names the hidden partition sees it.
 * Dropping a partition drops its records too.
 *
 * <p>A second hidden partition holds the pages of its {@link PagedValues}, and only the store names
 * that one.
 */
public final class Records {
  /** Ordinary partitions are numbered below this. */
  public static final int FIRST = 1 << 14;

  /** Those of records are numbered below this, and those of pages from here on. */
  public static final int END = 2 * FIRST;

  public static final int END_OF_PAGES = 3 * FIRST;

  private Records() {}

  /** The hidden partition of an ordinary one. */
  public static int of(int partition) {
    return partition | FIRST;
  }

  public static boolean isRecords(int partition) {
    return partition >= FIRST && partition < END;
  }

  public static int pagesOf(int partition) {
    return partition + END;
  }

  public static boolean isPages(int partition) {
    return partition >= END;
  }

  public static boolean isHidden(int partition) {
    return partition >= FIRST;
  }

  /** The ordinary partition of a hidden one, or of itself. */
  public static int owner(int partition) {
    return partition & (FIRST - 1);
  }
}
