package io.steadytail.replica.partition;

import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.quorum.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * The stamp under which a voter answers reads while a change of its state waits for the disk (R2).
 *
 * <p>It is the last one that was saved. No standing and no acknowledgement has shown the change
 * yet, so to everyone else its cause might as well still be in the network.
 *
 * <p>But a fence that a peer has saved is shown at once, or their votes would not combine. A read
 * leaves nothing behind that a crash could take back, and any later start fences above that peer.
 */
final class ReadStamp {
  private final Partition partition;
  private @Nullable Stamp stamp;
  private @Nullable Placement placement;
  private boolean sealed;

  ReadStamp(Partition partition) {
    this.partition = partition;
  }

  /** Null if the saved state gave the replica no vote. */
  @Nullable Stamp get() {
    return stamp;
  }

  /** Whether it held every acknowledged write under that stamp. */
  boolean wasSealed() {
    return sealed;
  }

  /** For a voter that knows every version, and has no change unsaved. */
  void onSaved() {
    stamp = partition.stamp();
    placement = partition.state.placement();
    sealed = partition.boundsReads();
  }

  void onPeersFence() {
    if (stamp != null
        && stamp.fence() != partition.stamp().fence()
        && partition.state.placement().equals(placement)) {
      stamp = stamp.withFence(partition.stamp().fence());
      sealed = false;
    }
  }

  void forget() {
    stamp = null;
  }
}
