package io.steadytail.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.ClusterSettings;
import io.steadytail.cluster.join.Doorman;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.testkit.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that could serve a partition by themselves die, are given up, and start again together. */
class RemovedPairTest {
  private static final ClusterSettings SMALL = ClusterSettings.defaults().withPartitions(8);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aSealedPairIsToldBeforeItServesThoughAllThatItKnowsAreDown(int seed) {
    Datacentre centre = Datacentre.of(seed, 3, SMALL);
    List<Endpoint> firstSeeds = centre.seeds();
    List<Machine> pair = replaceASealedPair(centre);

    assertEndWithoutVoting(centre, pair, firstSeeds);
  }

  @Test
  void soIsOneAmongManyRemovedNodes() {
    Datacentre centre = Datacentre.of(1, 3, SMALL);
    centre.grow(6);
    centre.remove(centre.machines.subList(3, 9).toArray(Machine[]::new));
    centre.await(status -> status.balanced() && centre.running().size() == 3);
    List<Endpoint> firstSeeds = centre.seeds();
    List<Machine> pair = replaceASealedPair(centre);

    assertEndWithoutVoting(centre, pair, firstSeeds);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void soAreAllThreeMembersOfAPartition(int seed) {
    Datacentre centre = Datacentre.of(seed, 7, SMALL);
    List<Machine> three =
        centre.map().placements().getFirst().members().stream()
            .map(id -> centre.named(centre.map().member(id).name()))
            .toList();
    three.forEach(Machine::kill);
    giveUp(centre, three);

    assertEndWithoutVoting(centre, three, three.stream().map(Machine::control).toList());
  }

  /** An open bug: cut off, they can't tell this from a restart while the third is still down. */
  @Test
  void aSealedPairThatNoMemberReaches() throws Exception {
    Datacentre centre = Datacentre.of(1, 3, SMALL);
    List<Endpoint> firstSeeds = centre.seeds();
    List<Machine> pair = replaceASealedPair(centre);
    centre.split(pair, centre.running());

    pair.forEach(machine -> machine.start(firstSeeds, List.of()));
    centre.runFor(10);

    String reason = "removed nodes that vote";
    KnownBug.expectFailure(
        reason, () -> assertThat(pair).as(reason).noneMatch(RemovedPairTest::isWholeOnAny));
  }

  /** Leaves running only nodes that the pair never knew. */
  private static List<Machine> replaceASealedPair(Datacentre centre) {
    List<Machine> pair = List.of(centre.node(0), centre.node(1));
    Machine third = centre.node(2);
    third.kill();
    centre.runFor(10);
    pair.forEach(Machine::kill);
    third.start();
    giveUp(centre, pair);
    third.kill();
    return pair;
  }

  private static void giveUp(Datacentre centre, List<Machine> dead) {
    centre.runFor(10);
    centre.remove(dead.toArray(Machine[]::new));
    centre.build(2).forEach(Machine::start);
    centre.runFor(20);
    centre.command(admin -> admin.acceptLoss(dead.stream().map(node -> node.name).toList()));
    centre.awaitBalanced();
  }

  /** They start, and the members' first calls are lost. */
  private static void assertEndWithoutVoting(
      Datacentre centre, List<Machine> removed, List<Endpoint> seeds) {
    BooleanSupplier anyIsWhole = () -> removed.stream().anyMatch(RemovedPairTest::isWholeOnAny);
    centre.split(removed, centre.running());
    removed.forEach(machine -> machine.start(seeds, List.of()));
    centre.world.runUntil(anyIsWhole, Duration.ofMillis(1500));
    centre.network.heal();
    centre.world.runUntil(anyIsWhole, Duration.ofSeconds(15));

    assertThat(removed)
        .noneMatch(RemovedPairTest::isWholeOnAny)
        .allMatch(machine -> Doorman.removedMessage(machine.name).equals(machine.failure));
  }

  /** The digest covers only the replicas that are open and whole. */
  private static boolean isWholeOnAny(Machine machine) {
    return machine.started && machine.node.replicas(0).status().membersDigest() != 0;
  }
}
