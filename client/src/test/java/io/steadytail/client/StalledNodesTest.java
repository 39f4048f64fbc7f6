package io.steadytail.client;

import static io.steadytail.client.Rig.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.KnownBug;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All replicas stand still for 400 ms in every 2 s. Calls have a second. */
class StalledNodesTest {
  /** Of five reads to one write. */
  private static final int CALLS_A_SECOND = 4_800;

  private static final int STALLS = 4;

  @ParameterizedTest
  @ValueSource(ints = {1, 12, 64, 256})
  void aClientSendsFewRequestsBeyondItsFirst(int clients) {
    Crowd crowd = stalled(clients, 50);

    long repeats = crowd.count(Count.REPLACEMENTS) + crowd.count(Count.RESENDS);
    assertThat(repeats).as("replacements and repeats").isLessThan(crowd.served / 200);
    assertThat(crowd.count(Count.PROBES)).as("probes").isLessThan(6L * clients * STALLS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 12, 64})
  void noCallFailsAtHalfLoad(int clients) {
    Crowd crowd = stalled(clients, 50);

    assertThat(crowd.refused + crowd.uncertain).as("failed calls").isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, 75", "12, 65", "64, 65", "256, 50"})
  void noCallFailsAtAHigherLoadOrFromVeryQuietClients(int clients, int percent) {
    Crowd crowd = stalled(clients, percent);

    assertThat(crowd.refused + crowd.uncertain).as("failed calls").isZero();
  }

  /** Their horizon is short, so a stall leaves nothing of what they had finished. */
  @Test
  void noCallFailsInALongerStallOfLoopsThatAreNeverIdle() {
    Crowd crowd = new Crowd(64);
    crowd.rig.voters().forEach(node -> node.isNeverIdle = true);
    crowd.offer(CALLS_A_SECOND / 2, 1, crowd::readOrPut);
    crowd.keepStalling(600);
    crowd.offer(CALLS_A_SECOND / 2, 2, crowd::readOrPut);

    assertThat(crowd.refused + crowd.uncertain).as("failed calls").isZero();
  }

  /** An open bug: the stalls leave the nodes 94% busy. See journal/served-rate-window.md. */
  @Test
  void noCallOfVeryQuietClientsFailsNearCapacity() throws Exception {
    Crowd crowd = stalled(256, 75);

    assertThat(crowd.uncertain + crowd.timedOut).isZero();
    assertThat(crowd.refused).isLessThan(crowd.served / 200);
    KnownBug.expectFailure(
        "refused calls", () -> assertThat(crowd.refused).as("refused calls").isZero());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aLoneCallWhoseRequestsWereAllLostEndsOnceTwoReplicasAreBack(int stillAway) {
    Rig rig = new Rig(CoordinatorSettings.defaults());
    rig.put("old").success();
    long[] backNanos = {rig.world.nowNanos() + 400 * MILLI};
    rig.network.addFilter(
        (_, to, _, _) ->
            rig.world.nowNanos() > backNanos[0] && !to.host().equals(Rig.host(stillAway)));
    assertThat(rig.get()).isEqualTo("old");

    backNanos[0] = rig.world.nowNanos() + 400 * MILLI;
    assertThat(rig.put("new").success()).isTrue();
  }

  private static Crowd stalled(int clients, int percentOfCapacity) {
    Crowd crowd = new Crowd(clients);
    int rate = CALLS_A_SECOND * percentOfCapacity / 100;
    crowd.offer(rate, 2, crowd::readOrPut);
    crowd.keepStalling(400);
    crowd.offer(rate, 2 * STALLS, crowd::readOrPut);
    crowd.rig.world.runFor(Duration.ofSeconds(1));
    return crowd;
  }
}
