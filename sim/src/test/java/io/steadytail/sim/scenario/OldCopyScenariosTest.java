package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.KnownBug;
import io.steadytail.testkit.SimDisk.Snapshot;
import java.util.List;

/** An old copy counts as a lost disk, even if no peer is left that could tell its age (R4). */
class OldCopyScenariosTest extends Scene {
  @Scenario
  void copiedFilesBesideAWipedDiskWaitForAnOperator() {
    loseTheLastWrite();
    b.noteCopiedFiles();
    b.start();
    await(b::hasStarted);
    restart(b);
    List.of(a, c).forEach(SimNode::start);
    pass(5000);

    assertRefused(tryRead(b, c, KEY));
    assertThat(b.behind())
        .singleElement()
        .matches(copy -> copy.stage() == Stage.WAITING_FOR_OPERATOR);
    cluster.history().excuseLoss(KEY);
    cluster.operator().acceptLoss(List.of(a, b));
    awaitWhole(a, b, c);
  }

  @Scenario
  void oneCopiedFolderNeedsNoOperator() {
    String value = put(KEY);
    List.of(a, b, c).forEach(SimNode::cutPower);
    b.noteCopiedFiles();

    List.of(a, b, c).forEach(SimNode::start);
    awaitWhole(a, b, c);
    assertEveryPairReads(KEY, value);
  }

  /** An open bug: the disks are just as after a power cut at the moment of the snapshot. */
  @Scenario
  void aSnapshotOfAVolumeBesideAWipedDisk() throws Exception {
    loseTheLastWrite();
    List.of(a, b, c).forEach(SimNode::start);
    pass(5000);

    KnownBug.expectFailure(
        "replicas that serve",
        () -> assertThat(List.of(a, b, c)).as("replicas that serve").noneMatch(SimNode::isWhole));
  }

  /** C misses a write. Then A is wiped, and B is put back to before it. All three are down. */
  private void loseTheLastWrite() {
    put(KEY);
    c.crash();
    awaitSeal(a, b);
    Snapshot old = dataOf(b).snapshot();
    put(KEY);
    List.of(a, b).forEach(SimNode::crash);
    dataOf(a).wipe();
    dataOf(b).rollBack(old);
    cluster.history().excuseLoss(KEY);
  }
}
