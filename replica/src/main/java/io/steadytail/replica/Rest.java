package io.steadytail.replica;

import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.PartitionState;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.peer.Peer;
import io.steadytail.replica.peer.Standing;
import java.util.Map;

/**
 * Lets a whole replica skip its ticks while all three members are well. It is tuning only: a tick
 * that comes late costs time, and no answer depends on it.
 */
final class Rest {
  private static final Peer[] AWAKE = {};

  private final Partition partition;
  private final ShardContext shard;
  private final Map<Integer, Standing> lastShown;
  private Peer[] watched = AWAKE;
  private long untilNanos;

  Rest(Partition partition, Map<Integer, Standing> lastShown) {
    this.partition = partition;
    this.shard = partition.shard;
    this.lastShown = lastShown;
  }

  /** It touches nothing of the partition's, since each of its objects is a cache miss. */
  boolean lasts() {
    for (Peer peer : watched) {
      if (!peer.isWell() || shard.peers().isMissed(peer.node())) {
        return false;
      }
    }
    return watched.length > 0 && shard.now() - untilNanos < 0;
  }

  /** Rests if it may. Failed writes and expired keys are looked for after a retry interval. */
  void takeUntil(long dueNanos) {
    if (isSettled()) {
      long now = shard.now();
      untilNanos = now + Math.min(dueNanos - now, shard.settings().retryInterval().toNanos());
      watched = partition.sources().stream().map(partition::peer).toArray(Peer[]::new);
    }
  }

  /** Call it after hearing from a holder. */
  void endIfUnsettled() {
    if (watched.length > 0 && !isSettled()) {
      end();
    }
  }

  void end() {
    watched = AWAKE;
  }

  private boolean isSettled() {
    PartitionState state = partition.state;
    for (int node : partition.sources()) {
      Standing shown = lastShown.get(node);
      if (shown == null || !shown.whole() || partition.peer(node) == null) {
        return false;
      }
    }
    return !partition.isSaving()
        && state.placement().phase() == Placement.Phase.STABLE
        && !state.fence().excludesSomeone()
        && state.reserved() == state.fence().term();
  }
}
