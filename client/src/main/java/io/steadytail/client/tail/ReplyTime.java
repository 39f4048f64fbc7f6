package io.steadytail.client.tail;

/** What one kind of reply from one shard has just taken. */
final class ReplyTime {
  private static final long LEAST_QUEUE_NANOS = 8_000_000;

  /** A client that asks seldom must still know of a queue when it next asks. */
  private static final long MEMORY_NANOS = 3_000_000_000L;

  private long leastNanos = Long.MAX_VALUE;
  private long unqueuedNanos;
  private long latestNanos;
  private long heardNanos;

  // One reply of each round trip.
  private long sampleNanos;
  private long sampledNanos;
  private long earlierSampleNanos;

  ReplyTime(long now) {
    heardNanos = now;
    sampledNanos = now;
  }

  void record(long tookNanos, long now) {
    if (now - tookNanos - sampledNanos >= 0) {
      earlierSampleNanos = isRecent(now) ? sampleNanos : 0;
      sampleNanos = tookNanos;
      sampledNanos = now;
    }
    leastNanos = Math.min(leastNanos, tookNanos);
    latestNanos = tookNanos;
    heardNanos = now;
  }

  /** For a reply that has waited for no queue at the shard's loop, by the shard's own word. */
  void recordUnqueued(long tookNanos) {
    unqueuedNanos += (tookNanos - unqueuedNanos) / 16;
  }

  /** The mean of those replies. */
  long unqueuedNanos() {
    return unqueuedNanos;
  }

  /** The quickest reply that there has been. */
  long leastNanos() {
    return leastNanos == Long.MAX_VALUE ? 0 : leastNanos;
  }

  /**
   * Zero once as long again has passed, since only a new request can tell whether it still holds.
   */
  long latestNanos(long now) {
    return now - heardNanos < latestNanos ? latestNanos : 0;
  }

  /**
   * The delay that two round trips in a row have met. One stall holds up all that are in flight, so
   * it does not show here.
   */
  long lastingNanos(long now) {
    return isRecent(now) ? Math.min(latestNanos, earlierSampleNanos) : 0;
  }

  /**
   * What a request that is sent now should take. A queue grows by degrees. A stall comes at once,
   * and its backlog then shrinks.
   */
  long nextNanos(long now) {
    long nanos = Math.min(2 * earlierSampleNanos, 2 * latestNanos - earlierSampleNanos);
    return isRecent(now) ? Math.clamp(nanos, 0, latestNanos) : 0;
  }

  /**
   * How long a reply may take for the queue that the last one showed, or zero if it showed none.
   */
  long dueNanos(long now) {
    long queueNanos = latestNanos - leastNanos();
    return queueNanos >= LEAST_QUEUE_NANOS && isRecent(now) ? latestNanos + queueNanos : 0;
  }

  private boolean isRecent(long now) {
    return now - heardNanos < MEMORY_NANOS;
  }
}
