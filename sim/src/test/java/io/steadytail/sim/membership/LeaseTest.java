package io.steadytail.sim.membership;

import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.ClusterSettings;
import io.steadytail.cluster.admin.ClusterStatus.Problem;
import io.steadytail.cluster.lease.Renewal;
import io.steadytail.cluster.wire.Control;
import io.steadytail.testkit.SimNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A minority stops, and nothing else costs a node its lease (R13). */
class LeaseTest {
  private static final ClusterSettings SMALL = ClusterSettings.defaults().withPartitions(8);
  private static final int TWO_LEASES = 240;

  @Test
  void aMinorityStopsAfterTwoMinutesAndStatusSaysWhy() {
    Datacentre centre = Datacentre.of(1, 5, SMALL);
    Reader reader = new Reader(centre);
    List<Machine> pair = centre.membersOf(0).subList(0, 2);
    List<Machine> rest = centre.machines.stream().filter(not(pair::contains)).toList();
    rest.forEach(Machine::kill);

    centre.runFor(100);
    assertThat(reader.isAnsweredWithin(Duration.ofSeconds(1))).isTrue();
    centre.runFor(21);
    assertThat(reader.isAnsweredWithin(Duration.ofSeconds(1))).isFalse();
    assertThat(centre.status().unavailablePartitions()).isEqualTo(8);
    assertThat(centre.status().problems())
        .filteredOn(problem -> problem.what().contains("no lease"))
        .singleElement()
        .extracting(Problem::remedy)
        .asString()
        .contains("start", rest.getFirst().name);

    rest.getFirst().start();
    assertThat(reader.isAnsweredWithin(Duration.ofSeconds(5))).isTrue();
  }

  /** Of four nodes, one zone has half. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 30})
  void aLostZoneStopsNothing(int nodes) {
    Datacentre centre = Datacentre.of(1, nodes, SMALL);
    centre.machines.stream().filter(node -> node.zone.equals("zone-0")).forEach(Machine::kill);

    assertKeepLeases(centre, centre.running(), TWO_LEASES);
  }

  @Test
  void norDoesAMapThatHasNoLeaderAndCannotBeRebuilt() {
    Datacentre centre = Datacentre.of(1, 9, SMALL);
    centre.network.addFilter((_, _, message, _) -> !(message instanceof Control));

    assertKeepLeases(centre, centre.machines, TWO_LEASES);
  }

  @Test
  void norDoNodesThatJoinAllTheTime() {
    Datacentre centre = Datacentre.of(1, 3, SMALL);
    List<Machine> first = List.copyOf(centre.machines);
    centre.build(20).forEach(Machine::start);
    for (int i = 0; i < 15; i++) {
      assertKeepLeases(centre, first, 10);
      centre.build(1).forEach(Machine::start);
    }
    centre.runFor(5);
    assertKeepLeases(centre, centre.machines, 1);
  }

  @Test
  void aBareMajorityKeepsItsLeaseAndTheRestGetTheirsBack() {
    Datacentre centre = Datacentre.of(1, 31, SMALL);
    List<Machine> most = centre.machines.subList(0, 16);
    List<Machine> rest = centre.machines.subList(16, 31);
    centre.split(most, rest);

    assertKeepLeases(centre, most, 130);
    assertThat(rest).noneMatch(Machine::hasLease);
    centre.network.heal();
    centre.runFor(5);
    assertKeepLeases(centre, centre.machines, 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 30})
  void aRestartedNodeHasItsLeaseFromTheFirstAnswer(int nodes) {
    Datacentre centre = Datacentre.of(1, nodes, SMALL);
    for (Machine machine : centre.machines.subList(0, 3)) {
      machine.kill();
      centre.runFor(1);
      List<Renewal> sent = new ArrayList<>();
      SimNetwork.Filter watch =
          (from, _, message, _) ->
              !(message instanceof Renewal renewal && from.host().equals(machine.host))
                  || sent.add(renewal);
      centre.network.addFilter(watch);
      machine.start();
      centre.world.await(() -> sent.stream().anyMatch(Renewal::inForce));
      centre.network.removeFilter(watch);

      assertThat(sent).filteredOn(not(Renewal::inForce)).hasSizeLessThanOrEqualTo(4);
      centre.awaitHealthy();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 30})
  void aColdStartNeedsNoLeader(int nodes) {
    Datacentre centre = Datacentre.of(1, nodes, SMALL);
    centre.machines.forEach(Machine::kill);
    centre.runFor(600);
    centre.network.addFilter((_, _, message, _) -> !(message instanceof Control.Envelope));

    centre.machines.forEach(Machine::start);

    assertThat(new Reader(centre).isAnsweredWithin(Duration.ofSeconds(nodes == 3 ? 2 : 5)))
        .isTrue();
  }

  @Test
  void aWallClockThatKeepsSteppingCostsOnlyItsOwnNodeARenewal() {
    Datacentre centre = Datacentre.of(1, 9, SMALL);
    Machine wrong = centre.node(0);
    for (int step = 0; step < 150; step++) {
      wrong.setClockError(Duration.ofSeconds(List.of(100, 3600, -3600).get(step % 3)));
      assertKeepLeases(centre, centre.allBut(wrong), 1);
      assertThat(wrong.hasLease()).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({"3600, 1", "-3600, 121"})
  void whicheverClockGetsThereFirstEndsALease(int stepSeconds, int laterSeconds) {
    Datacentre centre = Datacentre.of(1, 3, SMALL);
    Machine cutOff = centre.node(0);
    centre.split(List.of(cutOff), centre.allBut(cutOff));
    centre.runFor(1);

    cutOff.setClockError(Duration.ofSeconds(stepSeconds));
    centre.runFor(laterSeconds);

    assertThat(cutOff.hasLease()).isFalse();
  }

  @Test
  void answersThatWereHeldUpLengthenNoLease() {
    Datacentre centre = Datacentre.of(1, 5, SMALL);
    Machine cutOff = centre.node(0);
    List<Runnable> held = new ArrayList<>();
    centre.network.addFilter(
        (_, to, message, release) ->
            !(message instanceof Renewal && to.host().equals(cutOff.host) && held.add(release)));
    centre.runFor(2);
    List<Runnable> early = List.copyOf(held);
    centre.runFor(3);

    early.forEach(Runnable::run);
    centre.runFor(1);

    assertThat(early).isNotEmpty();
    assertThat(cutOff.node.leaseMillis()).isBetween(100_000L, 116_000L);
  }

  private static void assertKeepLeases(Datacentre centre, List<Machine> nodes, int seconds) {
    for (int i = 0; i < seconds; i++) {
      centre.runFor(1);
      assertThat(nodes).allMatch(Machine::hasLease);
    }
  }
}
