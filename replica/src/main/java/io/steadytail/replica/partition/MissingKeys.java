package io.steadytail.replica.partition;

import io.steadytail.engine.Entry;
import io.steadytail.engine.KeyOrder;
import io.steadytail.engine.Position;
import java.util.HashMap;
import java.util.Map;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The keys that a returning replica lacks, so that it can vote on all others meanwhile.
 *
 * <p>It keeps only a hash and a counter for each. Both err toward abstaining: keys that collide
 * share the higher counter, and a key is released only by a counter above the listed one.
 *
 * <p>Invariant: each version in a peer's history up to {@link #listedTo} is held or noted here. So
 * the keys and those positions are only ever forgotten together.
 */
public final class MissingKeys {
  private static final long NONE = -1;

  private final Budget budget;
  private final Map<Integer, Position> listedTo = new HashMap<>();
  private @Nullable Long2LongHashMap counters;

  /** Bounds the heap that one shard's partitions spend on this. */
  static final class Budget {
    private int keysLeft;

    Budget(int keys) {
      keysLeft = keys;
    }
  }

  MissingKeys(Budget budget) {
    this.budget = budget;
  }

  /** Returns false if the budget is spent. */
  public boolean add(Entry listed) {
    return add(listed.key(), listed.version().counter());
  }

  /** No item makes up for a key's hidden record, so the key waits until the replica is whole. */
  public boolean addRecord(Entry listed) {
    return add(listed.key(), Long.MAX_VALUE);
  }

  private boolean add(byte[] key, long counter) {
    if (isFull()) {
      return false;
    }
    if (counters == null) {
      counters = new Long2LongHashMap(NONE);
    }
    long hash = slot(key);
    long known = counters.get(hash);
    budget.keysLeft -= known == NONE ? 1 : 0;
    counters.put(hash, Math.max(known, counter));
    return true;
  }

  /** Whether a peer may hold something newer than the local entry that we must not vote without. */
  boolean lacks(byte[] key, @Nullable Entry local) {
    return counters != null
        && counters.get(slot(key)) >= (local == null ? 0 : local.version().counter());
  }

  /** Call it once all that is lacking from the peer's history up to there has been added. */
  public void noteListed(int peer, Position upTo) {
    listedTo.put(peer, upTo);
  }

  /** Where a listing of the peer's history goes on, given the cursor into it. */
  public Position listedTo(int peer, Position cursor) {
    return listedTo.getOrDefault(peer, cursor);
  }

  public boolean isFull() {
    return budget.keysLeft == 0;
  }

  public int size() {
    return counters == null ? 0 : counters.size();
  }

  public void clear() {
    budget.keysLeft += size();
    counters = null;
    listedTo.clear();
  }

  /** Never negative, so never the map's mark for an empty slot. */
  private static long slot(byte[] key) {
    return KeyOrder.hash(key) >>> 1;
  }
}
