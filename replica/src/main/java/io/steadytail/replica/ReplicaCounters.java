package io.steadytail.replica;

import java.util.EnumMap;
import java.util.Map;

/** What one shard's replicas have done since the node started. Owned by the shard's loop. */
public final class ReplicaCounters {
  /** What is counted. */
  public enum Event {
    VERSION_READS,
    VALUE_READS,
    DISK_READS,
    HEDGES_SERVED,
    HEDGES_DROPPED,
    READS_REFUSED,
    WRITES_REFUSED,
    WRITES,
    WRITES_DROPPED,
    SETTLES,
    ABSTENTIONS,
    REPAIR_KEYS_LISTED,
    REPAIR_KEYS_FETCHED,
    REPAIR_BYTES_FETCHED,
    REPAIR_BYTES_SERVED,
    MOVE_BYTES_FETCHED,
    VALUES_HEALED,
    KEYS_EXPIRED,
    TOMBSTONES_PURGED,
    RECORDS_PURGED,
    CHANGES,
    CHANGES_REFUSED,
    ROUNDS,
    ROUNDS_FAILED,
    STALE_KEYS_DROPPED
  }

  private final long[] counts = new long[Event.values().length];

  public void add(Event event, long amount) {
    counts[event.ordinal()] += amount;
  }

  public long get(Event event) {
    return counts[event.ordinal()];
  }

  public Map<Event, Long> toMap() {
    Map<Event, Long> map = new EnumMap<>(Event.class);
    for (Event event : Event.values()) {
      map.put(event, get(event));
    }
    return map;
  }

  /** A copy that another thread may keep. */
  ReplicaCounters snapshot() {
    ReplicaCounters copy = new ReplicaCounters();
    System.arraycopy(counts, 0, copy.counts, 0, counts.length);
    return copy;
  }
}
