package io.steadytail.cluster;

import io.steadytail.cluster.wire.IndexLimit;
import io.steadytail.core.pace.Strain;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.replica.Inventory;
import io.steadytail.replica.LossOrder;
import io.steadytail.replica.ShardStatus;
import io.steadytail.replica.peer.AcceptedLoss;
import io.steadytail.replica.peer.Lease;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * What the control lane asks of the rest of its node. Calls and answers are on the control loop.
 */
public interface LocalNode {
  /**
   * Opens the stores and starts serving. It is called once.
   *
   * @param self with the number of the disk that this process runs on
   * @param founding whether this process helps to create the cluster, so that empty disks are good
   */
  void open(ClusterMap map, Member self, boolean founding, Runnable opened);

  void onMap(ClusterMap map);

  /** Its replicas may vote until then, under the last map that it was given. */
  void onLease(Lease lease);

  void acceptLoss(LossOrder order);

  /** Erases the copies that an accepted loss went on without. */
  void discardSetAside();

  /** Hands over what it has to give, after these losses by partition and those that it knows of. */
  void copies(Map<Integer, AcceptedLoss> losses, Consumer<Inventory> done);

  /** Hands over the status of each shard that is open. */
  void inspect(Consumer<List<ShardStatus>> done);

  /** Whether a cache is still being filled after the start. */
  boolean isWarming();

  /** Whether a store that has yet to open has long had nothing done by its disk. */
  boolean isOpeningStalled();

  /** Whether every process for scripts has failed to start. */
  boolean lacksLua();

  Strain strain();

  IndexLimit indexLimit();

  /** Hands over the ports that a Redis client is connected to. */
  void portsUsedBy(String client, Consumer<List<Integer>> done);

  /** Counters for {@code status}, as a record that becomes JSON. */
  void figures(Consumer<Record> done);

  /** The node must end, for a reason that is fit to show an operator. */
  void fail(String reason);

  /** The same, but it was removed or replaced, and should not be started again. */
  void dismiss(String reason);

  /** Turns on what a cluster version brings. The first call comes before {@link #open}. */
  void onClusterVersion(int version);
}
