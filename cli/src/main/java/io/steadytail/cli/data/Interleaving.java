package io.steadytail.cli.data;

import io.steadytail.cli.data.BackupFile.Entry;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/**
 * Passes entries on from each group of keys in turn. A backup has one shard's keys for megabytes on
 * end, and written in that order they would leave the other shards idle.
 */
final class Interleaving {
  static final int MOST_BYTES = 32 << 20;

  /** What an entry takes on the heap, besides its key and value. */
  private static final long ENTRY_BYTES = 96;

  private final ToIntFunction<byte[]> groupOf;
  private final Consumer<Entry> next;
  private final Map<Integer, Queue<Entry>> groups = new TreeMap<>();
  private long heldBytes;

  Interleaving(ToIntFunction<byte[]> groupOf, Consumer<Entry> next) {
    this.groupOf = groupOf;
    this.next = next;
  }

  void add(Entry entry) {
    groups.computeIfAbsent(groupOf.applyAsInt(entry.key()), _ -> new ArrayDeque<>()).add(entry);
    heldBytes += bytesOf(entry);
    shrinkTo(MOST_BYTES);
  }

  void flush() {
    shrinkTo(0);
  }

  private void shrinkTo(long bytes) {
    while (heldBytes > bytes) {
      for (Queue<Entry> group : groups.values()) {
        Entry entry = group.poll();
        if (entry != null) {
          heldBytes -= bytesOf(entry);
          next.accept(entry);
        }
      }
    }
  }

  private static long bytesOf(Entry entry) {
    return ENTRY_BYTES + entry.key().length + entry.value().length;
  }
}
