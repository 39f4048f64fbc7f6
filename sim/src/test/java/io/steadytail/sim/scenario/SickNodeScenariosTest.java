package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.cluster.admin.ClusterStatus;
import io.steadytail.cluster.admin.ClusterStatus.Problem;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.Fitness;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.replica.peer.PeerMessage.Pong;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation.Result;
import io.steadytail.testkit.SimDisk;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** A node that can't store is no worse than a dead one, and every report says so (R12). */
class SickNodeScenariosTest extends Scene {
  @Scenario
  void aHungDiskIsSealedOutAndNamedAndComesBack() {
    assertStepsAside(disk -> disk.hang(true), "C's disk doesn't answer");
  }

  @Scenario
  void soIsADiskThatFailsEveryWrite() {
    assertStepsAside(disk -> disk.failWrites(1), "C's disk returns errors");
  }

  @Scenario
  void soIsADiskThatFailsEverySync() {
    assertStepsAside(disk -> disk.failSyncs(1), "C's disk returns errors");
  }

  @Scenario
  void soIsAFullDisk() {
    assertStepsAside(disk -> disk.capacity(disk.usedBytes()), "C's disk is full");
  }

  @Scenario
  void soIsADiskWithOneManifestThatCannotBeWritten() {
    assertStepsAside(disk -> disk.forbid("manifest-b"), "C's disk returns errors");
  }

  @Scenario
  void soIsADiskWithoutInodesOnceItNeedsOne() {
    c.disks().forEach(SimDisk::useUpInodes);
    for (int i = 0; i < 300; i++) {
      put(KEY);
    }
    assertStepsAside(SimDisk::useUpInodes, "C's disk is full");
  }

  private void assertStepsAside(Consumer<SimDisk> sicken, String why) {
    put(KEY);
    c.disks().forEach(sicken);
    awaitSeal(a, b);

    ClusterStatus status = status();
    assertThat(status.healthy()).isFalse();
    assertThat(status.unavailablePartitions()).isZero();
    assertThat(status.problems()).map(Problem::what).containsExactly(why + ", so it can't store");
    assertThat(objectionsToStopping(b)).singleElement().asString().contains("C can't store");
    assertThat(objectionsToStopping(c)).isEmpty();

    String value = put(KEY);
    for (SimNode node : List.of(b, a)) {
      restart(node);
      assertThat(read(a, b, KEY)).isEqualTo(value);
      value = put(KEY);
      awaitWhole(node);
    }
    pass(2000);
    assertThat(cluster.coverage().times("replica: seals")).isEqualTo(1);

    c.disks().forEach(SimDisk::heal);
    awaitWhole(c);
    assertThat(valueOn(c, KEY)).isEqualTo(value);
    awaitStatus(ClusterStatus::healthy);
  }

  @Scenario
  void aFullNodeLeavesTheSealAloneWhileAPeerRestartsThroughIt() {
    dataOf(c).capacity(dataOf(c).usedBytes());
    awaitSeal(a, b);
    Gate slow = stop(Gate.body(Body.ListChanges.class)).from(a).to(b);
    restart(a);
    pass(1000);
    slow.lift();
    awaitWhole(a);
    pass(1000);

    assertThat(cluster.coverage().times("replica: seals")).isEqualTo(1);
  }

  @Scenario
  void aSickNodeThatRestartsLeavesTheSealAlone() {
    dataOf(c).capacity(dataOf(c).usedBytes());
    awaitSeal(a, b);
    c.crash();
    c.start();
    pass(3000);
    awaitSeal(a, b);
    String value = put(KEY);
    restart(b);

    assertThat(read(a, b, KEY)).isEqualTo(value);
  }

  @Scenario
  void readsGoOnWhileEveryDiskRefusesToWrite() {
    String value = put(KEY);
    pass(200);
    List.of(a, b, c).forEach(node -> dataOf(node).failWrites(1));
    pass(3000);

    assertEveryPairReads(KEY, value);
    assertThat(status().problems()).hasSize(3);
  }

  /** Idle stores find out at different times, and the last two must not begin a seal. */
  @Scenario
  void twoDisksThatHaveYetToNoticeTheirFailureDoNotSealOutTheThird() {
    String value = put(KEY);
    pass(200);
    Gate unheard = stop(message -> message instanceof Pong pong && pong.fitness() != Fitness.WELL);
    dataOf(c).failWrites(1);
    unheard.awaitCatch().lift();
    List.of(a, b).forEach(node -> dataOf(node).failWrites(1));
    Gate offers =
        stop(message -> message instanceof Pong pong && pong.silentNodes().contains(c.id()));
    pass(3000);

    assertThat(offers.catches()).as("offers to go on without C").isZero();
    assertEveryPairReads(KEY, value);
  }

  /** Each call would be left unanswered, and hold up its caller until it timed out. */
  @Scenario
  void aRestartDoesNotWaitForANodeWhoseLogHasStopped() {
    put(KEY);
    dataOf(c).hang(true);
    awaitSeal(a, b);
    Gate calls = stop(Gate.exchange(call -> !(call.body() instanceof Body.News))).from(a).to(c);

    restart(a);
    awaitWhole(a);

    assertThat(calls.catches()).as("calls to C").isZero();
  }

  /** It could not save the new fence, and would then stop answering reads too. */
  @Scenario
  void nobodySealsWithAPartnerThatCannotSave() {
    String value = put(KEY);
    pass(200);
    Gate untilBothKnow = stop(PeerMessage.Pong.class);
    List.of(b, c).forEach(node -> dataOf(node).failWrites(1));
    pass(1000);
    untilBothKnow.lift();
    pass(2000);
    assertEveryPairReads(KEY, value);
    b.crash();
    pass(2000);

    assertThat(read(a, c, KEY)).isEqualTo(value);
  }

  @Scenario
  void readsAndDeletesGoOnWhileEveryDiskIsFull() {
    String value = put(KEY);
    pass(200);
    List.of(a, b, c).forEach(node -> dataOf(node).capacity(dataOf(node).usedBytes()));
    pass(3000);

    assertEveryPairReads(KEY, value);
    assertThat(
            finish(client.put("more", 20, Expiry.NEVER, Duration.ofSeconds(1), NOTHING)).result())
        .isEqualTo(Result.REFUSED);
    assertThat(objectionsToStopping(a)).isEmpty();
    delete(KEY);
    assertEveryPairReads(KEY, null);
  }

  @Scenario
  void aFullNodeComesBackOnceTheOthersAreNoBetterOff() {
    String value = put(KEY);
    dataOf(c).capacity(dataOf(c).usedBytes());
    awaitSeal(a, b);
    await(() -> !c.isWhole());
    dataOf(b).capacity(dataOf(b).usedBytes());
    awaitWhole(c);
    a.crash();

    assertThat(read(b, c, KEY)).isEqualTo(value);
  }

  @Scenario
  void aNodeKnowsWhenItHasNobodyToVoteWith() {
    c.crash();
    awaitSeal(a, b);
    assertThat(a.partitionsAlone()).isZero();
    b.crash();
    await(() -> a.partitionsAlone() == 1);
    c.start();
    pass(1000);
    assertThat(a.partitionsAlone()).as("C is back, but waits for B").isEqualTo(1);
    b.start();

    await(() -> a.partitionsAlone() == 0);
  }
}
