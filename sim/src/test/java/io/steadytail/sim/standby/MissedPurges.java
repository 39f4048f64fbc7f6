package io.steadytail.sim.standby;

import io.steadytail.replica.ShardReplicas;
import io.steadytail.replica.ShardStatus.Behind;
import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.replica.partition.DiskTrust;
import io.steadytail.replica.partition.PartitionState;
import io.steadytail.sim.cluster.Regions;
import io.steadytail.sim.cluster.SimCluster;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.standby.Roles;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The runbook for the one outage of these runs that needs an operator: a node restarts without
 * proof, beside a copy that has missed a purge. The guarantees say that {@code accept-loss} then
 * loses no write, so no key is excused. Any other wait for an operator fails the run.
 */
final class MissedPurges {
  /** Some of these waits end by themselves. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private static final Duration POLL = Duration.ofMillis(500);

  private final Regions regions;
  private final Predicate<SimNode> isWiped;
  private final Set<SimCluster> hadALoss = new HashSet<>();
  private boolean accepted;

  /**
   * @param isWiped whether a node has yet to rebuild its disk
   */
  MissedPurges(Regions regions, Predicate<SimNode> isWiped) {
    this.regions = regions;
    this.isWiped = isWiped;
  }

  /**
   * From now on it does as the status says: it accepts the loss, and discards what is set aside.
   */
  void watch(SimCluster cluster) {
    if (cluster.operator().isIdle()) {
      List<SimNode> named =
          cluster.members().stream()
              .filter(SimNode::hasStarted)
              .flatMap(node -> node.behind().stream().filter(copy -> isStuck(node, copy)))
              .flatMap(copy -> copy.nodes().stream())
              .distinct()
              .map(cluster::withId)
              .toList();
      if (!named.isEmpty()) {
        accepted = true;
        hadALoss.add(cluster);
        cluster.operator().acceptLoss(named);
      }
    }
    if (hadALoss.contains(cluster)) {
      cluster.members().stream()
          .filter(SimNode::hasStarted)
          .filter(node -> node.behind().stream().anyMatch(it -> it.stage() == Stage.SET_ASIDE))
          .forEach(node -> node.tellReplicas(ShardReplicas::discardSetAside));
    }
    regions.world.schedule(POLL.toNanos(), () -> watch(cluster));
  }

  /** An accepted loss closes a primary and stops the mirror, until these commands have run. */
  void goOn(SimCluster primary, SimCluster standby) {
    while (accepted) {
      accepted = false;
      regions.world.await(() -> primary.operator().isIdle() && standby.operator().isIdle());
      regions.finish(() -> regions.start(primary, Roles::open)).await();
      regions.finish(() -> regions.start(primary, standby, Roles::resync)).await();
    }
  }

  private boolean isStuck(SimNode node, Behind copy) {
    return copy.stage() == Stage.WAITING_FOR_OPERATOR
        && copy.forMillis() >= PATIENCE.toMillis()
        && copy.nodes().contains(node.id())
        && !isWiped.test(node)
        && trustOf(node, copy.partition()) == DiskTrust.STALE;
  }

  private static DiskTrust trustOf(SimNode node, int partition) {
    var states = node.storeOf(partition).replication().states(partition, partition + 1);
    return PartitionState.decode(states.get(partition)).trust();
  }
}
