package io.steadytail.client;

import static io.steadytail.client.Crowd.READS_A_SECOND;
import static io.steadytail.client.Crowd.WRITES_A_SECOND;
import static io.steadytail.client.Rig.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Overload by many clients, none of which has a long queue of its own. */
class CrowdTest {
  @Test
  void aSpikeOfWritesIsSavedOrRefused() {
    Crowd crowd = new Crowd(12);
    crowd.offer(WRITES_A_SECOND / 2, 1, () -> crowd.put(_ -> {}));
    assertThat(crowd.uncertain + crowd.timedOut).isZero();

    crowd.offer(2 * WRITES_A_SECOND, 3, () -> crowd.put(_ -> {}));
    assertThat(crowd.uncertain).as("uncertain writes").isZero();
    assertThat(crowd.timedOut).isZero();
    assertThat(crowd.served).isGreaterThan(3 * WRITES_A_SECOND * 3 / 4);
  }

  @Test
  void aSpikeEndsThoughClientsRetryAtOnce() {
    int usual = WRITES_A_SECOND / 2;
    Crowd givingUp = new Crowd(12);
    spikeAndCalm(givingUp, () -> givingUp.put(_ -> {}));
    assertThat(givingUp.served).isGreaterThan(usual * 9 / 10);

    Crowd retrying = new Crowd(12);
    spikeAndCalm(retrying, () -> putUntilSaved(retrying));
    assertThat(retrying.served).as("writes saved after the spike").isGreaterThan(usual * 9 / 10);
  }

  @Test
  void tooManyReadsAreRefusedInTimeHoweverManyClientsShareThem() {
    assertThat(floodedWithReads(1).timedOut).isZero();

    Crowd many = floodedWithReads(256);
    assertThat(many.timedOut).as("reads that timed out").isZero();
  }

  /** Each client is too quiet to have learned how long replies take. */
  @Test
  void aCrowdBelowCapacityDoesNotSwampTheReplicasByAskingAgain() {
    Crowd crowd = new Crowd(256);
    crowd.offer(READS_A_SECOND * 9 / 10, 3, crowd::read);

    assertThat(crowd.served).isGreaterThan(3 * READS_A_SECOND * 85 / 100);
    assertThat(crowd.refused).isZero();
  }

  /** Versions are still answered at once, so only the stores show this queue. */
  @Test
  void aSpikeThatOnlyTheLogsCannotTakeIsSavedOrRefused() {
    Crowd crowd = new Crowd(12);
    crowd.limitLogsTo(2_000);
    crowd.offer(6_000, 4, () -> crowd.put(_ -> {}));

    assertThat(crowd.uncertain).isZero();
    assertThat(crowd.served).isGreaterThan(4 * 2_000 * 3 / 4);
  }

  @Test
  void soIsABurstThatComesAllAtOnce() {
    Crowd crowd = new Crowd(12);
    crowd.offer(200, 1, () -> crowd.put(_ -> {}));
    crowd.limitLogsTo(5_000);
    crowd.burst(8_000);

    assertThat(crowd.served).isGreaterThan(4_000);
    assertThat(crowd.uncertain).as("uncertain writes").isZero();
  }

  /** Such syncs are too quick to be taken for a queue. The third windowful has too little time. */
  @Test
  void noValueIsSentWithLessTimeLeftThanStoresHaveBeenTaking() {
    Crowd crowd = new Crowd(1);
    crowd.rig.voters().forEach(node -> node.nanosPerRequest = 0);
    crowd.rig.voters().forEach(node -> node.syncNanos = () -> 340 * MILLI);
    crowd.burst(300);

    assertThat(crowd.uncertain).isZero();
    assertThat(crowd.served).isGreaterThanOrEqualTo(128);
  }

  @ParameterizedTest
  @CsvSource({"12, 0", "256, 0", "256, 1"})
  void aSuddenFivefoldSpikeTimesNothingOut(int clients, int calmSeconds) {
    Crowd crowd = new Crowd(clients);
    crowd.offer(READS_A_SECOND / 2, calmSeconds, crowd::read);
    crowd.offer(5 * READS_A_SECOND, 4, crowd::read);

    assertThat(crowd.timedOut).isZero();
    assertThat(crowd.served).isGreaterThan(4 * READS_A_SECOND * 85 / 100);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 256})
  void aSuddenFivefoldSpikeOfWritesIsSavedOrRefused(int clients) {
    Crowd crowd = new Crowd(clients);
    crowd.offer(WRITES_A_SECOND / 2, 1, () -> crowd.put(_ -> {}));
    crowd.offer(5 * WRITES_A_SECOND, 3, () -> crowd.put(_ -> {}));

    assertThat(crowd.timedOut + crowd.uncertain).isZero();
    assertThat(crowd.served).isGreaterThan(3 * WRITES_A_SECOND * 85 / 100);
  }

  @Test
  void aSpikeAtNodesOfTheLastReleaseIsServedOrRefused() {
    Crowd crowd = new Crowd(12);
    crowd.rig.voters().forEach(node -> node.isOfTheLastRelease = true);
    crowd.offer(WRITES_A_SECOND / 2, 1, () -> crowd.put(_ -> {}));
    crowd.offer(5 * WRITES_A_SECOND, 3, () -> crowd.put(_ -> {}));

    assertThat(crowd.timedOut + crowd.uncertain).isZero();
    assertThat(crowd.served).isGreaterThan(3 * WRITES_A_SECOND * 85 / 100);
  }

  /** These replicas never ask for hedges to stop, and one request in fifty is late. */
  @Test
  void aClientThatRefusesReadsSendsNoHedges() {
    Crowd crowd = new Crowd(1);
    int[] reads = new int[1];
    int[] hedges = new int[1];
    crowd.rig.network.addFilter(
        (_, _, message, release) -> {
          if (message instanceof Request.Read read) {
            hedges[0] += read.hedge() && crowd.refused > 0 ? 1 : 0;
            if (++reads[0] % 50 == 0) {
              crowd.rig.world.schedule(400 * MILLI, release);
              return false;
            }
          }
          return true;
        });
    crowd.offer(2 * READS_A_SECOND, 4, crowd::read);

    assertThat(crowd.refused).isPositive();
    assertThat(hedges[0]).as("hedges after the first refusal").isZero();
  }

  @Test
  void overloadIsRefusedWhileOneReplicaIsFrozen() {
    Crowd crowd = new Crowd(12);
    crowd.rig.loop(1).pause();
    crowd.offer(2 * WRITES_A_SECOND, 3, () -> crowd.put(_ -> {}));

    assertThat(crowd.uncertain + crowd.timedOut).isZero();
    assertThat(crowd.served).isGreaterThan(3 * WRITES_A_SECOND * 2 / 3);
  }

  @Test
  void oneSwampedReplicaRefusesNothing() {
    Crowd crowd = new Crowd(12);
    crowd.rig.node(1).nanosPerRequest *= 5;
    crowd.offer(READS_A_SECOND / 2, 3, crowd::read);

    assertThat(crowd.refused).isZero();
  }

  @Test
  void aLongLinkIsNoQueue() {
    Crowd crowd = new Crowd(1);
    crowd.moveAway(150);
    crowd.offer(WRITES_A_SECOND / 2, 3, () -> crowd.put(_ -> {}));

    assertThat(crowd.refused + crowd.uncertain).isZero();
  }

  @Test
  void norIsOneThatAWriteOnlyJustCrossesInTime() {
    Crowd crowd = new Crowd(1);
    crowd.moveAway(280);
    crowd.offer(200, 3, () -> crowd.put(_ -> {}));
    crowd.offer(200, 3, () -> crowd.put(_ -> {}));

    assertThat(crowd.refused + crowd.uncertain).isZero();
    assertThat(crowd.served).isGreaterThan(590);
  }

  @Test
  void norIsOneThatGrowsThatLong() {
    Crowd crowd = new Crowd(1);
    crowd.offer(200, 1, () -> crowd.put(_ -> {}));
    crowd.moveAway(280);
    crowd.offer(200, 3, () -> crowd.put(_ -> {}));
    crowd.offer(200, 3, () -> crowd.put(_ -> {}));

    assertThat(crowd.refused + crowd.uncertain).isZero();
  }

  @Test
  void norIsOneThatGrowsToNearlyAThirdOfAShortTimeout() {
    Crowd crowd = new Crowd(1);
    Runnable put = () -> crowd.put(500 * MILLI, _ -> {});
    crowd.offer(200, 1, put);
    crowd.moveAway(150);
    crowd.offer(200, 3, put);
    crowd.offer(200, 3, put);

    assertThat(crowd.refused + crowd.uncertain).isZero();
  }

  @Test
  void norIsOneThatWaversAsItGrows() {
    Crowd crowd = new Crowd(1);
    crowd.offer(200, 1, () -> crowd.put(_ -> {}));
    long grewNanos = crowd.rig.world.nowNanos();
    crowd.moveAway(
        () -> {
          long quarters = (crowd.rig.world.nowNanos() - grewNanos) / (250 * MILLI);
          return quarters >= 8 ? 280 : quarters % 2 == 0 ? 230 : 350;
        });
    crowd.offer(200, 5, () -> crowd.put(_ -> {}));
    crowd.offer(200, 3, () -> crowd.put(_ -> {}));

    assertThat(crowd.refused + crowd.uncertain).isZero();
  }

  @Test
  void norIsOneThatGrowsByDegrees() {
    Crowd crowd = new Crowd(1);
    crowd.moveAway(() -> (int) Math.min(280, crowd.rig.world.nowNanos() / (10 * MILLI)));
    crowd.offer(200, 6, () -> crowd.put(_ -> {}));
    crowd.offer(200, 3, () -> crowd.put(_ -> {}));

    assertThat(crowd.refused + crowd.uncertain).isZero();
  }

  @Test
  void norIsOneThatGoesOnWavering() {
    Crowd crowd = new Crowd(1);
    crowd.offer(200, 1, () -> crowd.put(_ -> {}));
    var random = new Random(1);
    crowd.moveAway(() -> random.nextInt(100, 250));
    crowd.offer(200, 5, () -> crowd.put(_ -> {}));
    crowd.offer(200, 5, () -> crowd.put(_ -> {}));
    assertThat(crowd.uncertain).isZero();
    assertThat(crowd.refused).as("refused by idle nodes").isZero();
  }

  /** No reply overtakes another for long, so each spell looks just like a standing queue. */
  @Test
  void norIsOneThatWaversSlowly() {
    Crowd crowd = new Crowd(1);
    crowd.offer(200, 1, () -> crowd.put(_ -> {}));
    crowd.moveAway(() -> crowd.rig.world.nowNanos() / (400 * MILLI) % 2 == 0 ? 120 : 220);
    crowd.offer(200, 6, () -> crowd.put(_ -> {}));

    assertThat(crowd.refused + crowd.uncertain).isZero();
  }

  @Test
  void norIsOneThatWaversAroundTheLongestThatAWriteCanCross() {
    Crowd crowd = new Crowd(1);
    crowd.offer(200, 1, () -> crowd.put(_ -> {}));
    crowd.moveAway(() -> crowd.rig.world.nowNanos() / (250 * MILLI) % 2 == 0 ? 220 : 310);
    crowd.offer(200, 5, () -> crowd.put(_ -> {}));
    crowd.offer(200, 5, () -> crowd.put(_ -> {}));

    assertThat(crowd.refused).as("refused by idle nodes").isZero();
  }

  /** The first 64 writes leave the next no time for a first step, unless the window widens. */
  @Test
  void aBusyWriterIsServedSoonAfterItsLinkHasGrown() {
    Crowd crowd = new Crowd(1);
    crowd.offer(200, 1, () -> crowd.put(_ -> {}));
    crowd.moveAway(250);
    crowd.offer(800, 2, () -> crowd.put(_ -> {}));
    crowd.offer(800, 1, () -> crowd.put(_ -> {}));

    assertThat(crowd.refused + crowd.uncertain).isZero();
  }

  @Test
  void aQueueInTheNetworkIsFoundThoughTheNodesKeepUp() {
    Crowd crowd = new Crowd(12);
    crowd.rig.voters().forEach(node -> node.hidesQueue = true);
    crowd.offer(WRITES_A_SECOND / 2, 1, () -> crowd.put(_ -> {}));
    crowd.offer(2 * WRITES_A_SECOND, 16, () -> crowd.put(_ -> {}));

    assertThat(crowd.uncertain + crowd.timedOut).isZero();
    assertThat(crowd.served).isGreaterThan(16 * WRITES_A_SECOND * 3 / 4);
  }

  @Test
  void aLargeCrowdsSpikeThatQueuesInTheNetworkIsSavedOrRefused() {
    assertThat(spikeOfALargeCrowd(false).uncertain).as("with the queue in the nodes").isZero();

    Crowd crowd = spikeOfALargeCrowd(true);
    assertThat(crowd.refused).isPositive();
    assertThat(crowd.uncertain).as("uncertain writes").isZero();
  }

  @Test
  void aSpikeBehindAWaveringLinkIsSavedOrRefused() {
    Crowd crowd = new Crowd(12);
    var random = new Random(1);
    crowd.moveAway(() -> random.nextInt(60, 120));
    crowd.offer(WRITES_A_SECOND / 2, 1, () -> crowd.put(_ -> {}));
    crowd.offer(2 * WRITES_A_SECOND, 3, () -> crowd.put(_ -> {}));

    assertThat(crowd.uncertain + crowd.timedOut).isZero();
    assertThat(crowd.served).isGreaterThan(3 * WRITES_A_SECOND / 2);
  }

  @Test
  void aWriteThatCannotCrossALinkInTimeIsRefusedAndNotLeftUncertain() {
    Crowd crowd = new Crowd(1);
    crowd.moveAway(400);
    crowd.offer(50, 5, () -> crowd.put(_ -> {}));

    assertThat(crowd.refused).isPositive();
    assertThat(crowd.uncertain).isZero();
  }

  @Test
  void writesThatWaitForLostReplicasDoNotBlameOverload() {
    Rig rig = new Rig(CoordinatorSettings.defaults());
    rig.put("v").success();
    rig.kill(1);
    rig.kill(2);
    for (int i = 0; i < 200; i++) {
      rig.coordinator.delete(Rig.bytes("key" + i), rig.deadline(), rig.new Heard<>());
    }

    assertThat(rig.put("w").reason).contains("node-1").doesNotContain("overloaded");
  }

  @Test
  void keysThatHaveNoQuorumLeaveRoomForTheOthers() {
    Crowd crowd = new Crowd(1);
    crowd.rig.voters().forEach(node -> node.nanosPerRequest = 0);
    for (int node = 1; node <= 2; node++) {
      crowd.rig.node(node).declines =
          request ->
              request instanceof Request.Read read && read.key()[read.key().length - 1] < '3'
                  ? Reply.Reason.CATCHING_UP
                  : null;
    }
    crowd.offer(4_000, 3, crowd::readOrPut);

    assertThat(crowd.served).isGreaterThan(3 * 4_000 * 69 / 100);
  }

  /** As pipelines do, they send a write when one has ended. So the line never grows. */
  @Test
  void callersWhoseLineIsShortEnoughForTheirTimeAreAllServed() {
    Crowd crowd = new Crowd(1);
    for (int i = 0; i < WRITES_A_SECOND * 2 / 5; i++) {
      keepPutting(crowd);
    }
    crowd.rig.world.runFor(Duration.ofSeconds(3));

    assertThat(crowd.refused + crowd.uncertain).isZero();
    assertThat(crowd.served).isGreaterThan(2 * WRITES_A_SECOND);
  }

  /** The first of them keep the nodes busy throughout. */
  @Test
  void soAreThoseWhoComeAfterASpike() {
    Crowd crowd = new Crowd(1);
    for (int i = 0; i < WRITES_A_SECOND / 4; i++) {
      keepPutting(crowd);
    }
    crowd.offer(2 * WRITES_A_SECOND, 2, () -> crowd.put(_ -> {}));
    assertThat(crowd.refused).isPositive();
    crowd.rig.world.runFor(Duration.ofSeconds(2));

    crowd.offer(WRITES_A_SECOND / 5, 1, () -> keepPutting(crowd));
    crowd.rig.world.runFor(Duration.ofSeconds(2));
    assertThat(crowd.refused + crowd.uncertain).isZero();
  }

  @Test
  void aNewClientsBurstOutlastsAStallOfTwoReplicas() {
    Crowd crowd = new Crowd(1);
    crowd.rig.voters().forEach(node -> node.nanosPerRequest = 0);
    crowd.offer(100, 1, () -> crowd.put(_ -> {}));
    crowd.stall(600);
    for (int i = 0; i < 500; i++) {
      crowd.put(_ -> {});
    }
    crowd.rig.world.runFor(Duration.ofSeconds(1));

    assertThat(crowd.refused + crowd.uncertain).isZero();
  }

  @Test
  void aNewClientsDeepPipelineIsServedIfItFitsItsTime() {
    assertThat(pipelined(10_000))
        .allMatch(put -> put.failure == null && put.tookNanos < 1_000 * MILLI);

    assertThat(pipelined(1_000)).allMatch(put -> put.failure == null);
  }

  @Test
  void aShortStallAtHalfLoadRefusesNothing() {
    Crowd crowd = new Crowd(12);
    crowd.offer(WRITES_A_SECOND / 2, 1, () -> crowd.put(_ -> {}));
    assertThat(crowd.refused).isZero();

    crowd.stall(400);
    crowd.offer(WRITES_A_SECOND / 2, 2, () -> crowd.put(_ -> {}));
    assertThat(crowd.uncertain).isZero();
    assertThat(crowd.refused).as("refused writes").isZero();
  }

  @Test
  void writesAreTakenAgainSoonAfterASpellOfSlowSyncs() {
    for (int spellMillis = 1200; spellMillis < 2400; spellMillis += 100) {
      Crowd crowd = new Crowd(1);
      crowd.offer(200, 1, () -> crowd.put(_ -> {}));
      crowd.rig.voters().forEach(node -> node.syncNanos = () -> 600 * MILLI);
      crowd.rig.world.schedule(
          spellMillis * MILLI, () -> crowd.rig.voters().forEach(node -> node.syncNanos = () -> 0));
      for (int i = 0; i < (spellMillis + 1500) / 5; i++) {
        crowd.put(_ -> {});
        crowd.rig.world.runFor(Duration.ofMillis(5));
      }
      crowd.offer(200, 1, () -> crowd.put(_ -> {}));

      assertThat(crowd.refused).as("refused after a spell of %d ms", spellMillis).isZero();
    }
  }

  @Test
  void aLinkThatGrowsLongIsSoonKnownToBeNoQueue() {
    Crowd crowd = new Crowd(1);
    crowd.offer(WRITES_A_SECOND / 2, 1, () -> crowd.put(_ -> {}));
    crowd.moveAway(150);
    crowd.offer(WRITES_A_SECOND / 2, 2, () -> crowd.put(_ -> {}));
    crowd.offer(WRITES_A_SECOND / 2, 2, () -> crowd.put(_ -> {}));

    assertThat(crowd.refused + crowd.uncertain).isZero();
  }

  @Test
  void aClientsBackgroundWorkLeavesRoomForItsOtherCalls() {
    Rig rig = new Rig(CoordinatorSettings.defaults().withMaxPending(100, 1 << 20));
    rig.hold(1, 1, 1);
    assertThat(rig.get()).isEqualTo("v1");

    Coordinator background = rig.coordinator.background();
    for (int i = 0; i < 100; i++) {
      background.read(Rig.bytes("key" + i), true, rig.deadline(), rig.new Heard<>());
    }
    String refusal = rig.read().reason;
    assertThat(refusal).isNull();
  }

  /** Leaves the counts of the fifth second after the spike. */
  private static void spikeAndCalm(Crowd crowd, Runnable put) {
    crowd.offer(2 * WRITES_A_SECOND, 2, put);
    crowd.offer(WRITES_A_SECOND / 2, 4, put);
    crowd.offer(WRITES_A_SECOND / 2, 1, put);
  }

  /** Leaves the counts of the spike's three seconds. */
  private static Crowd spikeOfALargeCrowd(boolean queuesInNetwork) {
    Crowd crowd = new Crowd(256);
    crowd.rig.voters().forEach(node -> node.hidesQueue = queuesInNetwork);
    crowd.offer(WRITES_A_SECOND / 2, 1, () -> crowd.put(_ -> {}));
    crowd.offer(2 * WRITES_A_SECOND, 3, () -> crowd.put(_ -> {}));
    return crowd;
  }

  /** A new client starts as many writes at once as the replicas can save in 0.8 s. */
  private static List<Rig.Heard<Boolean>> pipelined(int timeoutMillis) {
    Rig rig = new Crowd(0).rig;
    long deadline = rig.world.nowNanos() + timeoutMillis * MILLI;
    List<Rig.Heard<Boolean>> puts = new ArrayList<>();
    for (int i = 0; i < WRITES_A_SECOND * 4 / 5; i++) {
      puts.add(rig.new Heard<>());
      rig.coordinator.put(
          Rig.bytes("key" + i), new byte[1], Expiry.NEVER, deadline, puts.getLast());
    }
    puts.forEach(put -> rig.world.await(() -> put.ended));
    return puts;
  }

  private static void putUntilSaved(Crowd crowd) {
    crowd.put(
        saved -> {
          if (!saved) {
            crowd.rig.world.schedule(100 * MILLI, () -> putUntilSaved(crowd));
          }
        });
  }

  private static void keepPutting(Crowd crowd) {
    crowd.put(_ -> crowd.rig.world.schedule(MILLI, () -> keepPutting(crowd)));
  }

  private static Crowd floodedWithReads(int clients) {
    Crowd crowd = new Crowd(clients);
    crowd.offer(2 * READS_A_SECOND, 3, crowd::read);
    return crowd;
  }
}
