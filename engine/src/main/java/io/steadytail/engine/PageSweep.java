package io.steadytail.engine;

import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.PagedValues.View;
import io.steadytail.engine.index.Entries;
import io.steadytail.engine.index.Index;
import io.steadytail.engine.index.Root;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Removes the pages that no head needs. Peers never see pages, so that takes no tombstones.
 *
 * <p>An expired value's pages stay as long as its tombstone. Two other replicas may have renewed
 * the value just in time, and their patch needs its base (P3).
 *
 * <p>Pages go from the last to the first, and then their root. So whatever a crash leaves of them
 * is found again from the root.
 */
final class PageSweep {
  private static final int STEPS_PER_SLICE = 256;
  private static final long ROOM_WAIT_NANOS = 100_000_000;

  private record Key(int partition, ByteBuffer bytes) {}

  private final Parts parts;
  private final Index index;
  private final Entries entries;
  private final Writes writes;
  private final PagedValues values;
  private final SequencedSet<Key> suspects = new LinkedHashSet<>();

  private final Map<Key, Staging> stagings = new LinkedHashMap<>();
  private final Map<Key, Integer> idleSwept = new HashMap<>();

  /** How far it has looked through the roots that were there at the opening. */
  private int placeSurveyed;

  private long sequenceSurveyed;
  private boolean busy;

  PageSweep(Parts parts, Writes writes, PagedValues values) {
    this.parts = parts;
    this.writes = writes;
    this.values = values;
    index = parts.index;
    entries = index.entries;
  }

  void start() {
    placeSurveyed = index.nextPartition(Records.END);
    schedule();
  }

  /** Call it after a change that may leave some of the key's pages unused. */
  void suspect(int partition, byte[] key) {
    parts.log.whenDurable(
        () -> {
          suspects.add(new Key(partition, ByteBuffer.wrap(key)));
          schedule();
        });
  }

  private void schedule() {
    if (!busy && (placeSurveyed != Index.NONE || !suspects.isEmpty())) {
      busy = true;
      parts.device.paced(Work.COMPACTION).step(Cost.CPU_ONLY, this::slice);
    }
  }

  private void slice() {
    int steps = writes.roomToRemove(STEPS_PER_SLICE);
    if (steps == 0) {
      parts.device.after(ROOM_WAIT_NANOS, this::resume);
      return;
    }
    if (suspects.isEmpty()) {
      survey();
    }
    while (steps > 0 && !suspects.isEmpty()) {
      steps -= 1 + sweep(suspects.getFirst(), steps);
    }
    parts.device.soon(this::resume);
  }

  private void resume() {
    busy = false;
    schedule();
  }

  private void survey() {
    int place = placeSurveyed;
    boolean ended =
        index.walkTombstonesAfter(
            place,
            sequenceSurveyed,
            ref -> {
              sequenceSurveyed = entries.sequence(ref);
              byte[] key = Root.ownerOf(entries.key(ref));
              suspects.add(new Key(Records.owner(place), ByteBuffer.wrap(key)));
              return suspects.size() < STEPS_PER_SLICE;
            });
    if (ended) {
      placeSurveyed = index.nextPartition(place + 1);
      sequenceSurveyed = 0;
    }
  }

  /** Returns how many entries it has removed. */
  @SuppressWarnings("ByteBufferBackingArray")
  private int sweep(Key suspect, int most) {
    int partition = suspect.partition;
    byte[] key = suspect.bytes.array();
    if (!stagings.containsKey(suspect)) {
      int looked = sweepIdle(suspect, most);
      if (looked > 0) {
        return looked;
      }
    }
    Root root = values.rootOf(partition, key, View.DURABLE);
    boolean isUsed = root != null && values.isUsed(partition, key, root);
    if (root == null || (!isUsed && !root.equals(values.rootOf(partition, key, View.ACCEPTED)))) {
      suspects.remove(suspect);
      if (root != null) {
        suspect(partition, key); // A patch that is on its way to the disk may rest on them.
      }
      return 0;
    }
    int first = isUsed ? root.pageCount() : 0;
    int end = endOfPages(partition, key, root, first);
    int removed = Math.min(most, end - first);
    for (int number = end - 1; number >= end - removed; number--) {
      remove(partition, key, root.bank() | number);
    }
    if (removed == end - first) {
      suspects.remove(suspect);
      if (!isUsed) {
        remove(partition, key, Root.NUMBER);
      }
    }
    return removed;
  }

  /** An idle bank may have gaps. Returns how many of its places it has looked at. */
  @SuppressWarnings("ByteBufferBackingArray")
  private int sweepIdle(Key suspect, int most) {
    int partition = suspect.partition;
    byte[] key = suspect.bytes.array();
    Root idle = values.idleOf(partition, key, View.DURABLE);
    if (idle == null || !idle.equals(values.idleOf(partition, key, View.ACCEPTED))) {
      idleSwept.remove(suspect);
      return 0; // Whoever has changed it suspects the key again.
    }
    int from = idleSwept.getOrDefault(suspect, 0);
    int to = Math.min(idle.pageCount(), from + most);
    for (int number = from; number < to; number++) {
      remove(partition, key, idle.bank() | number);
    }
    idleSwept.put(suspect, to);
    if (to == idle.pageCount()) {
      idleSwept.remove(suspect);
      remove(partition, key, Root.IDLE);
    }
    return Math.max(1, to - from);
  }

  void remove(int partition, byte[] key, int number) {
    int place = Records.pagesOf(partition);
    int ref = index.find(place, Root.keyOf(key, number));
    if (ref != Index.NONE) {
      writes.remove(writes.removal(place, ref));
    }
  }

  int endOfPages(int partition, byte[] key, Root root) {
    return endOfPages(partition, key, root, 0);
  }

  /** The first number from this one on that has no entry. There are no gaps. */
  private int endOfPages(int partition, byte[] key, Root root, int first) {
    int place = Records.pagesOf(partition);
    IntPredicate exists = number -> index.find(place, root.keyOfPage(key, number)) != Index.NONE;
    int end = first;
    for (int stride = 1 << 24; stride > 0 && exists.test(end); stride /= 2) {
      end += exists.test(end + stride - 1) ? stride : 0;
    }
    return end;
  }

  /** Null while the key's idle bank is in use, or has yet to be emptied. */
  @Nullable Staging open(int partition, byte[] key) {
    var name = new Key(partition, ByteBuffer.wrap(key));
    if (stagings.containsKey(name) || values.idleOf(partition, key, View.ACCEPTED) != null) {
      return null;
    }
    var staging = new Staging(writes, partition, key);
    stagings.put(name, staging);
    return staging;
  }

  void onClosed(Staging staging) {
    stagings.remove(new Key(staging.partition, ByteBuffer.wrap(staging.key)));
    suspect(staging.partition, staging.key);
  }

  void onDrop(int partition) {
    idleSwept.keySet().removeIf(key -> key.partition == partition);
    stagings.values().stream()
        .filter(staging -> staging.partition == partition)
        .toList()
        .forEach(Staging::close);
  }
}
