package io.steadytail.scheduler;

/**
 * Holds a shard's slices back while its loop works off a backlog.
 *
 * <p>A slice costs several times its own time, in the disk completions and messages that follow it.
 * So slices that went on at their usual pace would take the very time that the loop needs to catch
 * up. The ceilings move too slowly for that. See journal/hot-loops.md.
 */
final class GivingWay {
  /** A busy loop that keeps up runs its timers sooner. */
  private static final long BEHIND_NANOS = 1_000_000;

  /** A longer backlog is an overload, in which the floors must hold. */
  private static final long MOST_SAVED_NANOS = 20_000_000;

  private long savedNanos;
  private long askedNanos;
  private boolean wasBehind;

  /** Time spent behind is paid for by time spent keeping up, so it holds for half at most. */
  boolean holds(long timerLateNanos, long nowNanos) {
    long elapsedNanos = Math.clamp(nowNanos - askedNanos, 0, MOST_SAVED_NANOS);
    savedNanos =
        Math.clamp(savedNanos + (wasBehind ? -elapsedNanos : elapsedNanos), 0, MOST_SAVED_NANOS);
    askedNanos = nowNanos;
    wasBehind = timerLateNanos > BEHIND_NANOS;
    return wasBehind && savedNanos > 0;
  }
}
