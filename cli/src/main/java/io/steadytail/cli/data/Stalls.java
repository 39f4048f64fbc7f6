package io.steadytail.cli.data;

import io.steadytail.client.ChangeFeed;
import java.time.Duration;

/** Says now and then that the feed waits for partitions. */
final class Stalls {
  private static final long NOTICE_NANOS = Duration.ofSeconds(10).toNanos();

  private long flowedNanos = System.nanoTime();
  private long noticedNanos = flowedNanos;

  /** Returns for how long some have been waited for. */
  Duration note(ChangeFeed feed) {
    long now = System.nanoTime();
    int stalled = feed.stalledPartitions();
    if (stalled == 0) {
      flowedNanos = now;
      noticedNanos = now;
    } else if (now - noticedNanos >= NOTICE_NANOS) {
      noticedNanos = now;
      System.err.printf("waiting: %d partitions can't be read; see 'steadytail status'%n", stalled);
    }
    return Duration.ofNanos(now - flowedNanos);
  }
}
