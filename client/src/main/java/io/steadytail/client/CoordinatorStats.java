package io.steadytail.client;

import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.ToLongFunction;

/** A snapshot of every {@link Count}. */
public record CoordinatorStats(Map<Count, Long> asMap) {
  public static final CoordinatorStats ZERO = of(ignored -> 0);

  public static CoordinatorStats of(ToLongFunction<Count> counts) {
    Map<Count, Long> map = new EnumMap<>(Count.class);
    for (Count count : Count.values()) {
      map.put(count, counts.applyAsLong(count));
    }
    return new CoordinatorStats(Collections.unmodifiableMap(map));
  }

  public long get(Count count) {
    return asMap.getOrDefault(count, 0L);
  }

  public CoordinatorStats plus(CoordinatorStats other) {
    return of(count -> get(count) + other.get(count));
  }

  public CoordinatorStats minus(CoordinatorStats earlier) {
    return of(count -> get(count) - earlier.get(count));
  }
}
