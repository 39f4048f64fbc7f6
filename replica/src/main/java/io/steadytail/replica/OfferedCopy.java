package io.steadytail.replica;

import io.steadytail.engine.Store;
import io.steadytail.replica.catchup.Worth;
import io.steadytail.replica.partition.DiskTrust;
import io.steadytail.replica.partition.PartitionState;
import io.steadytail.replica.peer.AcceptedLoss;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a store has of a partition, as an accepted loss counts it and then reads it (R11).
 *
 * @param recorded the last loss in its state
 * @param purgedUpTo a key that it lacks has no live version up to this counter, if its disk is
 *     sound
 */
record OfferedCopy(
    Store store, int partition, DiskTrust trust, AcceptedLoss recorded, long purgedUpTo) {

  /**
   * @param holdings null on a node that was removed before it started
   */
  static OfferedCopy of(Store store, int partition, @Nullable Holdings holdings) {
    PartitionState state = holdings == null ? saved(store, partition) : holdings.stateOf(partition);
    return state == null
        ? new OfferedCopy(store, partition, DiskTrust.INCOMPLETE, AcceptedLoss.NONE, 0)
        : new OfferedCopy(
            store,
            partition,
            state.trust(),
            state.watermarks().loss(),
            Math.min(state.eras().forgotten(), state.purges().completeUpTo()));
  }

  /**
   * @param last the last loss that the asker knows of
   */
  Worth worthAfter(AcceptedLoss last) {
    return Worth.ofOffered(trust, last.leftOut(store.replication(), partition, recorded));
  }

  /**
   * Zero if its lack of a key proves nothing. An old snapshot's does, since every later write ranks
   * above its purges. Those after a loss need not.
   */
  long purgedUpToAfter(AcceptedLoss last) {
    boolean isSound = trust == DiskTrust.GOOD && !store.integrity().hasLostKeys();
    boolean knowsLast = recorded.mark() >= last.mark() && !recorded.hasPartedFrom(last);
    return isSound && knowsLast ? purgedUpTo : 0;
  }

  void addTo(Inventory inventory, AcceptedLoss last) {
    if (recorded.mark() > 0) {
      inventory.losses().put(partition, recorded);
    }
    if (!Holdings.hasItems(store, partition)) {
      return;
    }
    long mark = store.replication().lossMark(partition);
    if (mark > 0) {
      // This much outlasts damage that takes the state.
      inventory.losses().putIfAbsent(partition, new AcceptedLoss(mark, List.of()));
    }
    if (worthAfter(last).givesValues()) {
      inventory.values().put(partition, store.size(partition).values());
    } else {
      inventory.givenUp().add(partition);
    }
  }

  private static @Nullable PartitionState saved(Store store, int partition) {
    byte[] saved = store.replication().recoveredStates().get(partition);
    return saved == null ? null : PartitionState.decode(saved);
  }
}
