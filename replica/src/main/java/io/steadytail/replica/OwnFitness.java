package io.steadytail.replica;

import io.steadytail.engine.Trouble;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.peer.Fitness;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether this shard steps aside, because it is sick (R12) or about to stop, which its
 * pongs then tell its peers.
 */
final class OwnFitness {
  private final ShardContext shard;
  private Trouble sickness = Trouble.NONE;
  private boolean leaving;
  private boolean probing;
  private @Nullable Runnable left;

  OwnFitness(ShardContext shard) {
    this.shard = shard;
  }

  /** Why it steps aside, if it does. */
  Trouble sickness() {
    return sickness;
  }

  /** Asks the others to seal this shard out, and says when they have, or can't. */
  void leave(Runnable done) {
    leaving = true;
    left = done;
    shard.peers().setOwnFitness(fitness());
  }

  void tick(List<Replica> replicas) {
    examine(replicas);
    if (!probing && !replicas.isEmpty() && shard.peers().awaitsProofOfStore()) {
      probe(replicas.getFirst());
    }
    Runnable done = left;
    if (done != null
        && (sickness.stopsLog() || replicas.stream().noneMatch(Replica::isWorthDelayingAStop))) {
      left = null;
      done.run();
    }
  }

  /**
   * Disks often fail together, and an idle store is slow to notice. A seal that it then began could
   * not be saved, and would hold back its reads too. So it first writes something that holds
   * nothing back.
   */
  private void probe(Replica replica) {
    long beganNanos = shard.now();
    probing = true;
    replica.partition.saveCursors();
    shard
        .store()
        .whenDurable(
            () -> {
              probing = false;
              shard.peers().noteStored(beganNanos);
            });
  }

  private void examine(List<Replica> replicas) {
    Trouble now = shard.store().trouble();
    // A full index still takes copies for a while, and is of more use with a vote than without.
    if (now == Trouble.INDEX_FULL && keepsUp(replicas)) {
      now = Trouble.NONE;
    }
    sickness = now;
    shard.peers().setOwnFitness(fitness());
  }

  /**
   * A shard that has stepped aside needs more to return, or it would come and go. It must return
   * once it has all, since only two well members leave out a third that holds up their purge.
   */
  private boolean keepsUp(List<Replica> replicas) {
    boolean hasRoom = shard.store().replication().hasRoomForCopy(true);
    boolean lacksNothing = replicas.stream().noneMatch(replica -> replica.partition.isStarved());
    return sickness == Trouble.INDEX_FULL
        ? hasRoom && lacksNothing && replicas.stream().allMatch(each -> each.partition.isWhole())
        : hasRoom || lacksNothing;
  }

  private Fitness fitness() {
    if (sickness.stopsLog()) {
      return Fitness.STOPPED;
    }
    if (leaving) {
      return Fitness.LEAVING;
    }
    return sickness == Trouble.NONE ? Fitness.WELL : Fitness.FULL;
  }
}
