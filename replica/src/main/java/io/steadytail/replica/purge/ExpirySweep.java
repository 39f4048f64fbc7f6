package io.steadytail.replica.purge;

import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Entry;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;
import java.util.List;

/**
 * Turns expired values into tombstones, so that their space comes back though nobody reads them.
 */
public final class ExpirySweep {
  private static final int KEYS_PER_SLICE = 128;
  private static final int TOMBSTONE_BYTES = 80;

  private final Partition partition;
  private final ShardContext shard;
  private boolean busy;

  public ExpirySweep(Partition partition) {
    this.partition = partition;
    this.shard = partition.shard;
  }

  public void tick() {
    partition.time.tick();
    if (busy
        || !partition.isWhole()
        || shard.store().expired(partition.id, Long.MAX_VALUE - 1, 1).isEmpty()) {
      return;
    }
    int due = expired().size();
    if (due > 0) {
      busy = true;
      shard
          .pacer()
          .submit(Work.COMPACTION, new Cost(0, 0, (long) due * TOMBSTONE_BYTES, 0), this::sweep);
    }
  }

  private void sweep() {
    // Looked up again: an entry from before the wait may have been deleted and purged since.
    List<Entry> entries = partition.isWhole() ? expired() : List.of();
    boolean more =
        entries.stream().allMatch(entry -> partition.expire(entry, Work.COMPACTION))
            && entries.size() == KEYS_PER_SLICE;
    shard
        .store()
        .whenDurable(
            () -> {
              busy = false;
              if (more) {
                tick();
              }
            });
  }

  private List<Entry> expired() {
    if (!partition.endsLives()) {
      return List.of();
    }
    return shard
        .store()
        .expired(partition.id, partition.time.agreedMillis(), KEYS_PER_SLICE)
        .stream()
        .filter(
            entry ->
                !partition.records.pins(entry.key()) && !partition.slots.isClaimed(entry.key()))
        .toList();
  }
}
