package io.steadytail.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cli.admin.SimulatedNodes.Machine;
import io.steadytail.cluster.admin.ClusterStatus;
import io.steadytail.cluster.wire.Control;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatusInACutTest {
  private final SimulatedNodes cluster = new SimulatedNodes();

  @Test
  void aMapThatACutLeavesWithoutALeaderIsNotSaidToGetOneByItself() {
    for (Machine from : cluster.machines) {
      cluster.machines.stream()
          .filter(to -> !to.equals(from))
          .forEach(to -> cluster.network.cut(from.name, to.name));
    }
    cluster.runFor(100);

    List<String> remedies =
        cluster.status().warnings().stream()
            .filter(warning -> warning.what().contains("the map has no leader"))
            .map(ClusterStatus.Problem::remedy)
            .toList();

    assertThat(remedies).singleElement().asString().contains("check the network");
  }

  @Test
  void aNodeThatOnlyTheLeaderMissesIsNamed() {
    String node = "a".equals(cluster.status().leader()) ? "b" : "a";
    cluster.network.addFilter(
        (_, to, message, _) -> !(to.host().equals(node) && message instanceof Control.Roll));
    cluster.runFor(40);

    assertThat(cluster.status().warnings())
        .anyMatch(
            warning -> warning.what().endsWith("doesn't reach " + node) && warning.needsOperator());
  }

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
    assertThat(inTheCut.toJson()).doesNotContain("it ends by itself");
  }
}
