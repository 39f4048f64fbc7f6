package io.steadytail.replica.purge;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Entry;
import io.steadytail.engine.Store;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;
import java.util.List;

/**
 * Turns expired values into tombstones, so that their space comes back though nobody reads them.
 */
public final class ExpirySweep {
  private static final int KEYS_PER_SLICE = 128;
  private static final int TOMBSTONE_BYTES = 80;

  /** One key in so many is looked at, to estimate how many have expired. */
  private static final int KEYS_PER_SAMPLE = 256;

  private static final int LEAST_SAMPLES = 4;

  private final Partition partition;
  private final ShardContext shard;
  private final SweepTimes times;
  private boolean busy;
  private boolean anyExpire;
  private boolean hasKeysLeft;
  private long dueSinceNanos;

  public ExpirySweep(Partition partition) {
    this.partition = partition;
    this.shard = partition.shard;
    this.times = new SweepTimes(partition);
  }

  public void tick() {
    partition.time.tick();
    if (busy) {
      return;
    }
    int most = shard.debtBook().widen(Work.COMPACTION, KEYS_PER_SLICE);
    anyExpire = !shard.store().expired(partition.id, Long.MAX_VALUE - 1, 1).isEmpty();
    List<Entry> due = anyExpire ? expired(most) : List.of();
    hasKeysLeft = !due.isEmpty();
    if (hasKeysLeft) {
      busy = true;
      long lateMillis = partition.time.agreedMillis() - due.getFirst().expiresAtMillis();
      dueSinceNanos = shard.now() - MILLISECONDS.toNanos(Math.min(lateMillis, Integer.MAX_VALUE));
      var cost = new Cost(0, 0, (long) due.size() * TOMBSTONE_BYTES, 0);
      shard.pacer().submit(Work.COMPACTION, cost, () -> sweep(most));
    }
  }

  /** When it next needs a tick, or {@code latestNanos} if that is sooner. */
  public long dueNanos(long latestNanos) {
    long nextNanos = anyExpire ? times.nextNanos() : latestNanos;
    return nextNanos - latestNanos < 0 ? nextNanos : latestNanos;
  }

  public boolean hasKeysLeft() {
    return hasKeysLeft;
  }

  /** When the next of those expired. */
  public long dueSinceNanos() {
    return dueSinceNanos;
  }

  /** From a sample, since counting them would cost half as much as sweeping them. */
  public long estimateKeysLeft() {
    Store.PartitionSize size = shard.store().size(partition.id);
    long keys = size.values() + size.tombstones();
    int samples = Math.clamp(keys / KEYS_PER_SAMPLE, LEAST_SAMPLES, 8 * KEYS_PER_SLICE);
    List<Entry> sample = shard.store().scan(partition.id, 0, samples).entries();
    long nowMillis = partition.time.agreedMillis();
    long expired = sample.stream().filter(entry -> entry.hasExpiredBy(nowMillis)).count();
    return keys * expired / Math.max(1, sample.size());
  }

  private void sweep(int most) {
    // Looked up again: an entry from before the wait may have been deleted and purged since.
    List<Entry> entries = expired(most);
    boolean more =
        entries.stream().allMatch(entry -> partition.expire(entry, Work.COMPACTION))
            && entries.size() == most;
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

  private List<Entry> expired(int most) {
    if (!partition.isWhole() || !partition.endsLives()) {
      return List.of();
    }
    return shard.store().expired(partition.id, times.lastMillis(), most).stream()
        .filter(
            entry ->
                !partition.records.pins(entry.key()) && !partition.slots.isClaimed(entry.key()))
        .toList();
  }
}
