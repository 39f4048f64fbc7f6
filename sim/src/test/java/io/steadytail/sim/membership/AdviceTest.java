package io.steadytail.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.cluster.admin.ClusterStatus;
import io.steadytail.cluster.admin.ClusterStatus.Problem;
import io.steadytail.cluster.join.SpareMap;
import io.steadytail.cluster.wire.Control;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.testkit.SimDisk;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Status names a command that can't be undone only on the cluster's own evidence. */
class AdviceTest {
  private final Datacentre centre = Datacentre.of(3);

  @Test
  void servingNodesThatOnlyTheOperatorCannotReachAreNotGivenUp() {
    centre.network.addFilter(
        (from, _, message, _) ->
            !(message instanceof Control.Report) || from.host().equals("node-0"));
    centre.runFor(60);

    ClusterStatus status = centre.status();
    assertThat(status.problems())
        .extracting(Problem::what)
        .hasSize(2)
        .allMatch(what -> what.contains("the map's leader heard it"));
    assertThat(remedies(status)).doesNotContain("remove");
  }

  @Test
  void aBusyMachineThatMissesAnswersAsksAgain() {
    long untilNanos = centre.world.nowNanos() + 2_500_000_000L;
    centre.network.addFilter(
        (from, _, message, _) ->
            !(message instanceof Control.Report)
                || from.host().equals("node-0")
                || centre.world.nowNanos() > untilNanos);

    assertThat(centre.status().healthy()).isTrue();
  }

  @Test
  void itAsksAgainEvenIfItMissedThemAll() {
    long untilNanos = centre.world.nowNanos() + 1_900_000_000L;
    centre.network.addFilter(
        (_, _, message, _) ->
            !(message instanceof Control.Report) || centre.world.nowNanos() > untilNanos);

    assertThat(centre.status().healthy()).isTrue();
  }

  @Test
  void runningNodesWhoseReportsAreAllLateAreNotCalledDown() {
    centre.network.addFilter((_, _, message, _) -> !(message instanceof Control.Report));

    assertThatThrownBy(centre::status).hasMessageContaining("no node has reported in time");
  }

  @Test
  void aDeadNodeIsNamedOnlyOnceTheLeaderHasMissedItForLongerThanARestart() {
    centre.node(2).kill();
    centre.runFor(10);
    assertThat(remedies(centre.status())).contains("start node-2 again").doesNotContain("remove");

    centre.runFor(20);
    assertThat(remedies(centre.status())).contains("steadytail node remove node-2");
  }

  @Test
  void theFarSideOfASplitIsNeverGivenUp() {
    centre.split(List.of(centre.node(0)), centre.allBut(centre.node(0)));
    centre.network.addFilter(
        (from, to, _, _) -> !to.host().startsWith("operator") || from.host().equals("node-0"));
    centre.runFor(120);

    assertThat(remedies(centre.status())).contains("mend the network").doesNotContain("remove");
  }

  @Test
  void aNodeThatCannotReachItsRunningPeersBlamesTheNetwork() {
    centre.network.addFilter(
        (from, _, message, _) -> !(message instanceof PeerMessage && from.host().equals("node-2")));
    centre.node(2).kill();
    centre.node(2).start();
    centre.runFor(60);

    assertThat(remedies(centre.status())).contains("check the network").doesNotContain("remove");
  }

  /** The old map gives partitions back to nodes that have handed them over and forgotten them. */
  @Test
  void lossIsNotAcceptedWhileTheRealHoldersMayOnlyBeSilent() {
    centre.build(6).forEach(Machine::start);
    centre.runFor(2);
    List<Machine> founders = List.copyOf(centre.machines.subList(0, 3));
    List<SimDisk.Snapshot> old = founders.stream().map(m -> m.controlDisk.snapshot()).toList();
    centre.awaitBalanced();
    centre.mayFork = true;
    centre.machines.forEach(Machine::kill);
    for (int i = 0; i < 3; i++) {
      founders.get(i).controlDisk.rollBack(old.get(i));
      founders.get(i).shardDisk.wipeAllBut(SpareMap.FILE);
      founders.get(i).start();
    }
    centre.runFor(30);

    ClusterStatus status = centre.status();
    assertThat(status.problems()).anyMatch(each -> each.what().contains("two copies are bad"));
    assertThat(remedies(status)).doesNotContain("accept-loss");
  }

  private static String remedies(ClusterStatus status) {
    return Stream.concat(status.problems().stream(), status.warnings().stream())
        .map(Problem::remedy)
        .toList()
        .toString();
  }
}
