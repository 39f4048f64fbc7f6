package io.steadytail.client;
import java.util.stream.IntStream;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.map.Slots;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Request;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node's coordinator, whose own replica is not the one that the key's slot prefers. */
class OwnReplicaTest {
  private static final int PREFERRED = 1 + Placement.firstToRead(Slots.of(Rig.KEY), 3);
  private static final int OWN = 1 + PREFERRED % 3;
  private static final int THIRD = 1 + OWN % 3;

  private final Rig rig = new Rig(CoordinatorSettings.defaults(), 1, OWN);

  @Test
  void aValueInTheOwnCacheDoesNotCrossTheNetwork() {
    rig.hold(1, 1, 1);
    assertThat(rig.get()).isEqualTo("v1");
    assertThat(rig.heard(Request.Read.class)).hasSize(2);
    assertThat(rig.node(PREFERRED).valueRequests() + rig.node(THIRD).valueRequests()).isZero();
  }

  @Test
  void aMissIsStillAVoteAndReadsOnlyThePreferredDisk() {
    rig.hold(1, 1, 1);
    rig.voters().forEach(node -> node.diskNanos = () -> 1000);
    assertThat(rig.get()).isEqualTo("v1");
    assertThat(rig.heard(Request.Read.class)).hasSize(2);
    assertThat(rig.node(PREFERRED).diskReads).isOne();
    assertThat(rig.node(OWN).diskReads).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1,2,2,v2", "2,1,1,v1", "1,2,3,v2", "3,1,2,v2"})
  void theOwnCacheAloneDecidesNothing(int own, int preferred, int third, String median) {
    int[] counters = new int[3];
    counters[OWN - 1] = own;
    counters[PREFERRED - 1] = preferred;
    counters[THIRD - 1] = third;
    rig.hold(counters);
    assertThat(rig.get()).isEqualTo(median);
  }

  @Test
  void aKeyInFluxAsksAllThreeAtOnceEvenForOneCaller() {
    rig.hold(1, 2, 3);
    for (int i = 0; i < 4; i++) {
      assertThat(rig.get()).isEqualTo("v2");
    }
    rig.hold(3, 3, 3);
    int before = rig.heard(Request.Read.class).size();
    assertThat(rig.get()).isEqualTo("v3");
    rig.world.runFor(Duration.ofSeconds(1));
    assertThat(rig.heard(Request.Read.class).stream().skip(before).map(Request.Read::want))
        .containsExactly(Request.Want.VALUE, Request.Want.VALUE, Request.Want.VALUE);
  }

  @Test
  void anOwnReplicaThatCannotVoteIsLeftOut() {
    rig.hold(1, 1, 1);
    rig.node(OWN).declines = _ -> Reason.CATCHING_UP;
    assertThat(rig.get()).isEqualTo("v1");
    assertThat(rig.get()).isEqualTo("v1");
    assertThat(rig.node(OWN).heard(Request.Read.class)).hasSize(1);
  }

  @Test
  void theOwnReplicasQuickAnswersDoNotMakeTheOthersSeemLate() {
    rig.hold(1, 1, 1);
    rig.node(PREFERRED).nanosPerRequest = 2 * Rig.MILLI;
    rig.node(THIRD).nanosPerRequest = 2 * Rig.MILLI;
    IntStream.range(0, 500).forEach(_ -> rig.get());
    long before = rig.count(Count.HEDGES) + rig.count(Count.HEDGES_DENIED);
    IntStream.range(0, 1000).forEach(_ -> assertThat(rig.get()).isEqualTo("v1"));

    assertThat(rig.count(Count.HEDGES) + rig.count(Count.HEDGES_DENIED) - before).isLessThan(50);
  }

  @Test
  void versionsThatAreWantedTogetherComeFromOnePartner() {
    for (int i = 0; i < 10; i++) {
      rig.coordinator.read(Rig.bytes("k" + i), false, rig.deadline(), rig.new Heard<>());
    }
    rig.world.await(() -> rig.heard(Request.Read.class).size() == 20);
    assertThat(rig.voters())
        .map(node -> node.heard(Request.Read.class).size())
        .containsExactlyInAnyOrder(10, 10, 0);
  }
}
