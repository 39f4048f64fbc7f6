package io.steadytail.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.cluster.admin.LossCost;
import io.steadytail.cluster.join.SpareMap;
import io.steadytail.cluster.wire.Control;
import io.steadytail.testkit.SimNetwork;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What an operator is told before a loss is accepted. */
class AcceptLossTest {
  private final Datacentre centre = Datacentre.of(3);

  @Test
  void theCostTellsWhatRemainsAndAskingChangesNothing() {
    assertThat(cost("node-1", "node-2").lines()).isEmpty();
    empty(1, 2);

    assertThat(cost("node-1", "node-2"))
        .isEqualTo(new LossCost(32, 0, 0, 0, 0, List.of(), List.of()));
    assertThat(cost("node-1"))
        .isEqualTo(new LossCost(0, 0, 0, 0, 32, List.of("node-2"), List.of()));
    empty(0);
    assertThat(cost("node-0", "node-1", "node-2"))
        .isEqualTo(new LossCost(0, 0, 0, 32, 0, List.of(), List.of()));
    centre.runFor(5);
    assertThat(centre.status().unavailablePartitions()).isEqualTo(32);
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
  void aRemovedNodeThatIsStartedAgainGivesItsCopies() {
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
    assertThat(removed.failure).contains("has been removed");
    empty(1, 2);
    assertThat(cost("node-0", "node-1", "node-2"))
        .isEqualTo(new LossCost(0, 0, 0, 32, 0, List.of(), List.of("node-0")));

    removed.start();
    centre.runFor(5);
    assertThat(cost("node-0", "node-1", "node-2").keysInBadCopies()).isPositive().isEqualTo(values);
    centre.command(admin -> admin.acceptLoss(List.of("node-0", "node-1", "node-2")));
    centre.await(_ -> removed.failure != null);
    assertThat(valuesOn("node-1")).isEqualTo(values);
  }

  private long valuesOn(String name) {
    return centre.named(name).node.replicas(0).status().values();
  }

  private LossCost cost(String... names) {
    return centre.command(admin -> admin.costOfLoss(List.of(names)));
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
