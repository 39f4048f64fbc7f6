package io.steadytail.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cli.admin.SimulatedNodes.Machine;
import io.steadytail.cluster.admin.ClusterStatus;
import io.steadytail.testkit.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatusInACutTest {
  private final SimulatedNodes cluster = new SimulatedNodes();

  @Test
  void nodesThatAllRestartedAndWaitAcrossACutBlameTheNetwork() throws Exception {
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

    String promise = "status names the remedy";
    KnownBug.expectFailure(
        promise,
        () ->
            assertThat(inTheCut.problems())
                .as(promise)
                .anyMatch(problem -> problem.remedy().contains("network")));
  }
}
