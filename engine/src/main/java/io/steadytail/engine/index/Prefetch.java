package io.steadytail.engine.index;

import io.steadytail.engine.Lookups;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Draws what a batch of lookups will read into the processor's caches. It changes nothing.
 *
 * <p>A lookup is a chain of loads that each miss. Java has no prefetch instruction, but a short
 * loop that takes one step of every chain has all their misses in flight together.
 */
final class Prefetch {
  private final IntFunction<@Nullable PartitionIndex> partitions;
  private final Pages pages;
  private final Entries entries;

  /** What the next step loads. */
  private final int[] spots = new int[Lookups.MAX];

  private final int[] refs = new int[Lookups.MAX];

  /** Keeps the compiler from dropping the loads. */
  @SuppressWarnings("UnusedVariable")
  private long touched;

  Prefetch(IntFunction<@Nullable PartitionIndex> partitions, Pages pages, Entries entries) {
    this.partitions = partitions;
    this.pages = pages;
    this.entries = entries;
  }

  void run(Lookups lookups) {
    touchTables(lookups);
    touchSlots(lookups);
    touchEntries(lookups);
    touchValues(lookups);
    if (lookups.replacesAny()) {
      touchOrders(lookups);
    }
  }

  private void touchTables(Lookups lookups) {
    long sum = 0;
    for (int i = 0; i < lookups.size(); i++) {
      PartitionIndex in = partitions.apply(lookups.partition(i));
      sum += in == null ? 0 : in.table.touch();
    }
    touched = sum;
  }

  private void touchSlots(Lookups lookups) {
    for (int i = 0; i < lookups.size(); i++) {
      PartitionIndex in = partitions.apply(lookups.partition(i));
      spots[i] = in == null ? 0 : in.table.homeRef(lookups.tag(i));
    }
    pages.touch(spots, lookups.size(), TagTable.SEARCH_BYTES);
  }

  private void touchEntries(Lookups lookups) {
    for (int i = 0; i < lookups.size(); i++) {
      PartitionIndex in = partitions.apply(lookups.partition(i));
      refs[i] = in == null ? Pages.NONE : in.table.first(lookups.tag(i));
      spots[i] = Math.max(0, refs[i]);
    }
    entries.touch(spots, lookups.size());
  }

  private void touchValues(Lookups lookups) {
    int count = 0;
    for (int i = 0; i < lookups.size(); i++) {
      spots[count] = refs[i];
      count += refs[i] != Pages.NONE && lookups.needsValue(i) ? 1 : 0;
    }
    entries.touchValues(spots, count);
  }

  private void touchOrders(Lookups lookups) {
    long sum = 0;
    for (int i = 0; i < lookups.size(); i++) {
      PartitionIndex in = partitions.apply(lookups.partition(i));
      spots[i] = in == null ? 0 : in.order.endRef();
      sum += in == null ? 0 : in.tally.entries() + in.order.touchEnd();
    }
    touched = sum;
    pages.touch(spots, lookups.size(), 0);
  }
}
