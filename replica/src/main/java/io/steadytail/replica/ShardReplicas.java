package io.steadytail.replica;

import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.peer.AcceptedLoss;
import java.util.Map;
import java.util.function.Consumer;

/** What the rest of a node asks of one shard's replicas, on that shard's loop. */
public interface ShardReplicas {
  /**
   * Creates this shard's partitions as good, empty disks. Only the step that creates a cluster
   * calls it, before any {@link #onMap}. Partitions that exist already are left alone.
   */
  void found(ClusterMap firstMap, Runnable durable);

  /**
   * Follows the map. Nothing is served before the first call, and after a removal only copies are.
   */
  void onMap(ClusterMap map);

  /** Lets the partitions that it lists go on without whatever only its disks held (R4). */
  void acceptLoss(LossOrder order);

  /** Erases the copies that an accepted loss went on without. */
  void discardSetAside();

  /** What the store has to give, after these losses by partition and those that it knows of. */
  Inventory copies(Map<Integer, AcceptedLoss> losses);

  ShardStatus status();

  /** The same, over a few turns of the loop, so that no request waits long for it. */
  void statusGently(Consumer<ShardStatus> done);

  /** The placement of each partition that this shard holds or once held, whatever the map says. */
  Map<Integer, Placement> placements();

  /**
   * Hears how this node fares as a newcomer (R6), which is repeated until the placement changes,
   * and if its part has moved to another process.
   */
  interface MoveListener {
    /** The bulk copy of this {@code COPYING} epoch is done, so the map may swap. */
    void copied(int partition, int epoch);

    /** It holds every value of this {@code SWAPPED} epoch, so the map may promote it. */
    void ready(int partition, int epoch);

    /** A process on that disk has taken over the node's id, so this one must end (R10). */
    void superseded(long disk);
  }
}
