package io.steadytail.engine.log;

import io.steadytail.core.pace.Cost;
import io.steadytail.engine.format.Location;
import io.steadytail.engine.index.Index;
import io.steadytail.engine.io.Pace;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where the small, uncached values of some partitions lie.
 *
 * <p>The walk that finds them goes through all partitions abreast, and so through the log once,
 * which keeps the patches that it adds to in the processor's caches.
 */
final class PatchGroup {
  private static final int ENTRIES_PER_TURN = 128;
  private static final int TURNS_PER_SLICE = 4;

  /** Slices take turns with the fetches, and with one at a time the walk would never get ahead. */
  private static final int SLICES_QUEUED = 16;

  private static final class Cursor {
    final int partition;
    long sequence;

    Cursor(int partition) {
      this.partition = partition;
    }
  }

  private final Map<Long, Patch> patches = new LinkedHashMap<>();
  private final ArrayDeque<Cursor> cursors = new ArrayDeque<>();
  private final Index index;
  private final Pace pace;
  private final int patchBytes;
  private Iterator<Patch> unread = Collections.emptyIterator();
  private int entriesLeft;

  PatchGroup(Index index, Pace pace, int patchBytes, List<Integer> partitions) {
    this.index = index;
    this.pace = pace;
    this.patchBytes = patchBytes;
    partitions.forEach(partition -> cursors.add(new Cursor(partition)));
  }

  void walk(long values, Runnable done) {
    for (int i = 0; i < Math.min(SLICES_QUEUED, 1 + values / ENTRIES_PER_TURN); i++) {
      schedule(done);
    }
  }

  /** Null until the walk has ended, since nothing can be added to a patch once it is read. */
  @Nullable Patch patchOf(StoredValue value) {
    Patch patch = cursors.isEmpty() && isSmall(value) ? patches.get(keyOf(value)) : null;
    return patch != null && patch.serves(value) ? patch : null;
  }

  /** Gives each patch that is still worth a read once, when the walk has ended. */
  @Nullable Patch nextUnread() {
    while (unread.hasNext()) {
      Patch patch = unread.next();
      if (patch.isWanted() && !patch.isLoaded()) {
        return patch;
      }
    }
    return null;
  }

  void cancel() {
    cursors.clear();
  }

  private void schedule(Runnable done) {
    pace.step(
        Cost.CPU_ONLY,
        () -> {
          if (cursors.isEmpty()) {
            return;
          }
          walkSlice();
          if (cursors.isEmpty()) {
            unread = patches.values().iterator();
            done.run();
          } else {
            schedule(done);
          }
        });
  }

  private void walkSlice() {
    for (int turn = 0; turn < TURNS_PER_SLICE && !cursors.isEmpty(); turn++) {
      Cursor cursor = cursors.removeFirst();
      entriesLeft = ENTRIES_PER_TURN;
      if (!index.walk(cursor.partition, cursor.sequence, ref -> visit(cursor, ref))) {
        cursors.add(cursor);
      }
    }
  }

  private boolean visit(Cursor cursor, int ref) {
    StoredValue value = StoredValue.of(cursor.partition, index.entries, ref);
    cursor.sequence = value.sequence();
    if (isSmall(value) && !index.cached.holds(ref)) {
      int base = value.offset() / patchBytes * patchBytes;
      patches
          .computeIfAbsent(keyOf(value), _ -> new Patch(Location.segment(value.location()), base))
          .add(value);
    }
    return --entriesLeft > 0;
  }

  private long keyOf(StoredValue value) {
    return ((long) Location.segment(value.location()) << 16) + value.offset() / patchBytes;
  }

  private static boolean isSmall(StoredValue value) {
    return value.valueBytes() >= 0 && value.storedBytes() <= Patch.MAX_STORED_BYTES;
  }
}
