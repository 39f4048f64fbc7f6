package io.steadytail.replica.catchup;

import io.steadytail.core.pace.Work;
import io.steadytail.protocol.map.Member;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.seal.Seal;

/**
 * The pull from the partner that completes a seal. Until it ends, a restart of either stops the
 * partition, so it doesn't wait in line with routine repair, which a busy node all but halts.
 */
public final class SealPull {
  private final Partition partition;
  private final ShardContext shard;
  private final Seal seal;
  private long notBeforeNanos;
  private int life;
  private boolean busy;

  public SealPull(Partition partition, Seal seal) {
    this.partition = partition;
    this.shard = partition.shard;
    this.seal = seal;
    this.notBeforeNanos = shard.now();
  }

  public void tick() {
    int partner = busy || shard.now() - notBeforeNanos < 0 ? Member.NONE : seal.partnerToPull();
    if (partner != Member.NONE) {
      busy = true;
      int mine = life;
      shard.sealTurns().take(release -> pull(partner, mine, release));
    }
  }

  public void cancel() {
    life++;
  }

  private void pull(int partner, int mine, Runnable release) {
    new Pull(
            partition,
            partner,
            Work.REPAIR,
            null,
            false,
            () -> mine == life,
            last -> {
              busy = false;
              release.run();
              // With a claim open, the partner alone may remember a decided entry (S10).
              if (last != null && mine == life && partition.slots.oldClaims().isEmpty()) {
                seal.onPulled(partner, last);
              } else if (partition.isStarved()) {
                notBeforeNanos = shard.now() + 5 * shard.settings().retryInterval().toNanos();
              }
            })
        .start();
  }
}
