package io.steadytail.protocol.quorum;

import java.util.Arrays;

/**
 * A point in the order of a partition's keys, just before this key. Places are hashes, which any
 * number of keys can share, so a page may have to end within one.
 *
 * @param place from 0 to {@link Reply.Keys#END}
 */
public record ScanMark(long place, byte[] key) implements Comparable<ScanMark> {
  private static final byte[] LEAST_KEY = {};

  /** Before every key at a place. */
  public static ScanMark startOf(long place) {
    return new ScanMark(place, LEAST_KEY);
  }

  public boolean isBefore(ScanMark other) {
    return compareTo(other) < 0;
  }

  @Override
  public int compareTo(ScanMark other) {
    return place == other.place
        ? Arrays.compareUnsigned(key, other.key)
        : Long.compare(place, other.place);
  }
}
