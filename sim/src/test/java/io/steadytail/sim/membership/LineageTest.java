package io.steadytail.sim.membership;

import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.cluster.ClusterSettings;
import io.steadytail.cluster.admin.AdminClient;
import io.steadytail.cluster.admin.LeaseWait.Forecast;
import io.steadytail.cluster.admin.MapRebuild;
import io.steadytail.cluster.join.Doorman;
import io.steadytail.cluster.wire.Control;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Generation;
import io.steadytail.protocol.map.MapFollower;
import io.steadytail.protocol.map.MapHeader;
import io.steadytail.protocol.map.Member;
import io.steadytail.testkit.SimLoop;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When an accepted loss waits, when it needs force, and what follows from force (R13). */
class LineageTest {
  private static final ClusterSettings SMALL = ClusterSettings.defaults().withPartitions(8);

  @Test
  void theSmallerSideOfASplitCannotAcceptTheLossOfTheOther() {
    Datacentre centre = Datacentre.of(1, 7, SMALL);
    List<Machine> most = centre.machines.subList(3, 7);
    removeAcrossASplit(centre, most);

    assertNeedsForce(centre, most);
  }

  @Test
  void norOnceItHasGrown() {
    Datacentre centre = Datacentre.of(1, 3, SMALL);
    List<Machine> pair = List.copyOf(centre.machines.subList(1, 3));
    removeAcrossASplit(centre, pair);
    add(centre, 4, pair);

    assertNeedsForce(centre, pair);
  }

  /** With the seats on its side, each removal by itself leaves it most of the nodes. */
  @Test
  void norIfItRemovesThemOneAtATime() {
    Datacentre centre = Datacentre.of(1, 11, SMALL);
    List<Machine> seated = centre.seated();
    List<Machine> most = centre.machines.stream().filter(not(seated::contains)).toList();
    cutOff(centre, most);
    most.forEach(node -> centre.command(admin -> admin.remove(List.of(node.name), true)));

    assertNeedsForce(centre, most);
  }

  @Test
  void aMinorityThatHasTheLeaderTakesNoNewNodes() {
    Datacentre centre = Datacentre.of(1, 11, SMALL);
    List<Machine> seated = centre.seated();
    List<Machine> most = centre.machines.stream().filter(not(seated::contains)).toList();
    most.forEach(Machine::kill);
    centre.runFor(5);

    add(centre, 2, most);
    assertThat(centre.map().present()).hasSize(11);
    most.getFirst().start();
    centre.runFor(10);
    assertThat(centre.map().present()).hasSize(13);
  }

  /** Two zones of one node each would outweigh the rest. */
  @Test
  void norDoesItLetNodesChangeTheirZones() {
    Datacentre centre = new Datacentre(1, SMALL);
    centre.zones = 1;
    centre.found(11);
    List<Machine> seated = centre.seated();
    centre.machines.stream().filter(not(seated::contains)).forEach(Machine::kill);
    centre.runFor(5);

    for (Machine old : seated.subList(0, 2)) {
      old.kill();
      Machine moved = new Machine(centre, old.name, "zone-of-" + old.name);
      moved.controlDisk = old.controlDisk;
      moved.shardDisk = old.shardDisk;
      moved.start();
      centre.runFor(15);
    }
    centre.runFor(120);

    assertThat(seated).noneMatch(Machine::hasLease);
    assertThat(seated.getLast().node.map().present()).noneMatch(Member::hasNewZone);
  }

  /** The leader's side lists it, on answers from before the split. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aNodeThatJoinsAtASplitMakesNoMajorityOfAHalf(int seed) {
    Datacentre centre = new Datacentre(seed, SMALL);
    centre.zones = 1;
    centre.found(4);
    Machine leader = centre.leader();
    List<Machine> led =
        List.of(leader, centre.seated().stream().filter(not(leader::equals)).toList().getFirst());
    List<Machine> others = centre.machines.stream().filter(not(led::contains)).toList();
    Machine newcomer = centre.build(1).getFirst();
    List<Machine> far = List.of(leader, led.getLast(), newcomer);
    centre.mayFork = true;
    centre.hiddenFromOperator = far;
    centre.split(far, others);
    newcomer.start(led.stream().map(Machine::control).toList(), List.of());
    centre.runFor(20);
    assertThat(leader.node.map().present()).hasSize(5);

    centre.remove(led.toArray(Machine[]::new));
    centre.command(admin -> admin.awaitLeases(false));

    assertThat(far).noneMatch(Machine::hasLease);
  }

  @Test
  void aHalfThatRemovesTheOtherHalfServesAlone() {
    Datacentre centre = Datacentre.of(1, 6, SMALL);
    Reader reader = new Reader(centre);
    List<Machine> holders = centre.membersOf(0);
    removeAcrossASplit(centre, holders);
    assertThat(reader.isAnsweredWithin(Duration.ofSeconds(1))).isTrue();

    centre.command(admin -> admin.acceptLoss(names(holders)));

    assertThat(reader.isAnsweredWithin(Duration.ofSeconds(10))).isFalse();
    centre.awaitHealthy();
    assertThat(Generation.lineageOf(centre.map().version())).isZero();
  }

  /** Were it to restart, it would be a fourth that grants leases to the three. */
  @Test
  void aNodeThatHasNotSavedTheRemovalIsNoWitnessOfIt() {
    Datacentre centre = Datacentre.of(1, 7, SMALL);
    List<Machine> seated = centre.seated();
    List<Machine> others = centre.machines.stream().filter(not(seated::contains)).toList();
    List<Machine> gone = List.of(seated.getFirst(), seated.getLast(), others.getFirst());
    gone.forEach(Machine::kill);
    others.getLast().controlDisk.hang(true);
    centre.runFor(10);

    centre.remove(gone.toArray(Machine[]::new));
    centre.runFor(20);
    assertThat(centre.map().header().margin()).isZero();

    others.getLast().controlDisk.hang(false);
    centre.runFor(5);
    assertThat(centre.map().header().margin()).isEqualTo(MapHeader.SETTLED);
  }

  @Test
  void plannedChangesLeaveNothingToForceOrToWaitFor() {
    Datacentre centre = Datacentre.of(1, 3, SMALL);
    centre.grow(9);
    centre.remove(centre.machines.subList(3, 12).toArray(Machine[]::new));
    centre.await(status -> status.balanced() && centre.running().size() == 3);
    centre.runFor(140);

    assertThat(centre.command(AdminClient::forecastLeases)).isEqualTo(new Forecast(false, 0));
  }

  @Test
  void afterForceNeitherNodesNorClientsGoBackToTheOldSide() {
    Datacentre centre = Datacentre.of(1, 3, SMALL);
    List<Machine> pair = forceOutAPair(centre);
    ClusterMap forced = centre.map();
    assertThat(Generation.lineageOf(forced.version())).isOne();
    SimLoop loop = centre.world.newLoop();
    MapFollower client =
        new MapFollower(loop, centre.network.attach(loop, "client"), centre.seeds(), forced);

    List<Machine> heirs = centre.machines.stream().filter(not(pair::contains)).toList();
    heirs.forEach(Machine::kill);
    centre.runFor(30);
    assertThat(client.current().present()).isEqualTo(forced.present());

    heirs.forEach(Machine::start);
    centre.network.heal();
    centre.runFor(30);
    assertThat(pair).allMatch(node -> Doorman.removedMessage(node.name).equals(node.failure));
    centre.awaitHealthy();
  }

  @Test
  void aRebuildFromTheOldSidesMapStopsAtALaterLineage() {
    Datacentre centre = Datacentre.of(1, 3, SMALL);
    ClusterMap old = centre.map();
    forceOutAPair(centre).forEach(Machine::kill);
    SimLoop loop = centre.world.newLoop();

    var rebuild =
        MapRebuild.run(loop, centre.network.attach(loop, "tool"), old, List.of(), Set.of());
    centre.runFor(10);

    assertThatThrownBy(rebuild::join).hasMessageContaining("has a map of a later lineage");
  }

  @Test
  void aCommandThatHasSeenTheNewLineageDoesNotTurnToTheOldSide() {
    Datacentre centre = Datacentre.of(1, 3, SMALL);
    List<Machine> pair = forceOutAPair(centre);
    SimLoop loop = centre.world.newLoop();
    AdminClient admin = new AdminClient(loop, centre.network.attach(loop, "tool"), centre.seeds());
    var before = admin.status();
    centre.runFor(10);
    assertThat(before).isCompleted();

    centre.machines.stream().filter(not(pair::contains)).forEach(Machine::kill);
    var after = admin.status().exceptionally(_ -> null).thenCompose(_ -> admin.status());
    centre.runFor(30);

    assertThatThrownBy(after::join).hasMessageContaining("given up by force");
  }

  @Test
  void aNodeAtANewAddressTakesNoMapFromTheOldSide() {
    Datacentre centre = Datacentre.of(1, 3, SMALL);
    List<Machine> pair = forceOutAPair(centre);
    centre.machines.stream().filter(not(pair::contains)).forEach(Machine::kill);
    Machine moved = centre.node(0);
    moved.host = "elsewhere";
    centre.network.addFilter((_, _, message, _) -> !(message instanceof Control.Recall));

    moved.start();
    centre.runFor(30);

    assertThat(pair.getFirst().node.map().named(moved.name).host()).isEqualTo("elsewhere");
    assertThat(moved.started).isFalse();
  }

  private static List<Machine> forceOutAPair(Datacentre centre) {
    List<Machine> pair = List.copyOf(centre.machines.subList(1, 3));
    removeAcrossASplit(centre, pair);
    add(centre, 2, pair);
    centre.command(admin -> admin.awaitLeases(true));
    centre.command(admin -> admin.acceptLoss(names(pair)));
    centre.awaitHealthy();
    return pair;
  }

  private static void assertNeedsForce(Datacentre centre, List<Machine> lost) {
    centre.runFor(150);
    assertThat(lost).allMatch(Machine::hasLease);
    assertThat(centre.command(AdminClient::forecastLeases).needsForce()).isTrue();
    assertThatThrownBy(() -> centre.command(admin -> admin.acceptLoss(names(lost))))
        .hasMessageContaining("--force");
  }

  private static void removeAcrossASplit(Datacentre centre, List<Machine> side) {
    cutOff(centre, side);
    centre.remove(side.toArray(Machine[]::new));
    centre.runFor(10);
  }

  private static void cutOff(Datacentre centre, List<Machine> side) {
    centre.mayFork = true;
    centre.hiddenFromOperator = side;
    centre.split(side, centre.machines.stream().filter(not(side::contains)).toList());
    centre.runFor(10);
  }

  private static void add(Datacentre centre, int count, List<Machine> outOfReach) {
    List<Machine> seeds = centre.running().stream().filter(not(outOfReach::contains)).toList();
    List<Machine> added = centre.build(count);
    centre.split(added, outOfReach.stream().filter(node -> node.node != null).toList());
    added.forEach(node -> node.start(seeds.stream().map(Machine::control).toList(), List.of()));
    centre.runFor(20);
  }

  private static List<String> names(List<Machine> nodes) {
    return nodes.stream().map(node -> node.name).toList();
  }
}
