package io.steadytail.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cli.admin.SimulatedNodes.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;

class EarlyAcceptanceTest {
  private static final List<String> LOST = List.of("b", "c");

  private final SimulatedNodes cluster = new SimulatedNodes();

  @Test
  void theWaitEndsThoughANodeJoinsJustAfterTheLossIsAccepted() throws Exception {
    cluster.machines.stream().skip(1).forEach(Machine::kill);
    cluster.await(cluster.admin().remove(LOST));
    cluster.runFor(5);
    cluster.add("d");
    for (int second = 0; second < 60 && cluster.status().nodes().size() < 4; second++) {
      cluster.runFor(1);
    }

    cluster.await(cluster.admin().awaitLeases(true));
    cluster.await(cluster.admin().acceptLoss(LOST));
    cluster.add("e");
    cluster.runFor(60);
    int waiting = cluster.status().unavailablePartitions();
    cluster.await(cluster.admin().acceptLoss(LOST));
    cluster.runFor(60);
    assertThat(cluster.status().healthy()).isTrue();

    assertThat(waiting).as("partitions that wait after one acceptance").isZero();
  }
}
