package io.steadytail.protocol.map;

import java.time.Instant;
import java.util.random.RandomGenerator;

/**
 * Orders the disks that a node has had (R10). The high half rises with each one. The low half is
 * random, so that not even a map which has forgotten a number gives it out again.
 */
public final class DiskNumber {
  /** That of a folder which has yet to get one. */
  public static final long NONE = -1;

  /** That of a founder's disk, and of any from before there were numbers. */
  public static final long FIRST = 0;

  /** What the map lists for a new node, until its first disk gets a number. */
  public static final long AWAITED = 1;

  private static final long FIRST_RESTORE_MILLIS =
      Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();

  /** It leaves room to count on. */
  private static final int MOST_SECONDS = 3 << 29;

  private DiskNumber() {}

  /** Whether the node may have had another disk before this one. */
  public static boolean isReplacement(long number) {
    return number >> Integer.SIZE > 0;
  }

  public static long after(long latest, RandomGenerator random) {
    if (latest == AWAITED) {
      return random.nextLong(AWAITED + 1, 1L << Integer.SIZE);
    }
    long count = (Math.max(latest, FIRST) >> Integer.SIZE) + 1;
    return count << Integer.SIZE | Integer.toUnsignedLong(random.nextInt() | 1);
  }

  /**
   * What a replacement's number should be above. A restore forgets the node's later disks, and a
   * map that lists one may yet come back and end it. The seconds outrun any count of those. A wrong
   * clock costs no more than that end.
   */
  public static long forgottenBy(long wallMillis) {
    long seconds = (wallMillis - FIRST_RESTORE_MILLIS) / 1000;
    return (long) Math.clamp(seconds, 0, MOST_SECONDS) << Integer.SIZE;
  }

  /** What the map lists before it lists a replacement. It ends the old disk, and no disk has it. */
  public static long announcing(long replacement) {
    return replacement - 1;
  }
}
