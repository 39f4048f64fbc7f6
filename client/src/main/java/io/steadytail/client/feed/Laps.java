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
  /** Hundreds of smaller values fit a page, and reading each by itself would gain nothing. */
  private static final int LEAST_BYTES = 4 << 10;

  private byte @Nullable [] marked;
  private long given;

  /** Takes a pass's events, and returns whether the remembered key has come round again. */
  boolean areClosedBy(List<FeedEvent> events) {
    for (FeedEvent event : events) {
      if (event instanceof FeedEvent.Put put && put.value().length >= LEAST_BYTES) {
        if (Arrays.equals(put.key(), marked)) {
          return true;
        } else if (Long.bitCount(++given) == 1) {
          marked = put.key().clone();
        }
      }
    }
    return false;
  }

  void forget() {
    marked = null;
    given = 0;
  }
}
