package io.steadytail.client.quorum;

import io.steadytail.protocol.quorum.Reply.Keys;
import io.steadytail.protocol.quorum.ScanMark;

/**
 * A scan's position, {@code partition * Keys.END + place}, in 46 bits. Some clients hold a cursor
 * in a double, and would skip keys if it were rounded.
 *
 * <p>A page ends at the start of a place whose low 17 bits are zero. A cursor drops 16 of them and
 * sets the last. Any other number stands for itself, so a whole position is a cursor too.
 */
public final class ScanCursor {
  private static final int DROPPED_BITS = 16;
  private static final int CURSOR_BITS = 46;

  private ScanCursor() {}

  /** Where a partition's keys begin. A scan from there goes on into the later partitions. */
  public static long startOf(int partition) {
    return partition * Keys.END;
  }

  public static int partitionOf(long cursor) {
    return (int) (positionOf(cursor) / Keys.END);
  }

  static boolean canName(ScanMark mark) {
    return mark.key().length == 0 && mark.place() % (2L << DROPPED_BITS) == 0;
  }

  static long at(long position) {
    return position >>> DROPPED_BITS | 1;
  }

  static long positionOf(long cursor) {
    boolean shortened = (cursor & 1) == 1 && cursor >>> CURSOR_BITS == 0;
    return shortened ? (cursor - 1) << DROPPED_BITS : cursor;
  }
}
