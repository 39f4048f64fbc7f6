package io.steadytail.sim.membership;

import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.ClusterSettings;
import io.steadytail.cluster.join.Doorman;
import io.steadytail.protocol.map.Follow;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.testkit.KnownBug;
import io.steadytail.testkit.SimNetwork;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that could serve a partition by themselves go away, are given up, and return together. */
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
    List<Machine> three = centre.membersOf(0);
    three.forEach(Machine::kill);
    giveUp(centre, three);

    assertEndWithoutVoting(centre, three, three.stream().map(Machine::control).toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void nodesThatNobodyCallsAskTheOneMemberThatIsUp(int seed) {
    Datacentre centre = Datacentre.of(seed, 9, SMALL);
    List<Machine> three = centre.membersOf(0);
    three.forEach(Machine::kill);
    giveUp(centre, three);
    Machine known = centre.running().getFirst();
    centre.running().stream().skip(1).forEach(Machine::kill);
    centre.network.addFilter(
        (from, _, message, _) -> !(from.host().equals(known.host) && message instanceof Follow));

    List<Endpoint> seeds = three.stream().map(Machine::control).toList();
    three.forEach(machine -> machine.start(seeds, List.of()));
    centre.world.runUntil(
        () -> three.stream().anyMatch(RemovedPairTest::isWholeOnAny), Duration.ofSeconds(10));

    assertThat(three).noneMatch(RemovedPairTest::isWholeOnAny);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aPairThatThawsAnswersNothingUntilItIsTold(int seed) {
    Datacentre centre = Datacentre.of(seed, 3, SMALL);
    Reader reader = new Reader(centre);
    List<Machine> pair = replaceASealedPair(centre, Machine::freeze);

    centre.split(pair, centre.running().stream().filter(not(pair::contains)).toList());
    pair.forEach(Machine::thaw);
    assertThat(reader.isAnsweredWithin(Duration.ofMillis(1500))).isFalse();
    centre.network.heal();

    assertThat(reader.isAnsweredWithin(Duration.ofSeconds(10))).isFalse();
    assertThat(pair)
        .allMatch(machine -> Doorman.removedMessage(machine.name).equals(machine.failure));
  }

  /** The members answer their pings, as their ids live on, but are slow to say any more. */
  @Test
  void norDoesOneThatWasReplacedUnderItsNames() {
    Datacentre centre = Datacentre.of(1, 5, SMALL);
    Reader reader = new Reader(centre);
    List<Machine> pair = centre.membersOf(0).subList(0, 2);
    Set<String> oldHosts = Set.of(pair.getFirst().host, pair.getLast().host);
    SimNetwork.Filter onlyPongs =
        (from, to, message, _) ->
            !oldHosts.contains(to.host())
                || oldHosts.contains(from.host())
                || from.host().equals(Reader.HOST)
                || message instanceof PeerMessage.Pong;
    centre.network.addFilter(onlyPongs);
    pair.forEach(Machine::freeze);
    for (Machine old : pair) {
      Machine successor = new Machine(centre, old.name, old.zone);
      successor.host = "new-" + old.name;
      centre.machines.add(successor);
      successor.start();
    }
    centre.runFor(30);
    centre.command(admin -> admin.awaitLeases(true));
    centre.command(admin -> admin.acceptLoss(pair.stream().map(node -> node.name).toList()));
    centre.awaitHealthy();

    pair.forEach(Machine::thaw);
    assertThat(reader.isAnsweredWithin(Duration.ofMillis(1500))).isFalse();
    centre.network.removeFilter(onlyPongs);

    assertThat(reader.isAnsweredWithin(Duration.ofSeconds(5))).isFalse();
    assertThat(pair).allMatch(machine -> machine.failure != null);
  }

  @Test
  void norDoTwoThatStartBesideOneThatThaws() {
    Datacentre centre = Datacentre.of(1, 7, SMALL);
    Reader reader = new Reader(centre);
    List<Machine> three = centre.membersOf(0);
    three.getFirst().freeze();
    three.subList(1, 3).forEach(Machine::kill);
    giveUp(centre, three);

    centre.split(three, centre.running().stream().filter(not(three::contains)).toList());
    three.getFirst().thaw();
    three.subList(1, 3).forEach(Machine::start);
    centre.running().stream().filter(not(three::contains)).forEach(Machine::freeze);

    assertThat(reader.isAnsweredWithin(Duration.ofMillis(2500))).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "false, 2, 10, 500", "false, 3, 10, 500", "true, 1, 10, 500", "true, 2, 10, 4000",
    "false, 2, 200, 500", "false, 3, 200, 500", "true, 1, 200, 4000", "true, 2, 200, 4000"
  })
  void membersThatThawServeAgain(boolean thirdIsDead, int frozen, int seconds, int withinMillis) {
    Datacentre centre = Datacentre.of(1, 3, SMALL);
    if (thirdIsDead) {
      centre.node(2).kill();
      centre.runFor(10);
    }
    centre.machines.subList(0, frozen).forEach(Machine::freeze);
    centre.runFor(seconds);
    centre.machines.subList(0, frozen).forEach(Machine::thaw);

    assertThat(new Reader(centre).isAnsweredWithin(Duration.ofMillis(withinMillis))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aThawedPairThatNoMemberReaches(int seed) {
    Datacentre centre = Datacentre.of(seed, 5, SMALL);
    Reader reader = new Reader(centre);
    List<Machine> pair = giveUpASealedPairOfFive(centre, Machine::freeze);

    pair.forEach(Machine::thaw);

    assertThat(reader.isAnsweredWithin(Duration.ofSeconds(10))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aSealedPairThatNoMemberReaches(int seed) {
    Datacentre centre = Datacentre.of(seed, 5, SMALL);
    Reader reader = new Reader(centre);
    List<Machine> pair = giveUpASealedPairOfFive(centre, Machine::kill);

    pair.forEach(Machine::start);

    assertThat(reader.isAnsweredWithin(Duration.ofSeconds(10))).isFalse();
    assertThat(pair).allMatch(machine -> machine.started).noneMatch(RemovedPairTest::isWholeOnAny);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aPairThatWasCutOffAndNeverStopped(int seed) {
    Datacentre centre = Datacentre.of(seed, 5, SMALL);
    Reader reader = new Reader(centre);
    giveUpASealedPairOfFive(centre, _ -> {});

    assertThat(reader.isAnsweredWithin(Duration.ofSeconds(10))).isFalse();
  }

  /** Of the wall clock and the boot clock, only one counts it. */
  @ParameterizedTest
  @CsvSource({"1, true", "2, true", "3, true", "1, false"})
  void aPairWhoseMonotonicClocksDidNotCountThePause(int seed, boolean wallClockCounts) {
    Datacentre centre = Datacentre.of(seed, 5, SMALL);
    Reader reader = new Reader(centre);
    List<Machine> pair = giveUpASealedPairOfFive(centre, Machine::freeze);

    pair.forEach(wallClockCounts ? Machine::wakeFromSuspension : Machine::wakeWithWallClockBehind);
    assertThat(reader.isAnsweredWithin(Duration.ofSeconds(10))).isFalse();
    centre.network.heal();
    centre.runFor(10);

    assertThat(pair)
        .allMatch(machine -> Doorman.removedMessage(machine.name).equals(machine.failure));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aSuspendedPairOfThreeAnswersNothingUntilItIsTold(int seed) {
    Datacentre centre = Datacentre.of(seed, 3, SMALL);
    Reader reader = new Reader(centre);
    List<Machine> pair = replaceASealedPair(centre, Machine::freeze);

    centre.split(pair, centre.running().stream().filter(not(pair::contains)).toList());
    pair.forEach(Machine::wakeWithWallClockBehind);
    assertThat(reader.isAnsweredWithin(Duration.ofMillis(1500))).isFalse();
    centre.network.heal();
    centre.runFor(10);

    assertThat(pair)
        .allMatch(machine -> Doorman.removedMessage(machine.name).equals(machine.failure));
  }

  /** A limit: to them, no time has passed. */
  @Test
  void aPairWhoseClocksAllStoodStill() throws Exception {
    Datacentre centre = Datacentre.of(1, 5, SMALL);
    Reader reader = new Reader(centre);

    giveUpASealedPairOfFive(centre, Machine::freeze).forEach(Machine::wakeWithAllClocksBehind);

    expectAStaleAnswer(reader);
  }

  /** A limit: they see only that the third has died, which two of three must outlive. */
  @Test
  void aPairOfThreeThatWasGivenUpByForceAndThatNoMemberReaches() throws Exception {
    Datacentre centre = Datacentre.of(1, 3, SMALL);
    Reader reader = new Reader(centre);
    List<Machine> pair = replaceASealedPair(centre, Machine::freeze);
    centre.split(pair, centre.running().stream().filter(not(pair::contains)).toList());

    pair.forEach(Machine::thaw);

    expectAStaleAnswer(reader);
  }

  private static void expectAStaleAnswer(Reader reader) throws Exception {
    String reason = "nodes that were given up answer";
    KnownBug.expectFailure(
        reason,
        () -> assertThat(reader.isAnsweredWithin(Duration.ofSeconds(10))).as(reason).isFalse());
  }

  private static List<Machine> replaceASealedPair(Datacentre centre) {
    return replaceASealedPair(centre, Machine::kill);
  }

  /** Leaves running only nodes that the pair never knew. */
  private static List<Machine> replaceASealedPair(Datacentre centre, Consumer<Machine> fault) {
    List<Machine> pair = List.of(centre.node(0), centre.node(1));
    Machine third = centre.node(2);
    third.kill();
    centre.runFor(10);
    pair.forEach(fault);
    third.start();
    giveUp(centre, pair);
    third.kill();
    return pair;
  }

  /** The first partition's pair is a minority, so no force is needed. */
  private static List<Machine> giveUpASealedPairOfFive(Datacentre centre, Consumer<Machine> fault) {
    List<Machine> members = centre.membersOf(0);
    List<Machine> pair = members.subList(0, 2);
    members.getLast().kill();
    centre.runFor(10);
    pair.forEach(fault);
    centre.split(pair, centre.machines.stream().filter(not(pair::contains)).toList());
    centre.hiddenFromOperator = pair;
    members.getLast().start();
    centre.runFor(10);
    centre.remove(pair.toArray(Machine[]::new));
    centre.runFor(5);
    centre.command(admin -> admin.acceptLoss(pair.stream().map(node -> node.name).toList()));
    return pair;
  }

  /** By force, if they are most of the cluster. */
  private static void giveUp(Datacentre centre, List<Machine> dead) {
    boolean areMost = 2 * dead.size() > centre.map().present().size();
    centre.runFor(10);
    centre.remove(dead.toArray(Machine[]::new));
    centre.build(2).forEach(Machine::start);
    centre.runFor(20);
    centre.command(admin -> admin.awaitLeases(areMost));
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
