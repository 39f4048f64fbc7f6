package io.steadytail.bench.check;

import java.util.Collections;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLongArray;

/** Which keys a generator's deletes and expiring puts may have made absent. Thread-safe. */
final class Erasures {
  private static final long SLACK_MICROS = 5_000_000;

  private final AtomicLongArray lastDeletes;
  private final AtomicLongArray lastExpiring;
  private final AtomicLongArray lastSaved;
  private final long startMicros;

  /** The life of the puts from each stamp on. It changes only between two loads. */
  private final NavigableMap<Long, Long> lifeMillis = new ConcurrentSkipListMap<>();

  Erasures(int keys, long startMicros, long ttlMillis) {
    lastDeletes = new AtomicLongArray(keys);
    lastExpiring = new AtomicLongArray(keys);
    lastSaved = new AtomicLongArray(keys);
    this.startMicros = startMicros;
    lifeMillis.put(startMicros, ttlMillis);
  }

  void noteDelete(int key, long stamp) {
    lastDeletes.accumulateAndGet(key, stamp, Math::max);
  }

  void noteExpiring(int key, long stamp, long ttlMillis) {
    if (lifeMillis.lastEntry().getValue() != ttlMillis) {
      lifeMillis.put(stamp, ttlMillis);
    }
    lastExpiring.set(key, stamp);
  }

  /** An expiring put has been acknowledged. */
  void noteSaved(int key, long nowMicros) {
    lastSaved.accumulateAndGet(key, nowMicros, Math::max);
  }

  /** Either kind may then take effect at any time. */
  void noteUncertain(int key) {
    noteDelete(key, Long.MAX_VALUE);
  }

  boolean mayHaveErased(int key, long floor, long nowMicros) {
    long since = Math.max(floor, startMicros);
    long expiring = lastExpiring.get(key);
    return lastDeletes.get(key) >= since
        || (expiring >= since
            && nowMicros >= since + shortestLifeMillis(since, expiring) * 1000 - SLACK_MICROS);
  }

  boolean hadExpired(int key, long stamp, long micros) {
    long latestStart = Math.max(stamp, lastSaved.get(key));
    return micros > latestStart + lifeMillis.floorEntry(stamp).getValue() * 1000 + SLACK_MICROS;
  }

  private long shortestLifeMillis(long from, long to) {
    return Collections.min(lifeMillis.subMap(lifeMillis.floorKey(from), true, to, true).values());
  }
}
