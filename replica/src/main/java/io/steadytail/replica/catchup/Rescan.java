package io.steadytail.replica.catchup;

import static java.util.Objects.requireNonNull;

import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Digest;
import io.steadytail.engine.KeyOrder;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;
import java.util.function.BooleanSupplier;

/**
 * Compares every version with a peer's, a range of keys at a time. That finds whatever a bug may
 * have hidden behind a cursor.
 */
record Rescan(Partition partition, int source, BooleanSupplier wanted, Runnable done) {
  /** Well under {@link Source#PAGES_COMPARED}, since the peer may have more keys in the range. */
  private static final int PAGES_PER_RANGE = 3;

  void start() {
    compareFrom(0);
  }

  private void compareFrom(long place) {
    ShardContext shard = partition.shard;
    int count = PAGES_PER_RANGE * shard.settings().pageEntries();
    long salt = shard.loop().random().nextLong();
    Digest held = shard.store().replication().digests.ofRange(partition.id, place, count, salt);
    long next = requireNonNull(held.range()).to();
    new Pull(
            partition,
            source,
            Work.REPAIR,
            null,
            false,
            wanted,
            last -> {
              if (last == null && wanted.getAsBoolean()) {
                listEverything();
              } else if (last == null || next == KeyOrder.END) {
                done.run();
              } else {
                shard.pacer().submit(Work.REPAIR, Cost.CPU_ONLY, () -> compareFrom(next));
              }
            })
        .rescan(held);
  }

  /** The peer declines a range that differs by more than a page. */
  private void listEverything() {
    new Pull(partition, source, Work.REPAIR, null, false, wanted, _ -> done.run()).rescan(null);
  }
}
