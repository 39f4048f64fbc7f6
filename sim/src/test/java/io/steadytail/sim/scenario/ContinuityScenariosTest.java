package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.join.SpareMap;
import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.replica.peer.Body;
import io.steadytail.sim.cluster.Blueprint;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.SimDisk.Snapshot;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/** B restarts and A's disk is lost. B needs no operator if its disk is surely current (R4). */
class ContinuityScenariosTest extends Scene {
  /** These rules must hold against snapshots that no pulse shows up. */
  @Override
  Blueprint blueprint() {
    return super.blueprint().withRarePulses();
  }

  @BeforeEach
  void keepMarks() {
    cluster.keepEndMarks();
  }

  @Scenario
  void aCrashedProcessNeedsNoOperator() {
    String value = putOnAAndB();
    b.crash();
    loseA();

    start(a, b);

    assertServed(value);
  }

  @Scenario
  void aDiskMayBeReplacedWhileAllProcessesAreDown() {
    String value = putOnAAndB();
    b.crash();
    c.crash();
    loseA();

    start(a, b, c);

    assertServed(value);
  }

  @Scenario
  void theProofOutlastsFurtherRestarts() {
    String value = putOnAAndB();
    b.crash();
    c.crash();
    loseA();
    b.start();
    pass(500);
    b.crash();

    start(a, b, c);

    assertServed(value);
  }

  @Scenario
  void aPowerCutStillNeedsAnOperator() {
    String value = putOnAAndB();
    b.cutPower();
    loseA();

    start(a, b);

    vouchForRestartsBeside(a, b);
    assertThat(read(b, c, KEY)).isEqualTo(value);
  }

  @Scenario
  void aPowerCutNeedsNoOperatorIfSnapshotsAreRuledOut() {
    cluster.ruleOutSnapshots();
    String value = putOnAAndB();
    b.cutPower();
    c.cutPower();
    loseA();

    start(a, b, c);

    assertServed(value);
  }

  @Scenario
  void aSnapshotOfARunningNodeIsDoubtedHoweverOftenItStarts() {
    stopRepair();
    Snapshot old = dataOf(b).snapshot();
    putMissing(c, KEY);
    b.crash();
    loseA();
    dataOf(b).rollBack(old);
    b.start();
    // It ends before it has saved any state.
    await(b::hasStarted);
    b.crash();

    start(a, b);

    assertTheLossIsNoticed();
  }

  /** The real mark is kept apart from the volume, so it can be left from any earlier process. */
  @Scenario
  void theMarkOfAnotherProcessProvesNothing() {
    b.crash();
    Snapshot marked = dataOf(b).snapshot();
    b.start();
    awaitWhole(b);
    pass(500);
    stopRepair();
    Snapshot old = dataOf(b).snapshot();
    putMissing(c, KEY);
    b.crash();
    loseA();
    marked.files().keySet().removeIf(name -> !name.startsWith("ended-"));
    assertThat(marked.files()).hasSize(1);
    old.files().putAll(marked.files());
    dataOf(b).rollBack(old);

    start(a, b);

    assertTheLossIsNoticed();
  }

  /** C hears nothing of B's later life but its reservation. */
  @Scenario
  void aSnapshotOfAStoppedNodeIsDoubtedIfTheNodeHasRunSince() {
    put(KEY);
    b.crash();
    Snapshot old = dataOf(b).snapshot();
    awaitSeal(a, c);
    Gate listings = stop(Gate.body(Body.ListChanges.class)).from(b);
    b.start();
    listings.awaitCatch();
    c.pause();
    Gate apart = stop(_ -> true).across(c);
    listings.lift();
    put(KEY);
    b.crash();
    loseA();
    dataOf(b).rollBack(old);

    apart.lift();
    c.resume();
    start(a, b);

    assertTheLossIsNoticed();
  }

  private String putOnAAndB() {
    stopRepair();
    return putMissing(c, KEY);
  }

  private void loseA() {
    a.crash();
    dataOf(a).wipeAllBut(SpareMap.FILE);
  }

  private static void start(SimNode... nodes) {
    List.of(nodes).forEach(SimNode::start);
  }

  private void assertServed(String value) {
    pass(2000);
    assertThat(List.of(a, b, c)).allMatch(SimNode::isWhole);
    assertEveryPairReads(KEY, value);
    assertThat(b.storeOf(0).replication().lossMark(0)).as("a recorded loss").isZero();
  }

  private void assertTheLossIsNoticed() {
    pass(2000);
    assertRefused(tryRead(b, c, KEY));
    assertThat(b.behind())
        .singleElement()
        .matches(copy -> copy.stage() == Stage.WAITING_FOR_OPERATOR);
    cluster.history().excuseLoss(KEY);
    cluster.operator().acceptLoss(List.of(a, b));
    awaitWhole(a, b, c);
  }
}
