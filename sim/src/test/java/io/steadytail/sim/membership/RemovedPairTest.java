package io.steadytail.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.ClusterSettings;
import io.steadytail.cluster.join.Doorman;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.testkit.KnownBug;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Two nodes seal, die and are removed. They start again while the only other that they know is
 * down.
 */
class RemovedPairTest {
  private final Datacentre centre =
      Datacentre.of(1, 3, ClusterSettings.defaults().withPartitions(8));
  private final List<Machine> pair = List.of(centre.node(0), centre.node(1));
  private final List<Endpoint> firstSeeds = centre.seeds();
  private List<Machine> successors;

  @BeforeEach
  void replaceThePair() {
    Machine third = centre.node(2);
    third.kill();
    centre.runFor(10);
    pair.forEach(Machine::kill);
    third.start();
    centre.runFor(10);
    centre.remove(pair.get(0), pair.get(1));
    successors = centre.build(2);
    successors.forEach(Machine::start);
    centre.runFor(20);
    centre.command(admin -> admin.acceptLoss(List.of("node-0", "node-1")));
    centre.awaitBalanced();
    third.kill();
  }

  @Test
  void nodesThatTheyNeverKnewTellThemOfTheirRemoval() {
    pair.forEach(machine -> machine.start(firstSeeds, List.of()));
    centre.runFor(10);

    assertThat(pair)
        .allMatch(machine -> Doorman.removedMessage(machine.name).equals(machine.failure));
  }

  /** An open bug: until then they can't tell this from a restart while the third is still down. */
  @Test
  void theyServeNothingBeforeTheyAreTold() throws Exception {
    centre.split(pair, successors);
    pair.forEach(machine -> machine.start(firstSeeds, List.of()));
    centre.runFor(10);

    String reason = "removed nodes that vote";
    KnownBug.expectFailure(
        reason,
        () ->
            assertThat(pair)
                .as(reason)
                .noneMatch(
                    machine -> machine.started && machine.node.replicas(0).status().whole() > 0));
  }
}
