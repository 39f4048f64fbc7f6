package io.steadytail.replica.partition;

import io.steadytail.core.Version;
import io.steadytail.engine.KeyOrder;

/**
 * The versions of the stores that one shard has lately been sent. A write has only one, so whatever
 * else was proposed for it can never be stored.
 *
 * <p>Every store is noted, so it is a bare table in which each takes another's place. To forget one
 * is safe: its other proposals then wait for their release.
 */
final class ChosenVersions {
  private static final int PLACES = 8192;

  /** A write's name, and then its counter. */
  private final long[] table = new long[2 * PLACES];

  void add(byte[] key, Version version) {
    int place = placeOf(version.writer());
    table[place] = nameOf(key, version.writer());
    table[place + 1] = version.counter();
  }

  /** ABSENT if it is not known. */
  Version of(byte[] key, long writer) {
    int place = placeOf(writer);
    return table[place + 1] > 0 && table[place] == nameOf(key, writer)
        ? new Version(table[place + 1], writer, 0)
        : Version.ABSENT;
  }

  /** A coordinator's writers count up, so its writes share the processor's cache lines. */
  private static int placeOf(long writer) {
    return 2 * ((int) writer & (PLACES - 1));
  }

  private static long nameOf(byte[] key, long writer) {
    return KeyOrder.hash(key) ^ writer;
  }
}
