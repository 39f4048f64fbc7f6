package io.steadytail.engine;

import io.steadytail.engine.format.Change.Put;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The newest put of each key that is accepted but not yet durable. The puts are their own entries
 * in a table with linear probing, so it allocates nothing for each.
 */
final class PendingPuts {
  private static final int USUAL_SLOTS = 1024;

  /**
   * For an array of 256 KiB the collector takes 32 MiB in one piece, and may grow the heap to get
   * it. That stalls the loop just when a backlog has made the table large.
   */
  private static final int SLOTS_PER_ARRAY = 16_384;

  private @Nullable Put[][] slots = newSlots(USUAL_SLOTS);
  private int slotCount = USUAL_SLOTS;
  private int size;

  @Nullable Put get(int partition, long hash, byte[] key) {
    return at(slotOf(partition, hash, key));
  }

  void add(Put put) {
    int slot = slotOf(put.partition(), put.hash(), put.item().key());
    size += at(slot) == null ? 1 : 0;
    set(slot, put);
    if (size > slotCount / 2) {
      rebuild(2 * slotCount, _ -> true);
    }
  }

  /** The put is now durable. */
  void settle(Put put) {
    int slot = slotOf(put.partition(), put.hash(), put.item().key());
    Put newest = at(slot);
    if (newest != null && newest.sequence() == put.sequence()) {
      vacate(slot);
    }
  }

  void drop(int partition) {
    if (size > 0) {
      rebuild(slotCount, put -> put.partition() != partition);
    }
  }

  /** The key's slot, or the free one that it would take. */
  private int slotOf(int partition, long hash, byte[] key) {
    int mask = slotCount - 1;
    for (int slot = (int) hash & mask; ; slot = (slot + 1) & mask) {
      Put put = at(slot);
      if (put == null
          || (put.hash() == hash
              && put.partition() == partition
              && Arrays.equals(put.item().key(), key))) {
        return slot;
      }
    }
  }

  /** Moves later puts back, so that no search stops at the hole. */
  private void vacate(int slot) {
    int mask = slotCount - 1;
    int hole = slot;
    for (int next = (slot + 1) & mask; ; next = (next + 1) & mask) {
      Put put = at(next);
      if (put == null) {
        break;
      }
      if (((next - (int) put.hash()) & mask) >= ((next - hole) & mask)) {
        set(hole, put);
        hole = next;
      }
    }
    set(hole, null);
    if (--size == 0 && slotCount > USUAL_SLOTS) {
      slots = newSlots(USUAL_SLOTS);
      slotCount = USUAL_SLOTS;
    }
  }

  private void rebuild(int newCount, Predicate<Put> kept) {
    @Nullable Put[][] old = slots;
    slots = newSlots(newCount);
    slotCount = newCount;
    size = 0;
    for (@Nullable Put[] array : old) {
      for (Put put : array) {
        if (put != null && kept.test(put)) {
          add(put);
        }
      }
    }
  }

  private @Nullable Put at(int slot) {
    return slots[slot / SLOTS_PER_ARRAY][slot % SLOTS_PER_ARRAY];
  }

  private void set(int slot, @Nullable Put put) {
    slots[slot / SLOTS_PER_ARRAY][slot % SLOTS_PER_ARRAY] = put;
  }

  private static @Nullable Put[][] newSlots(int count) {
    return new Put[Math.ceilDiv(count, SLOTS_PER_ARRAY)][Math.min(count, SLOTS_PER_ARRAY)];
  }
}
