package io.steadytail.engine.clean;

import io.steadytail.engine.log.StoredValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** Holds cleaning's survivors back, so that those of one partition are written side by side. */
final class Grouping {
  private record Survivor(StoredValue value, byte[] bytes) {}

  private final long mostBytes = Long.getLong("steadytail.groupBytes", 16 << 20);
  private final Map<Integer, List<Survivor>> byPartition = new TreeMap<>();
  private long heldBytes;

  void add(StoredValue value, byte[] bytes) {
    byPartition
        .computeIfAbsent(value.partition(), _ -> new ArrayList<>())
        .add(new Survivor(value, bytes));
    heldBytes += value.storedBytes();
  }

  boolean isFull() {
    return heldBytes >= mostBytes;
  }

  void release(BiConsumer<StoredValue, byte[]> to) {
    byPartition.values().forEach(all -> all.forEach(one -> to.accept(one.value, one.bytes)));
    byPartition.clear();
    heldBytes = 0;
  }
}
