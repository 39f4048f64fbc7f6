package io.steadytail.redis.pipeline;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Notices that a loop has stood still, as when its process is paused. An idle loop also sleeps, so
 * only a timer can tell.
 */
public final class Pulse {
  /** How often its loop must call {@link #beat}. */
  public static final long BEAT_NANOS = MILLISECONDS.toNanos(25);

  /** A longer gap between two beats is a standstill. */
  public static final long STANDSTILL_NANOS = MILLISECONDS.toNanos(250);

  /** Beyond this, the oldest two count as one, which can only cancel more. */
  private static final int MOST_REMEMBERED = 64;

  private record Standstill(long startNanos, long endNanos) {}

  private final LongSupplier clock;
  private final ArrayDeque<Standstill> past = new ArrayDeque<>();
  private volatile long beatNanos;

  /** Any thread may read the clock. */
  public Pulse(LongSupplier clock) {
    this.clock = clock;
    beatNanos = clock.getAsLong();
  }

  /** No command waits before its port opens, so no standstill starts sooner. On any thread. */
  public void beforePortOpens() {
    beatNanos = nowNanos();
  }

  /** {@code onStandstill} hears the length of one, before other threads can see that it is over. */
  public void beat(LongConsumer onStandstill) {
    long now = nowNanos();
    long gapNanos = now - beatNanos;
    if (gapNanos > STANDSTILL_NANOS) {
      remember(new Standstill(beatNanos, now));
      onStandstill.accept(gapNanos);
    }
    beatNanos = now;
  }

  private void remember(Standstill latest) {
    past.add(latest);
    if (past.size() > MOST_REMEMBERED) {
      Standstill oldest = past.remove();
      past.addFirst(new Standstill(oldest.startNanos(), past.remove().endNanos()));
    }
  }

  /** Whether the loop stands still, or has done so and has yet to notice. Any thread may ask. */
  public boolean isOverdue() {
    return nowNanos() - beatNanos > STANDSTILL_NANOS;
  }

  /** The start of the first standstill that ended after a moment. */
  OptionalLong firstStandstillSince(long momentNanos) {
    for (Standstill each : past) {
      if (each.endNanos() - momentNanos > 0) {
        return OptionalLong.of(each.startNanos());
      }
    }
    return OptionalLong.empty();
  }

  long nowNanos() {
    return clock.getAsLong();
  }

  long beatNanos() {
    return beatNanos;
  }
}
