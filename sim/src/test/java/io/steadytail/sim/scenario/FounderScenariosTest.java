package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.SimCluster;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.SimDisk.Snapshot;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;

/** Two founders go on without a third that is lost before they have fenced (R4, R10). */
class FounderScenariosTest extends Scene {
  private static final int CLOCK_LEAD_MILLIS = 60_000;

  private Gate apart;

  /** The replicas run, but have yet to hear from each other. */
  @Override
  @BeforeEach
  void found(RepetitionInfo repetition) {
    cluster = new SimCluster(repetition.getCurrentRepetition(), blueprint());
    apart = stop(PeerMessage.class);
    cluster.beginFounding();
    a = cluster.members().get(0);
    b = cluster.members().get(1);
    c = cluster.members().get(2);
    a.setClockErrorMillis(CLOCK_LEAD_MILLIS);
    await(() -> cluster.members().stream().allMatch(SimNode::hasStarted));
    a.setClockErrorMillis(0);
    client = newClient();
  }

  @Scenario
  void theyServeAndSealAndLetTheThirdIn() {
    c.crash();
    apart.lift();
    String value = put(KEY);
    awaitSeal(a, b);
    wipeShards(a);
    assertThat(read(a, b, KEY)).isEqualTo(value);
    c.start();

    assertEveryPairReads(KEY, value);
  }

  @Scenario
  void afterARestartTheyWaitToHearWhetherTheyWereRemoved() {
    c.crash();
    apart.lift();
    awaitSeal(a, b);
    List.of(a, b).forEach(this::restart);
    long restartedNanos = cluster.world().nowNanos();

    await(() -> a.isWhole() || b.isWhole());

    assertThat(cluster.world().nowNanos() - restartedNanos)
        .isGreaterThanOrEqualTo(blueprint().replica().sealAfter().toNanos());
  }

  /** The seeds spread its death over the steps of the first fences. */
  @RepeatedTest(30)
  void whicheverMessageWasItsLast(RepetitionInfo repetition) {
    apart.lift();
    AtomicInteger sent = new AtomicInteger();
    cluster
        .network()
        .addFilter(
            (_, _, message, _) -> {
              sent.addAndGet(message instanceof PeerMessage.Exchange ? 1 : 0);
              return true;
            });
    await(() -> sent.get() >= 2 * repetition.getCurrentRepetition());
    c.cutPower();

    String value = put(KEY);

    assertThat(read(a, b, KEY)).isEqualTo(value);
  }

  @Scenario
  void aFoundersNextProcessIsLikeAnyOther() {
    Snapshot founded = dataOf(b).snapshot();
    List<Gate> aroundC = List.of(separate(a, c), separate(b, c));
    stopRepair();
    apart.lift();
    String value = putMissing(c, KEY);
    a.crash();
    rollBack(b, founded);
    aroundC.forEach(Gate::lift);
    pass(3000);

    assertRefused(tryRead(b, c, KEY));
    a.start();
    vouchForRestartsBeside(b, a);
    assertThat(read(b, c, KEY)).isEqualTo(value);
  }

  @Scenario
  void aSnapshotFromBeforeItsFirstFenceIsDoubtedBesideALostDisk() {
    pass(20);
    Snapshot founded = dataOf(b).snapshot();
    c.crash();
    apart.lift();
    put(KEY);
    List.of(a, b).forEach(SimNode::crash);
    dataOf(b).rollBack(founded);
    wipeShards(a);
    List.of(b, c).forEach(SimNode::start);
    pass(3000);

    assertRefused(tryRead(b, c, KEY));
    cluster.history().excuseLoss(KEY);
    vouchForRestartsBeside(a, b, c);
  }

  @Scenario
  void aFounderThatNobodyHeardOfGivesWayToItsSuccessorThoughItsClockWasAhead() {
    pass(20);
    a.freezeAsTwin();
    cluster.network().reset(a.name());
    apart.lift();
    a.start();
    awaitWhole(a, b, c);
    // Or the others would find the successor at their address, and turn the founder away for that.
    a.crash();

    a.thawTwin();

    await(() -> !a.hasTwin());
    assertThat(put(KEY)).isEqualTo(read(b, c, KEY));
  }
}
