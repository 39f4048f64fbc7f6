package io.steadytail.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.cluster.admin.AdminClient;
import io.steadytail.cluster.admin.Loss;
import io.steadytail.cluster.admin.LossCost;
import io.steadytail.cluster.join.SpareMap;
import io.steadytail.cluster.wire.Control;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.testkit.SimNetwork;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What an operator is told before a loss is accepted. */
class AcceptLossTest {
  private static final List<String> ALL = List.of("node-0", "node-1", "node-2");

  private final Datacentre centre = Datacentre.of(3);

  @Test
  void theCostTellsWhatRemainsAndAskingChangesNothing() {
    assertThat(cost("node-1", "node-2").lines()).isEmpty();
    empty(1, 2);

    assertThat(cost("node-1", "node-2"))
        .isEqualTo(new LossCost(0, 32, 0, 0, 0, 0, List.of(), List.of(), List.of()));
    assertThat(cost("node-1"))
        .isEqualTo(new LossCost(0, 0, 0, 0, 0, 32, List.of("node-2"), List.of(), List.of()));
    empty(0);
    assertThat(cost("node-0", "node-1", "node-2"))
        .isEqualTo(new LossCost(0, 0, 0, 0, 32, 0, List.of(), List.of(), List.of()));
    centre.runFor(5);
    assertThat(centre.status().unavailablePartitions()).isEqualTo(32);
  }

  @Test
  void restartsBesideOneLostDiskAreSaidToLoseNothing() {
    centre.node(0).kill();
    centre.node(1).kill();
    empty(2);
    centre.node(0).start();
    centre.node(1).start();
    centre.runFor(10);

    assertThat(centre.status().problems())
        .anySatisfy(
            problem ->
                assertThat(problem.toString())
                    .contains("a copy is bad or gone, on node-2,", "this loses nothing"));
    assertThat(cost("node-0", "node-1", "node-2").lines())
        .containsExactly(
            "32 partitions keep two copies. They lose nothing, unless a node was put back to a"
                + " snapshot.");
  }

  @Test
  void theLostNodesNameCoversTheRestartsBesideIt() {
    centre.machines.forEach(Machine::kill);
    centre.node(2).wipe();
    centre.machines.forEach(Machine::start);
    centre.runFor(20);
    assertThat(centre.status().problems())
        .anyMatch(problem -> problem.remedy().endsWith("steadytail accept-loss node-2"));
    assertThat(cost("node-2").withTwoCopies()).isEqualTo(32);

    centre.command(admin -> admin.acceptLoss(List.of("node-2")));

    centre.await(status -> status.unavailablePartitions() == 0);
  }

  @Test
  void aNamedNodeThatIsSilentIsNotGivenUp() {
    empty(1, 2);
    centre.node(2).kill();

    assertThatThrownBy(() -> centre.command(admin -> admin.acceptLoss(List.of("node-1", "node-2"))))
        .hasMessageContaining("steadytail node remove node-2");
    assertThat(centre.map().present()).hasSize(3);
  }

  @Test
  void aNodeThatMissesTheOrderIsNamed() {
    empty(1, 2);
    List<String> lost = List.of("node-1", "node-2");
    SimNetwork.Filter deaf =
        (_, to, message, _) ->
            !(message instanceof Control.AcceptLoss && to.host().equals("node-2"));
    centre.network.addFilter(deaf);
    assertThatThrownBy(() -> centre.command(admin -> admin.acceptLoss(lost)))
        .hasMessageContaining("node-2 may not have heard");

    centre.network.removeFilter(deaf);
    centre.runFor(10);
    assertThat(centre.status().unavailablePartitions()).isZero();
    centre.command(admin -> admin.acceptLoss(lost));
  }

  @Test
  void aNewcomerThatMissesTheOrderLearnsOfItFromTheMemberThatIsLeft() {
    centre.grow(3);
    List<Machine> members = centre.membersOf(0);
    List<Machine> dead = members.subList(0, 2);
    List<String> names = dead.stream().map(machine -> machine.name).toList();
    List<String> survivors =
        IntStream.range(0, centre.map().placements().size())
            .mapToObj(centre::membersOf)
            .filter(three -> three.containsAll(dead))
            .flatMap(List::stream)
            .map(machine -> machine.name)
            .toList();
    dead.forEach(Machine::kill);
    centre.command(admin -> admin.remove(names));
    centre.runFor(30);
    centre.network.addFilter(
        (_, to, message, _) ->
            !(message instanceof Control.AcceptLoss) || survivors.contains(to.host()));

    assertThatThrownBy(() -> centre.command(admin -> admin.acceptLoss(names)))
        .hasMessageContaining("may not have heard");

    assertThat(centre.awaitBalanced().unavailablePartitions()).isZero();
  }

  @Test
  void soDoesOneThatJoinsLaterThoughNoMemberIsLeft() {
    SimNetwork.Filter noCopying = (_, _, message, _) -> !(message instanceof PeerMessage);
    centre.network.addFilter(noCopying);
    List<Machine> founders = List.copyOf(centre.machines);
    join(2);
    founders.forEach(Machine::kill);
    centre.command(admin -> admin.remove(ALL));
    centre.command(admin -> admin.awaitLeases(true));
    centre.command(admin -> admin.acceptLoss(ALL));

    join(1);
    centre.runFor(10);
    centre.network.removeFilter(noCopying);

    assertThat(centre.awaitBalanced().unavailablePartitions()).isZero();
  }

  @Test
  void forceIsNotNeededAgainForTheSameDisks() {
    List<Machine> pair = centre.allBut(centre.node(0));
    pair.forEach(Machine::kill);
    pair.forEach(Machine::wipe);
    pair.forEach(Machine::start);
    centre.await(_ -> pair.stream().allMatch(machine -> machine.started));
    assertThat(centre.command(AdminClient::forecastLeases).needsForce()).isTrue();
    centre.command(admin -> admin.awaitLeases(true));
    centre.command(admin -> admin.acceptLoss(ALL.subList(1, 3)));
    centre.awaitHealthy();

    empty(1, 2);

    assertThat(centre.command(AdminClient::forecastLeases).needsForce()).isFalse();
  }

  @Test
  void norForDisksThatWereReplacedInTurn() {
    for (Machine machine : centre.allBut(centre.node(0))) {
      machine.kill();
      machine.wipe();
      machine.start();
      centre.await(status -> machine.started && status.healthy());
    }

    empty(1, 2);

    assertThat(centre.command(AdminClient::forecastLeases).needsForce()).isFalse();
  }

  @Test
  void aRemovedNodeThatIsStartedAgainGivesItsCopies() {
    long values = writeAndRemoveFirstNode();
    Machine removed = centre.node(0);

    empty(1, 2);
    assertThat(cost("node-0", "node-1", "node-2"))
        .isEqualTo(new LossCost(0, 0, 0, 0, 32, 0, List.of(), List.of("node-0"), List.of()));

    removed.start();
    centre.runFor(5);
    assertThat(cost("node-0", "node-1", "node-2").keysInBadCopies()).isPositive().isEqualTo(values);
    centre.command(admin -> admin.acceptLoss(List.of("node-0", "node-1", "node-2")));
    centre.await(_ -> removed.failure != null);
    assertThat(valuesOn("node-1")).isEqualTo(values);
  }

  @Test
  void soDoesOneThatKnowsNoneOfThePresentNodesButAsSeeds() {
    long values = writeAndRemoveFirstNode();
    Machine removed = centre.node(0);
    List<Machine> pair = centre.allBut(removed);
    SimNetwork.Filter noCopying = (_, _, message, _) -> !(message instanceof PeerMessage.Exchange);
    centre.network.addFilter(noCopying);
    join(3);
    pair.forEach(Machine::kill);
    centre.network.removeFilter(noCopying);
    centre.remove(pair.toArray(Machine[]::new));

    removed.start();
    centre.runFor(20);

    assertThat(removed.failure).isNull();
    centre.command(admin -> admin.awaitLeases(true));
    centre.command(admin -> admin.acceptLoss(ALL));
    centre.awaitBalanced();
    assertThat(valuesOn("node-3")).isEqualTo(values);
  }

  @Test
  void nothingIsChangedIfACopyThatWasCountedFallsSilent() {
    long values = writeAndRemoveFirstNode();
    Machine removed = centre.node(0);
    empty(1, 2);
    removed.start();
    centre.runFor(5);
    Loss assessed = centre.command(admin -> admin.assessLoss(ALL));

    removed.freeze();

    assertThatThrownBy(() -> centre.command(admin -> admin.acceptLoss(assessed)))
        .hasMessageContaining("nothing was changed: no answer from node-0");
    centre.runFor(10);
    assertThat(centre.status().unavailablePartitions()).isEqualTo(32);
    removed.thaw();
    centre.command(admin -> admin.acceptLoss(assessed));
    centre.await(_ -> removed.failure != null);
    assertThat(valuesOn("node-1")).isEqualTo(values);
  }

  @Test
  void norIfAnotherDiskIsLostMeanwhile() {
    empty(1, 2);
    Loss assessed = centre.command(admin -> admin.assessLoss(ALL));

    empty(0);

    assertThatThrownBy(() -> centre.command(admin -> admin.acceptLoss(assessed)))
        .hasMessageContaining("nothing was changed: copies on node-0 have been lost");
    centre.runFor(10);
    assertThat(centre.status().unavailablePartitions()).isEqualTo(32);
  }

  /** Returns how many values the node holds. It has heard of its removal, and stopped. */
  private long writeAndRemoveFirstNode() {
    CheckedLoad load = new CheckedLoad(centre);
    centre.runFor(3);
    load.finish();
    long values = valuesOn("node-0");
    Machine removed = centre.node(0);
    removed.kill();
    centre.runFor(3);
    centre.remove(removed);
    removed.start();
    centre.runFor(5);
    assertThat(removed.failure).contains("has been removed", "Keep its folder");
    return values;
  }

  private void join(int nodes) {
    List<Machine> added = centre.build(nodes);
    added.forEach(Machine::start);
    centre.await(_ -> added.stream().allMatch(machine -> machine.started));
  }

  private long valuesOn(String name) {
    return centre.named(name).node.replicas(0).status().values();
  }

  private LossCost cost(String... names) {
    return centre.command(admin -> admin.assessLoss(List.of(names))).cost();
  }

  private void empty(int... nodes) {
    for (int node : nodes) {
      centre.node(node).kill();
      centre.node(node).shardDisk.wipeAllBut(SpareMap.FILE);
    }
    for (int node : nodes) {
      centre.node(node).start();
    }
    centre.runFor(10);
  }
}
