package io.steadytail.bench.load;

import io.steadytail.bench.result.Kind;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A run's clock, and the tallies of the seconds that are still open. Thread-safe. */
final class Timeline {
  static final long SECOND_NANOS = 1_000_000_000;
  private static final Kind[] KINDS = Kind.values();

  private final long originNanos;
  private final int lookupKeys;
  private final Map<Integer, Tally> open = new ConcurrentHashMap<>();

  Timeline(long originNanos, int lookupKeys) {
    this.originNanos = originNanos;
    this.lookupKeys = lookupKeys;
  }

  int secondOf(long nanos) {
    return (int) Math.floorDiv(nanos - originNanos, SECOND_NANOS);
  }

  long startOf(int second) {
    return originNanos + second * SECOND_NANOS;
  }

  Tally tally(int second) {
    return open.computeIfAbsent(second, _ -> new Tally());
  }

  void forget(int second) {
    open.keySet().removeIf(other -> other <= second);
  }

  long unfinishedOperations() {
    long sum = 0;
    for (Tally tally : open.values()) {
      for (Kind kind : KINDS) {
        sum += tally.unfinished(kind) * Tally.weight(kind, lookupKeys);
      }
    }
    return sum;
  }
}
