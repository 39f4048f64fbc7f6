package io.steadytail.client.tail;

import io.steadytail.client.CoordinatorStats;
import io.steadytail.client.Count;
import java.util.concurrent.atomic.AtomicLongArray;

/** Written by one loop, and read by any thread. */
public final class Counters {
  private final AtomicLongArray counts = new AtomicLongArray(Count.values().length);

  public void add(Count count) {
    counts.setOpaque(count.ordinal(), counts.getPlain(count.ordinal()) + 1);
  }

  public CoordinatorStats snapshot() {
    return CoordinatorStats.of(count -> counts.getOpaque(count.ordinal()));
  }
}
