package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.join.SpareMap;
import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.KnownBug;
import io.steadytail.testkit.SimDisk.Snapshot;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** An old copy counts as a lost disk, even if no peer is left that could tell its age (R4). */
class OldCopyScenariosTest extends Scene {
  @Scenario
  void copiedFilesBesideAWipedDiskWaitForAnOperator() {
    loseTheLastWrite();
    b.noteCopiedFiles();
    List.of(a, b, c).forEach(SimNode::start);
    await(b::hasStarted);
    restart(b);

    assertBWaitsForAnOperator();
  }

  @Scenario
  void soDoCopiedFilesThatFirstStartedAlone() {
    loseTheLastWrite();
    b.noteCopiedFiles();
    b.start();
    pass(2000);
    restart(b);
    List.of(a, c).forEach(SimNode::start);

    assertBWaitsForAnOperator();
  }

  private void assertBWaitsForAnOperator() {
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
    b.cutPower();
    b.noteCopiedFiles();

    b.start();
    awaitWhole(a, b, c);
    assertEveryPairReads(KEY, value);
  }

  @Scenario
  void besideRestartsItNeedsOneButLosesNothing() {
    String value = put(KEY);
    List.of(a, b, c).forEach(SimNode::cutPower);
    b.noteCopiedFiles();

    List.of(a, b, c).forEach(SimNode::start);
    vouchForRestartsBeside(b, a, c);
    awaitWhole(a, b, c);
    assertEveryPairReads(KEY, value);
  }

  @Scenario
  void statusThenSaysSoAndNamesOnlyTheCopy() {
    put(KEY);
    Snapshot old = dataOf(b).snapshot();
    String value = put(KEY);
    List.of(a, b, c).forEach(SimNode::cutPower);
    dataOf(b).rollBack(old);
    b.noteCopiedFiles();
    restartAll();

    assertThat(awaitRemedyForLoss()).endsWith("this loses nothing: steadytail accept-loss B");
    cluster.operator().acceptLoss(List.of(b));
    awaitWhole(a, b, c);
    assertEveryPairReads(KEY, value);
  }

  @Scenario
  void aClusterThatWasMovedByCopyingSaysSoAndLosesNothingOnceVouchedFor() {
    put("deleted");
    c.crash();
    awaitSeal(a, b);
    delete("deleted");
    String value = put(KEY);
    List.of(a, b, c).forEach(SimNode::noteCopiedFiles);
    for (int starts = 0; starts < 2; starts++) {
      restartAll();
      assertThat(awaitRemedyForLoss())
          .contains("are copies", "node adopt --force")
          .doesNotContain("this loses nothing");
      assertRefused(tryRead(a, b, KEY));
    }

    List.of(a, b, c).forEach(SimNode::vouchForFiles);
    restartAll();

    awaitWhole(a, b, c);
    assertEveryPairReads(KEY, value);
    assertEveryPairReads("deleted", null);
  }

  @Scenario
  void vouchingClearsNeitherAnEmptyDiskNorACopyThatAPeerHasShownToBeOld() {
    put(KEY);
    Snapshot old = dataOf(b).snapshot();
    put(KEY);
    pass(3000);
    List.of(a, b, c).forEach(SimNode::crash);
    dataOf(a).wipeAllBut(SpareMap.FILE);
    dataOf(b).rollBack(old);
    List.of(a, b).forEach(SimNode::noteCopiedFiles);
    restartAll();
    assertThat(awaitRemedyForLoss()).doesNotContain("adopt");

    // B is copied once more, while the peer that could show its age again is silent.
    Gate silence = stop(PeerMessage.class).across(c);
    for (Runnable note : List.<Runnable>of(b::noteCopiedFiles, b::vouchForFiles)) {
      note.run();
      restart(b);
      await(b::hasStarted);
    }
    assertThat(b.behind()).singleElement().matches(copy -> copy.knownBad());
    silence.lift();

    List.of(a, b).forEach(SimNode::vouchForFiles);
    restartAll();

    assertThat(List.of(a, b)).noneMatch(SimNode::isWhole);
    cluster.operator().acceptLoss(List.of(a, b));
    awaitWhole(a, b, c);
  }

  /** The last to be vouched for may have begun to catch up as a lost disk, and then stays one. */
  @Scenario
  void copiesMayBeVouchedForOneByOneAtAnyPace() {
    put("deleted");
    putMissing(a, "missed");
    String value = putMissing(b, KEY);
    delete("deleted");
    List.of(a, b, c).forEach(SimNode::noteCopiedFiles);
    restartAll();

    for (SimNode node : List.of(a, b, c)) {
      node.vouchForFiles();
      restart(node);
      await(node::hasStarted);
      pass(cluster.world().random().nextInt(300));
    }

    awaitWhole(a, b, c);
    assertEveryPairReads(KEY, value);
    assertEveryPairReads("deleted", null);
  }

  @Scenario
  void oldCopiesThatAreAdoptedByForceCountAsALoss() {
    String before = put(KEY);
    pass(500);
    List.of(a, b, c).forEach(SimNode::crash);
    Map<SimNode, Snapshot> copies = snapshotAll();
    // The originals come to count more fences than the copies will.
    for (int starts = 0; starts < 3; starts++) {
      restartAll();
    }
    put(KEY);
    pass(500);
    List.of(a, b, c).forEach(SimNode::crash);
    Snapshot original = dataOf(a).snapshot();
    copies.forEach((node, copy) -> dataOf(node).rollBack(copy));
    cluster.history().excuseLoss(KEY);

    List.of(a, b, c).forEach(SimNode::vouchForFiles);
    restartAll();
    awaitWhole(a, b, c);
    rollBack(a, original);
    pass(3000);

    assertThat(a.behind()).singleElement().matches(copy -> copy.stage() == Stage.SET_ASIDE);
    assertThat(valueOn(b, KEY)).isEqualTo(before);
    var _ = cluster.operator().admin().discardSetAside(a.name());
    awaitWhole(a, b, c);
  }

  @Scenario
  void oneSuchCopyCountsOnlyBesideALostDisk() {
    put(KEY);
    b.vouchForFiles();
    restartAll();
    awaitWhole(a, b, c);
    assertThat(c.storeOf(0).replication().lossMark(0)).isZero();

    Gate rebuild = stop(Gate.body(Body.Listing.class)).to(a);
    wipeShards(a);
    rebuild.awaitCatch();
    pass(100);
    a.crash();
    rebuild.lift();
    b.vouchForFiles();
    restartAll();

    awaitWhole(a, b, c);
    assertThat(c.storeOf(0).replication().lossMark(0)).isPositive();
  }

  /** A limit: the disks are those that a power cut at the time of the snapshots would have left. */
  @Scenario
  void snapshotsOfAllThreeVolumesThatArePutBackTogether() throws Exception {
    Map<SimNode, Snapshot> snapshots = snapshotAll();
    String written = put(KEY);
    List.of(a, b, c).forEach(SimNode::crash);

    snapshots.forEach((node, old) -> dataOf(node).rollBack(old));
    restartAll();

    cluster.history().excuseLoss(KEY);
    KnownBug.expectFailure(
        "voters without the write",
        () ->
            assertThat(List.of(a, b, c))
                .as("voters without the write")
                .noneMatch(node -> node.isWhole() && !written.equals(valueOn(node, KEY))));
  }

  private Map<SimNode, Snapshot> snapshotAll() {
    Map<SimNode, Snapshot> copies = new LinkedHashMap<>();
    List.of(a, b, c).forEach(node -> copies.put(node, dataOf(node).snapshot()));
    return copies;
  }

  private void restartAll() {
    List.of(a, b, c).forEach(SimNode::cutPower);
    List.of(a, b, c).forEach(SimNode::start);
    pass(5000);
  }

  private String awaitRemedyForLoss() {
    awaitStatus(now -> now.problems().getFirst().remedy().contains("accept-loss"));
    return status().problems().getFirst().remedy();
  }

  @Scenario
  void aSnapshotOfAVolumeBesideAWipedDisk() {
    loseTheLastWrite();
    List.of(a, b, c).forEach(SimNode::start);
    pass(5000);

    assertThat(List.of(a, b, c)).as("replicas that serve").noneMatch(SimNode::isWhole);
    assertRefusedUntilAccepted(b, c);
    assertThat(awaitRemedyForLoss()).contains("B restarted", "snapshot");
    cluster.operator().acceptLoss(List.of(a, b));
    awaitWhole(a, b, c);
  }

  /** C's cursor moves only with B's log, so only B's pulse shows the time since the last write. */
  @Scenario
  void aSnapshotFromLongBeforeTheThirdLeftOnAnIdleShard() {
    loseAWriteToAnIdleSnapshot();
    List.of(a, b, c).forEach(SimNode::start);
    assertNoneServesUntilTheLossIsAccepted();
  }

  @Scenario
  void aSnapshotsNewPulsesDoNotReplaceThoseThatShowItsAge() {
    loseAWriteToAnIdleSnapshot();
    Gate standings = stop(Gate.exchange(_ -> true));
    List.of(a, b, c).forEach(SimNode::start);
    await(() -> b.hasStarted() && c.hasStarted());
    pass(1000);
    standings.lift();
    pass(1000);

    assertThat(b.behind()).singleElement().matches(copy -> copy.knownBad(), "is known bad");
    assertNoneServesUntilTheLossIsAccepted();
  }

  private void loseAWriteToAnIdleSnapshot() {
    put(KEY);
    pass(1000);
    Snapshot old = dataOf(b).snapshot();
    pass(10_000);
    c.crash();
    awaitSeal(a, b);
    put(KEY);
    List.of(a, b).forEach(SimNode::crash);
    dataOf(a).wipeAllBut(SpareMap.FILE);
    dataOf(b).rollBack(old);
    cluster.history().excuseLoss(KEY);
  }

  private void assertNoneServesUntilTheLossIsAccepted() {
    pass(5000);

    assertThat(List.of(a, b, c)).as("replicas that serve").noneMatch(SimNode::isWhole);
    cluster.operator().acceptLoss(List.of(a, b));
    awaitWhole(a, b, c);
  }

  @Scenario
  void aSnapshotsSealRebuildsNoWipedDiskWhileTheThirdIsAway() {
    loseTheLastWrite();
    List.of(a, b).forEach(SimNode::start);
    pass(10_000);

    assertThat(List.of(a, b)).noneMatch(SimNode::isWhole);
    assertRefusedUntilAccepted(a, b);
    c.start();
    await(c::hasStarted);
    cluster.operator().acceptLoss(List.of(a, b));
  }

  @Scenario
  void aSnapshotBesideARemovedPartnerWaitsForAnOperator() {
    loseTheLastWrite();
    List.of(b, c).forEach(SimNode::start);
    cluster.addNode();
    cluster.operator().remove(a);
    await(() -> cluster.map().isRemoved(a.id()));
    pass(10_000);

    assertThat(b.behind())
        .singleElement()
        .matches(copy -> copy.stage() == Stage.WAITING_FOR_OPERATOR);
    assertRefusedUntilAccepted(b, c);
    cluster.operator().acceptLoss(List.of(a, b));
  }

  /** The third's fence ends the seal, and the snapshot has heard nothing from its partner. */
  @Scenario
  void aSnapshotStaysInDoubtThroughANewTermAndARestart() {
    Snapshot old = snapshotOfSealedB();
    put(KEY);
    b.crash();
    dataOf(b).rollBack(old);
    List<Gate> apart =
        List.of(
            stop(Gate.exchange(_ -> true)).from(a).to(b),
            stop(Gate.exchange(_ -> true)).from(b).to(a));
    Gate pulls = stop(Gate.body(Body.Listing.class)).from(a).to(c);
    List.of(b, c).forEach(SimNode::start);
    await(() -> b.hasStarted() && !a.isSealed());
    pass(300);
    List.of(a, b, c).forEach(SimNode::crash);
    dataOf(a).wipeAllBut(SpareMap.FILE);
    cluster.history().excuseLoss(KEY);
    apart.forEach(Gate::lift);
    pulls.lift();
    List.of(a, b, c).forEach(SimNode::start);
    pass(10_000);

    assertThat(List.of(a, b, c)).noneMatch(SimNode::isWhole);
    cluster.operator().acceptLoss(List.of(a, b, c));
  }

  @Scenario
  void aSealedNodeThatOnlyRestartedLosesNothingOnceVouchedFor() {
    snapshotOfSealedB();
    String value = put(KEY);
    List.of(a, b).forEach(SimNode::cutPower);
    dataOf(a).wipeAllBut(SpareMap.FILE);
    List.of(a, b, c).forEach(SimNode::start);
    pass(5000);
    assertThat(awaitRemedyForLoss()).contains("loses nothing");

    cluster.operator().acceptLoss(List.of(a, b));
    awaitWhole(a, b, c);
    assertEveryPairReads(KEY, value);
  }

  @Scenario
  void aSealedPairThatRestartsNeedsNoOperatorThoughTheThirdsDiskIsLost() {
    snapshotOfSealedB();
    String value = put(KEY);
    List.of(a, b).forEach(SimNode::cutPower);
    dataOf(c).wipeAllBut(SpareMap.FILE);
    List.of(a, b, c).forEach(SimNode::start);

    awaitWhole(a, b, c);
    assertEveryPairReads(KEY, value);
  }

  @Scenario
  void aSealedNodeThatHasCaughtUpAgainRebuildsItsPartnerByItself() {
    snapshotOfSealedB();
    String value = put(KEY);
    restart(b);
    awaitWhole(b);
    a.crash();
    dataOf(a).wipeAllBut(SpareMap.FILE);
    a.start();

    awaitWhole(a, b);
    assertThat(read(a, b, KEY)).isEqualTo(value);
  }

  private void assertRefusedUntilAccepted(SimNode first, SimNode second) {
    assertRefused(tryRead(first, second, KEY));
    cluster.history().excuseLoss(KEY);
  }

  private Snapshot snapshotOfSealedB() {
    put(KEY);
    c.crash();
    awaitSeal(a, b);
    return dataOf(b).snapshot();
  }

  /** C misses a write. Then A is wiped, and B is put back to before it. All three are down. */
  private void loseTheLastWrite() {
    Snapshot old = snapshotOfSealedB();
    put(KEY);
    List.of(a, b).forEach(SimNode::crash);
    dataOf(a).wipeAllBut(SpareMap.FILE);
    dataOf(b).rollBack(old);
    cluster.history().excuseLoss(KEY);
  }
}
