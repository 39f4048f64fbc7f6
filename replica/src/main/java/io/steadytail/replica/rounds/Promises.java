package io.steadytail.replica.rounds;

import io.steadytail.core.Item;
import io.steadytail.core.Version;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;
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

  /** One promise, and what a pin of its round is judged by (C8). */
  static final class Promise {
    final long number;

    /** The key's expiry tombstones that the replica has been given since. */
    final Set<Version> expiries = new HashSet<>();

    /** The item's version. Null if an earlier write may have been on its way to the disk. */
    @Nullable Version shown;

    final long madeNanos;
    boolean committed;

    Promise(long number, long madeNanos) {
      this.number = number;
      this.madeNanos = madeNanos;
    }
  }

  @Nullable Promise of(byte[] key) {
    return byKey.get(ByteBuffer.wrap(key));
  }

  /** Nothing below this number is accepted, and only numbers above it are promised. */
  long bar(byte[] key) {
    Promise promise = of(key);
    return promise == null ? least : promise.number;
  }

  void add(byte[] key, Promise promise) {
    byKey.putLast(ByteBuffer.wrap(key), promise);
    see(promise.number);
  }

  void noteExpiry(Item tombstone) {
    Promise promise = of(tombstone.key());
    if (promise != null) {
      promise.expiries.add(tombstone.version());
    }
  }

  void see(long number) {
    highest = Math.max(highest, number);
  }

  /**
   * A number above all that were seen, which no other member picks. Of those who prepare at the
   * same moment, the one that has lost the most turns wins.
   */
  long nextNumber(int place, int lostTurns) {
    highest = (highest / 3 + 1 + lostTurns) * 3 + place;
    return highest;
  }

  /** An evicted promise binds every key that has none. */
  void evictBefore(long nanos) {
    while (!byKey.isEmpty() && byKey.firstEntry().getValue().madeNanos - nanos < 0) {
      least = Math.max(least, byKey.pollFirstEntry().getValue().number);
    }
  }
}
