package io.steadytail.engine.log;

import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.format.Location;
import io.steadytail.engine.index.Index;
import io.steadytail.engine.io.Device;
import io.steadytail.engine.io.Sectors.Verdict;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads small values together with their neighbours that will soon be copied too.
 *
 * <p>One partition's values lie far apart in the log, but those of many partitions lie close. So a
 * walk over the partitions that are expected notes their places, and the first read in a stretch of
 * the log keeps all that is wanted from it.
 *
 * <p>A location never gets other bytes, so what is kept can't go stale. Anything unusual is left to
 * {@link ValueReads}, which alone judges damage.
 */
public final class ReadAhead {
  private static final int ENTRIES_PER_SLICE = 512;
  private static final int ENTRIES_PER_TURN = 128;

  /** Slices take turns with the fetches, which read singly until the walk has ended. */
  private static final int SLICES_QUEUED = 64;

  private static final int MAX_IN_FLIGHT = 16;
  private static final int IDLE_TICKS = 60;

  private record Load(Patch patch, Segment segment, List<Runnable> waiters) {}

  private final Map<Patch, Load> loads = new LinkedHashMap<>();
  private final ArrayDeque<Load> unstarted = new ArrayDeque<>();
  private final Device device;
  private final Segments segments;
  private final Index index;
  private final ValueReads singly;
  private final int patchBytes;
  private Map<Long, Patch> patches = Map.of();
  private @Nullable Walk walk;
  private int idleTicks;

  public ReadAhead(
      Device device, Segments segments, Index index, ValueReads singly, int sliceBytes) {
    this.device = device;
    this.segments = segments;
    this.index = index;
    this.singly = singly;
    patchBytes = sliceBytes / 4;
  }

  /** See {@link io.steadytail.engine.Store#expectCopies}. */
  public void expect(List<Integer> partitions) {
    long values = partitions.stream().mapToLong(each -> index.size(each).values()).sum();
    if (!Patch.isWorthReading(values, segments.sizeBytes())) {
      patches = Map.of();
      walk = null;
      return;
    }
    walk = new Walk(partitions);
    for (int i = 0; i < Math.min(SLICES_QUEUED, 1 + values / ENTRIES_PER_SLICE); i++) {
      walk.schedule();
    }
  }

  public boolean serves(StoredValue value) {
    return patchOf(value) != null;
  }

  /** A background read. One that this {@link #serves} is paced here, and has no deadline. */
  public void read(
      StoredValue value, Work work, long deadlineNanos, Consumer<byte @Nullable []> done) {
    Patch patch = patchOf(value);
    Segment segment = segments.get(Location.segment(value.location()));
    if (patch == null || segment == null || segment.file == null) {
      singly.read(value, work, deadlineNanos, done);
      return;
    }
    idleTicks = 0;
    Runnable deliver =
        () -> {
          byte[] bytes = patch.get(value);
          if (bytes == null) {
            singly.read(value, work, deadlineNanos, done);
          } else {
            device.counters.valueReads++;
            done.accept(bytes);
          }
        };
    if (patch.isLoaded()) {
      deliver.run();
    } else if (loads.containsKey(patch)) {
      loads.get(patch).waiters.add(deliver);
    } else {
      var load = new Load(patch, segment, new ArrayList<>(List.of(deliver)));
      segment.pins++;
      loads.put(patch, load);
      unstarted.add(load);
      startMore();
    }
  }

  /** Gives the memory back if the copying has stopped. */
  public void tick() {
    if (++idleTicks > IDLE_TICKS) {
      patches = Map.of();
    }
  }

  private void startMore() {
    while (!unstarted.isEmpty() && loads.size() - unstarted.size() < MAX_IN_FLIGHT) {
      start(unstarted.removeFirst());
    }
  }

  private void start(Load load) {
    Patch patch = load.patch;
    Objects.requireNonNull(load.segment.file)
        .read(
            patch.start,
            patch.end - patch.start,
            device.paced(Work.REPAIR),
            span -> {
              device.counters.valueDiskReads += span.diskReads();
              if (span.worst() == Verdict.INTACT) {
                patch.load(span);
              } else {
                patch.giveUp();
              }
              loads.remove(patch);
              load.waiters.forEach(Runnable::run);
              load.segment.pins--;
              startMore();
            });
  }

  private @Nullable Patch patchOf(StoredValue value) {
    Patch patch = isSmall(value) ? patches.get(keyOf(value)) : null;
    return patch != null && patch.serves(value) ? patch : null;
  }

  private long keyOf(StoredValue value) {
    return ((long) Location.segment(value.location()) << 16) + value.offset() / patchBytes;
  }

  private static boolean isSmall(StoredValue value) {
    return value.valueBytes() >= 0 && value.storedBytes() <= Patch.MAX_STORED_BYTES;
  }

  /** How far the walk has come in one partition. */
  private static final class Cursor {
    final int partition;
    long sequence;

    Cursor(int partition) {
      this.partition = partition;
    }
  }

  /**
   * Finds the places. They count only once it has ended, since a patch is read only once. It goes
   * through all partitions abreast, and so through the log once, which keeps its patches at hand.
   */
  private final class Walk {
    private final Map<Long, Patch> found = new HashMap<>();
    private final ArrayDeque<Cursor> cursors = new ArrayDeque<>();
    private int entriesLeft;

    Walk(List<Integer> partitions) {
      partitions.forEach(partition -> cursors.add(new Cursor(partition)));
    }

    void schedule() {
      device.paced(Work.REPAIR).step(Cost.CPU_ONLY, this::step);
    }

    private void step() {
      if (walk != this) {
        return;
      }
      for (int turn = 0;
          turn < ENTRIES_PER_SLICE / ENTRIES_PER_TURN && !cursors.isEmpty();
          turn++) {
        Cursor cursor = cursors.removeFirst();
        entriesLeft = ENTRIES_PER_TURN;
        if (!index.walk(cursor.partition, cursor.sequence, ref -> visit(cursor, ref))) {
          cursors.add(cursor);
        }
      }
      if (cursors.isEmpty()) {
        patches = found;
        idleTicks = 0;
        walk = null;
      } else {
        schedule();
      }
    }

    private boolean visit(Cursor cursor, int ref) {
      StoredValue value = StoredValue.of(cursor.partition, index.entries, ref);
      cursor.sequence = value.sequence();
      if (isSmall(value) && !index.cached.holds(ref)) {
        int base = value.offset() / patchBytes * patchBytes;
        found.computeIfAbsent(keyOf(value), _ -> new Patch(base)).add(value);
      }
      return --entriesLeft > 0;
    }
  }
}
