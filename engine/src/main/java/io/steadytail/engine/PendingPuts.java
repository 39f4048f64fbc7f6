package io.steadytail.engine;

import io.steadytail.engine.format.Change.Put;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The newest put of each key that is accepted but not yet durable. */
final class PendingPuts {
  private record Key(int partition, long hash, byte[] bytes) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Key key
          && hash == key.hash
          && partition == key.partition
          && Arrays.equals(bytes, key.bytes);
    }

    @Override
    public int hashCode() {
      return (int) hash;
    }
  }

  private final Map<Key, Put> newest = new HashMap<>();
  private final Map<Integer, Long> droppedUpTo = new HashMap<>();

  @Nullable Put get(int partition, long hash, byte[] key) {
    return newest.isEmpty() ? null : newest.get(new Key(partition, hash, key));
  }

  void add(Put put) {
    newest.put(keyOf(put), put);
  }

  /** Says whether the put, now durable, still counts. */
  boolean settle(Put put) {
    newest.computeIfPresent(
        keyOf(put), (_, last) -> last.sequence() == put.sequence() ? null : last);
    return droppedUpTo.isEmpty() || put.sequence() > droppedUpTo.getOrDefault(put.partition(), 0L);
  }

  void drop(int partition, long upToSequence) {
    if (newest.keySet().removeIf(key -> key.partition == partition)) {
      droppedUpTo.put(partition, upToSequence);
    }
  }

  private static Key keyOf(Put put) {
    return new Key(put.partition(), put.hash(), put.item().key());
  }
}
