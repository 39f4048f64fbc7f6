package io.steadytail.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.admin.ClusterStatus;
import io.steadytail.cluster.admin.ClusterStatus.NodeStatus;
import io.steadytail.cluster.admin.ClusterStatus.Problem;
import io.steadytail.cluster.wire.Control;
import io.steadytail.testkit.SimNetwork;
import org.junit.jupiter.api.Test;

/** Whole data is not yet health: the map's Raft group must be able to lose a disk too. */
class SeatHealthTest {
  private final Datacentre centre = Datacentre.of(3);

  @Test
  void aWipedSeatMustBeRemovedAndThenFilled() {
    SimNetwork.Filter unnoticed = block(Control.Description.class);
    SimNetwork.Filter uninvited = block(Control.Invite.class);
    centre.node(1).kill();
    centre.node(1).wipe();
    centre.node(1).start();
    expectOnly("node-1's seat in the map's Raft group is empty, and not replaced yet");
    centre.network.removeFilter(unnoticed);
    expectOnly("the map's Raft group is short of a seat");
    expectHealthWithout(uninvited);
  }

  @Test
  void aRemovedNodesSeatDoesNotHoldUpHealth() {
    centre.grow(1);
    Machine dead = centre.leader();
    dead.kill();
    centre.remove(dead);
    centre.await(status -> status.wholePartitions() == status.partitions());
    centre.runFor(2);
    assertThat(centre.status().healthy()).isTrue();
    assertThat(centre.seated()).hasSize(3).doesNotContain(dead);
  }

  private SimNetwork.Filter block(Class<? extends Control> kind) {
    SimNetwork.Filter filter = (_, _, message, _) -> !kind.isInstance(message);
    centre.network.addFilter(filter);
    return filter;
  }

  private void expectOnly(String problem) {
    centre.runFor(10);
    ClusterStatus status = centre.status();
    assertThat(status.wholePartitions()).isEqualTo(status.partitions());
    assertThat(status.healthy()).isFalse();
    assertThat(status.problems()).extracting(Problem::what).containsExactly(problem);
  }

  private void expectHealthWithout(SimNetwork.Filter filter) {
    centre.network.removeFilter(filter);
    centre.runFor(3);
    ClusterStatus status = centre.status();
    assertThat(status.healthy()).isTrue();
    assertThat(status.nodes()).allMatch(NodeStatus::seat);
  }
}
