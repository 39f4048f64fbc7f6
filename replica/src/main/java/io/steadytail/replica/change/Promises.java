package io.steadytail.replica.change;

import io.steadytail.core.Version;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The ballot numbers that a replica has promised for one partition's keys. They live in memory,
 * since a replica that starts takes a new fence, which voids older ballots (C5).
 *
 * <p>Invariant: {@link #bar} never falls for any key.
 */
final class Promises {
  /** Oldest first. */
  private final SequencedMap<ByteBuffer, Promise> byKey = new LinkedHashMap<>();

  private long least;
  private long highest;

  /**
   * @param shown the item's version, or null if a newer one was on its way to the disk
   * @param expiries how many expiry tombstones the partition had stored
   */
  record Promise(long number, @Nullable Version shown, long expiries, long madeNanos) {}

  @Nullable Promise of(byte[] key) {
    return byKey.get(ByteBuffer.wrap(key));
  }

  /** Nothing below this number is accepted, and only numbers above it are promised. */
  long bar(byte[] key) {
    Promise promise = of(key);
    return promise == null ? least : promise.number();
  }

  void add(byte[] key, Promise promise) {
    byKey.putLast(ByteBuffer.wrap(key), promise);
    see(promise.number());
  }

  void see(long number) {
    highest = Math.max(highest, number);
  }

  /** A number above all that were seen, which no other member picks. */
  long nextNumber(int place) {
    highest = (highest / 3 + 1) * 3 + place;
    return highest;
  }

  /** An evicted promise binds every key that has none. */
  void evictBefore(long nanos) {
    while (!byKey.isEmpty() && byKey.firstEntry().getValue().madeNanos() - nanos < 0) {
      least = Math.max(least, byKey.pollFirstEntry().getValue().number());
    }
  }
}
