package io.steadytail.client.tail;

/**
 * How long one step in one queue of one shard may take: as long as its slowest recent reply, and a
 * multiple of how far the replies have varied. So a long link or a slow disk that is steady costs
 * only its own time, and a queue that grows or comes in bursts costs much more. See
 * journal/too-late.md.
 */
final class StepTime {
  /** It remembers this span, and the one before. */
  private static final long SPAN_NANOS = 500_000_000;

  private static final long NONE = Long.MAX_VALUE;

  private long spanStartNanos;
  private long recordedNanos;
  private long latestNanos;
  private long sampledNanos;
  private long sampleNanos = NONE;
  private long earlierSampleNanos = NONE;
  private long slowestNanos;
  private long quickestNanos = NONE;
  private long earlierSlowestNanos;
  private long earlierQuickestNanos = NONE;

  /** {@code lastingNanos} is the part of a reply's time that no passing pause can explain. */
  void record(long tookNanos, long lastingNanos, long now) {
    boolean forgotten = isForgotten(now);
    if (forgotten || now - spanStartNanos >= SPAN_NANOS) {
      earlierSlowestNanos = forgotten ? 0 : slowestNanos;
      earlierQuickestNanos = forgotten ? NONE : quickestNanos;
      slowestNanos = 0;
      quickestNanos = NONE;
      spanStartNanos = now;
    }
    if (sampleNanos == NONE || now - tookNanos - sampledNanos >= 0) {
      earlierSampleNanos = sampleNanos;
      sampleNanos = lastingNanos;
      sampledNanos = now;
    }
    latestNanos = lastingNanos;
    slowestNanos = Math.max(slowestNanos, lastingNanos);
    quickestNanos = Math.min(quickestNanos, tookNanos);
    recordedNanos = now;
  }

  /**
   * What a step takes if nothing changes. One stall holds up all that are in flight. So unless a
   * queue stands, a delay counts only once a request that was sent after it has met it too.
   */
  long likelyNanos(boolean queueStands, long now) {
    long nanos = queueStands ? latestNanos : Math.min(latestNanos, earlierSampleNanos);
    return isForgotten(now) ? 0 : nanos;
  }

  /** What it takes if the replies vary {@code swing} times as far again. A stall doesn't grow. */
  long worstNanos(boolean queueStands, int swing, long now) {
    long lastingNanos = queueStands ? slowest() : likelyNanos(false, now);
    long rangeNanos = Math.max(0, lastingNanos - Math.min(quickestNanos, earlierQuickestNanos));
    return isForgotten(now) ? 0 : slowest() + swing * rangeNanos;
  }

  /** The queue has had time to drain. Only a new request can tell, so none may be refused. */
  private boolean isForgotten(long now) {
    return slowest() == 0 || now - recordedNanos >= slowest();
  }

  private long slowest() {
    return Math.max(slowestNanos, earlierSlowestNanos);
  }
}
