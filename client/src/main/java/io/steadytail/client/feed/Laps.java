package io.steadytail.client.feed;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Notices that a partition's pages go in circles: a few large values fill each, and are rewritten
 * before the others have been given. As in Brent's way to find a cycle, it remembers one key, and
 * keeps each twice as long as the last.
 */
final class Laps {
  /** A key also comes twice in an ordinary catch-up, and pages carry small values much faster. */
  private static final int MOST_REPEATED_BYTES = 128 << 10;

  private byte @Nullable [] marked;
  private long given;
  private long repeatedBytes;

  /** Takes a pass's events, and returns whether the remembered key has come round too often. */
  boolean areClosedBy(List<FeedEvent> events) {
    for (FeedEvent event : events) {
      if (event instanceof FeedEvent.Put put) {
        if (Arrays.equals(put.key(), marked)) {
          repeatedBytes += put.value().length;
        } else if (Long.bitCount(++given) == 1) {
          marked = put.key().clone();
        }
      }
    }
    return repeatedBytes > MOST_REPEATED_BYTES;
  }

  void forget() {
    marked = null;
    given = 0;
    repeatedBytes = 0;
  }
}
