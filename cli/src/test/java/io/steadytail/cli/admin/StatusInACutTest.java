package io.steadytail.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cli.admin.SimulatedNodes.Machine;
import io.steadytail.cluster.admin.ClusterStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatusInACutTest {
  private final SimulatedNodes cluster = new SimulatedNodes();

  @Test
  void nodesThatAllRestartedAndWaitAcrossACutBlameTheNetwork() {
    for (String peer : List.of("b", "c")) {
      cluster.network.cut("a", peer);
      cluster.network.cut(peer, "a");
    }
    cluster.machines.forEach(Machine::kill);
    cluster.machines.forEach(Machine::start);
    cluster.runFor(120);
    ClusterStatus inTheCut = cluster.status();
    assertThat(inTheCut.unavailablePartitions()).isEqualTo(inTheCut.partitions());

    cluster.network.heal();
    cluster.runFor(60);
    assertThat(cluster.status().healthy()).isTrue();

    assertThat(inTheCut.problems()).anyMatch(problem -> problem.remedy().contains("network"));
  }
}
