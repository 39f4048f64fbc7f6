package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.join.SpareMap;
import io.steadytail.protocol.change.Command;
import io.steadytail.replica.ShardReplicas;
import io.steadytail.replica.ShardStatus.Behind;
import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.SimDisk;
import io.steadytail.testkit.SimDisk.Snapshot;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A member's own disk turns up after its loss was accepted (R11). */
class ReturnAfterLossScenariosTest extends Scene {
  private static final String DAMAGED = "a key that damage takes";

  private String lost;
  private Snapshot missing;

  @Scenario
  void itUndoesNoConditionalWriteThatWasAcknowledgedSince() {
    loseWhatAAndBWrote();
    append(KEY);
    String since = valueOn(c, KEY);
    rollBack(a, missing);
    pass(2000);

    assertThat(valueOn(c, KEY)).isEqualTo(since).isNotEqualTo(lost);
    discardCopyOfA();
    assertEveryPairReads(KEY, since);
  }

  @Scenario
  void itIsKeptAsItWasUntilItIsDiscardedAndTheOthersGoOn() {
    loseWhatAAndBWrote();
    Gate noSeal = stop(Gate.exchange(call -> call.standing().presence().mute()));
    rollBack(a, missing);
    await(() -> isAt(a, Stage.SET_ASIDE));
    client = newClient();
    put(KEY);
    String since = put(KEY);
    noSeal.lift();
    awaitSeal(b, c);
    restart(a);
    restart(b);
    awaitWhole(b, c);

    assertThat(read(b, c, KEY)).isEqualTo(since);
    assertThat(valueOn(a, KEY)).isEqualTo(lost);
    assertThat(status().problems())
        .anyMatch(each -> each.remedy().endsWith("steadytail node discard " + a.name()));
    discardCopyOfA();
  }

  @Scenario
  void theOthersCanRestartAsItReturns() {
    loseWhatAAndBWrote();
    List.of(a, b, c).forEach(SimNode::crash);
    rollBack(a, missing);
    b.start();
    c.start();
    vouchForRestartsBeside(a, b, c);
    awaitWhole(b, c);

    assertThat(read(b, c, KEY)).isNull();
  }

  @Scenario
  void itRevivesNoKeyThatWasDeletedSince() {
    loseWhatAAndBWrote();
    append(KEY);
    saved(client.change(KEY, List.of(new Command.Delete(null, false)), PATIENT, NOTHING));
    awaitPurge(KEY);
    rollBack(a, missing);
    pass(2000);

    assertThat(read(b, c, KEY)).isNull();
    discardCopyOfA();
    assertEveryPairReads(KEY, null);
  }

  @Scenario
  void itsPurgesAndCursorsCostThreeNewDisksNothing() {
    // These leaps take its eras past those that new disks make by themselves (S17).
    for (int i = 0; i < 6; i++) {
      List.of(a, b, c).forEach(this::restart);
      awaitWhole(a, b, c);
    }
    for (int i = 0; i < 3; i++) {
      put("deleted");
      delete("deleted");
      awaitPurge("deleted");
      restart(b);
      awaitWhole(a, b, c);
    }
    put(KEY);
    pass(2000);
    missing = dataOf(a).snapshot();
    acceptLossOf(a, b, c);
    String since = put("since");
    List.of(a, b, c).forEach(SimNode::crash);
    rollBack(a, missing);
    Gate oldDiskSpeaksFirst = stop(PeerMessage.Exchange.class).to(a);
    b.start();
    c.start();
    pass(1000);
    oldDiskSpeaksFirst.lift();
    vouchForRestartsBeside(a, b, c);
    awaitWhole(b, c);

    assertThat(read(b, c, KEY)).isNull();
    assertThat(read(b, c, "since")).isEqualTo(since);
  }

  @Scenario
  void norDoErasThatHaveOutrunTheLeap() {
    put(KEY);
    pass(500);
    List.of(a, b, c).forEach(SimNode::crash);
    SavedStates.outrunALeap(this, a);
    missing = dataOf(a).snapshot();
    acceptLossOf(a, b, c);
    String since = put("since");

    rollBack(a, missing);
    pass(3000);

    assertThat(List.of(b, c)).allMatch(SimNode::isWhole);
    discardCopyOfA();
    assertEveryPairReads("since", since);
    assertEveryPairReads(KEY, null);
  }

  /** Three new disks count their starts from one again. */
  @Scenario
  void itDoesNotTakeTheOthersForProcessesThatHaveBeenReplaced() {
    for (int i = 0; i < 6; i++) {
      for (SimNode node : List.of(b, c)) {
        restart(node);
        awaitWhole(a, b, c);
      }
    }
    pass(2000);
    missing = dataOf(a).snapshot();
    acceptLossOf(a, b, c);
    String since = put("since");
    restart(a);
    awaitWhole(a, b, c);
    rollBack(a, missing);
    pass(2000);

    assertThat(List.of(b, c)).allMatch(SimNode::isRunning);
    awaitWhole(a, b, c);
    assertEveryPairReads("since", since);
  }

  /** With their spare maps the nodes keep their disks' numbers, so only bids rank them. */
  @Scenario
  void norEndsThemThoughTheyHaveKeptTheirNumbers() {
    restartBOftenAndCopyA();
    acceptLossOf(data -> data.wipeAllBut(SpareMap.FILE), a, b, c);
    int starts = b.starts();

    rollBack(a, missing);
    pass(2000);

    assertThat(b.starts()).as("B's starts").isEqualTo(starts);
  }

  /** Under its old number, its bid would lose and it would not be heard. */
  @Scenario
  void norMakesThemOldCopiesThoughItSpeaksFirstUnderANewNumber() {
    restartBOftenAndCopyA();
    acceptLossOf(a, b, c);
    String since = put("since");
    List.of(a, b, c).forEach(SimNode::crash);
    a.disks().getFirst().wipe();
    Gate oldDiskSpeaksFirst = stop(PeerMessage.Exchange.class).to(a);

    rollBack(a, missing);
    List.of(b, c).forEach(SimNode::start);
    await(a::hasStarted);
    pass(1000);

    assertThat(b.behind()).as("B's copy").noneMatch(Behind::knownBad);
    oldDiskSpeaksFirst.lift();
    vouchForRestartsBeside(a, b, c);
    awaitWhole(a, b, c);
    assertEveryPairReads("since", since);
  }

  @Scenario
  void norDoTheCursorsOfOneThatHoldsNoKey() {
    for (int i = 0; i < 5; i++) {
      restart(b);
      awaitWhole(a, b, c);
    }
    pass(2000);
    missing = dataOf(a).snapshot();
    acceptLossOf(a, b, c);
    String since = put("since");
    List.of(a, b, c).forEach(SimNode::crash);
    rollBack(a, missing);
    b.start();
    c.start();
    vouchForRestartsBeside(a, b, c);
    awaitWhole(a, b, c);

    assertEveryPairReads("since", since);
  }

  @Scenario
  void norDoesItsCountOfFencesThoughClocksWereFast() {
    b.setClockErrorMillis(Duration.ofDays(1).toMillis());
    for (int i = 0; i < 3; i++) {
      restart(b);
      awaitWhole(a, b, c);
    }
    b.setClockErrorMillis(0);
    put(KEY);
    pass(500);
    missing = dataOf(a).snapshot();
    acceptLossOf(a, b, c);
    String since = put("since");
    List.of(a, b, c).forEach(SimNode::crash);
    rollBack(a, missing);
    c.start();
    pass(1000);
    b.start();
    vouchForRestartsBeside(a, b, c);
    awaitWhole(b, c);

    assertThat(read(b, c, "since")).isEqualTo(since);
  }

  @Scenario
  void aRestartAsItReturnsHoldsNoConditionalWriteBack() {
    loseWhatAAndBWrote();
    a.crash();
    awaitSeal(b, c);
    rollBack(a, missing);
    restart(b);
    awaitWhole(b, c);

    append("new");
    discardCopyOfA();
  }

  @Scenario
  void norDoesOneBeforeItIsLeftOut() {
    loseWhatAAndBWrote();
    rollBack(a, missing);
    restart(b);
    vouchForRestartsBeside(a, b);
    awaitWhole(b, c);

    append("new");
    discardCopyOfA();
  }

  @Scenario
  void theDiskThatItStoodInForBringsBackNoFailedWrite() {
    loseWhatAAndBWrote();
    Gate repair = stopRepair();
    putOnlyOn(a, "new");
    Snapshot real = dataOf(a).snapshot();
    rollBack(a, missing);
    List.of(b, c).forEach(this::restart);
    vouchForRestartsBeside(a, b, c);
    awaitWhole(b, c);
    repair.lift();
    append("new");
    String later = valueOn(c, "new");
    rollBack(a, real);
    await(() -> isAt(a, Stage.SET_ASIDE));
    discardCopyOfA();
    pass(500);

    assertEveryPairReads("new", later);
  }

  @Scenario
  void aSecondLossNeitherWaitsForItNorUsesIt() {
    loseWhatAAndBWrote();
    put("deleted");
    delete("deleted");
    awaitPurge("deleted");
    rollBack(a, missing);
    await(() -> isAt(a, Stage.SET_ASIDE));
    wipe(b);
    await(() -> isAt(b, Stage.WAITING_FOR_OPERATOR));
    cluster.operator().acceptLoss(List.of(a, b));
    awaitWhole(b, c);

    assertThat(read(b, c, KEY)).isNull();
    assertThat(valueOn(a, KEY)).isEqualTo(lost);
  }

  @Scenario
  void aDiskThatWasUsedStaysInUseThoughItRestartsBeforeItHearsOfTheLoss() {
    String value = put(KEY);
    pass(200);
    Gate untold = stop(Gate.exchange(call -> call.standing().watermarks().loss().mark() > 0)).to(c);
    wipe(a);
    wipe(b);
    await(() -> isAt(a, Stage.WAITING_FOR_OPERATOR));
    cluster.operator().acceptLoss(List.of(a, b));
    untold.awaitCatch();
    Gate apart = stop(PeerMessage.class).to(c);
    restart(c);
    untold.lift();
    apart.lift();
    awaitWhole(a, b, c);

    assertEveryPairReads(KEY, value);
  }

  @Scenario
  void aDiskThatWasUsedStaysInUseThoughDamageTakesItsState() {
    acceptLossOf(a, b);
    String since = damageBAndLoseA();

    assertThat(read(a, c, KEY)).as("what B still holds").isEqualTo(since);
    awaitWhole(b);
  }

  /** Its manifest has no mark of that loss, so only its history shows that it was used. */
  @Scenario
  void evenIfItHadNotHeardOfTheLoss() {
    putKeyToDamage();
    String value = put(KEY);
    pass(200);
    Gate untold = stop(Gate.exchange(call -> call.standing().watermarks().loss().mark() > 0)).to(c);
    wipe(a);
    wipe(b);
    await(() -> isAt(a, Stage.WAITING_FOR_OPERATOR));
    cluster.operator().acceptLoss(List.of(a, b));
    untold.awaitCatch();
    pass(100);
    List.of(a, b, c).forEach(SimNode::crash);
    SavedStates.loseAlongWith(this, c, DAMAGED);
    untold.lift();

    List.of(a, b, c).forEach(SimNode::start);
    pass(2000);

    assertThat(isAt(c, Stage.SET_ASIDE)).as("set aside").isFalse();
    blockOfKeys().forEach(cluster.history()::excuseLoss);
    cluster.operator().acceptLoss(List.of(a, b, c));
    awaitWhole(a, b, c);
    assertEveryPairReads(KEY, value);
  }

  @Scenario
  void soDoesADiskThatWasFilledAfterTheLoss() {
    acceptLossOf(a, b);
    pass(500);
    wipe(b);
    awaitWhole(a, b, c);
    String since = damageBAndLoseA();
    assertThat(read(a, c, KEY)).as("what B still holds").isEqualTo(since);
    awaitWhole(b);
  }

  @Scenario
  void oneDiscardSufficesThoughASecondLossIsStillBeingRebuilt() {
    put("kept");
    loseWhatAAndBWrote();
    rollBack(a, missing);
    await(() -> isAt(a, Stage.SET_ASIDE));
    wipe(b);
    await(() -> isAt(b, Stage.WAITING_FOR_OPERATOR));
    Gate rebuild = stop(Gate.body(Body.Items.class)).to(b);
    cluster.operator().acceptLoss(List.of(a, b));
    rebuild.awaitCatch();
    var _ = cluster.operator().admin().discardSetAside(a.name());
    await(() -> !isAt(a, Stage.SET_ASIDE));
    pass(100);
    rebuild.deliver();
    pass(2000);
    boolean asideAgain = isAt(a, Stage.SET_ASIDE);
    discardCopyOfA();

    assertThat(asideAgain).as("aside again").isFalse();
  }

  @Scenario
  void evenIfThatRebuildEndsBeforeItsOwn() {
    put("kept");
    loseWhatAAndBWrote();
    rollBack(a, missing);
    await(() -> isAt(a, Stage.SET_ASIDE));
    b.crash();
    dataOf(b).wipe();
    b.start();
    await(() -> isAt(b, Stage.WAITING_FOR_OPERATOR));
    Gate listingOfC = stop(Gate.body(Body.Listing.class)).from(c).to(b);
    cluster.operator().acceptLoss(List.of(a, b));
    listingOfC.awaitCatch();
    pass(1000);

    Gate listingOfB = stop(Gate.body(Body.Listing.class)).from(b).to(a);
    a.tellReplicas(ShardReplicas::discardSetAside);
    await(() -> valueOn(a, KEY) == null);
    await(() -> valueOn(a, "kept") != null);
    listingOfC.lift();
    awaitWhole(b);
    listingOfB.lift();
    pass(1000);

    assertThat(isAt(a, Stage.SET_ASIDE)).as("aside again").isFalse();
  }

  @Scenario
  void aDiskFromBetweenTwoLossesOfAllThreeIsSetAsideThoughEveryClockWentBack() {
    acceptLossOf(a, b, c);
    put(KEY);
    put(KEY);
    pass(500);
    missing = dataOf(a).snapshot();
    List.of(a, b, c).forEach(node -> node.setClockErrorMillis(-Duration.ofDays(1).toMillis()));
    acceptLossOf(a, b, c);
    append(KEY);
    String since = valueOn(c, KEY);

    rollBack(a, missing);
    pass(2000);

    assertThat(isAt(a, Stage.SET_ASIDE)).isTrue();
    assertThat(read(b, c, KEY)).isEqualTo(since);
    discardCopyOfA();
  }

  @Scenario
  void oneThatWasLeftOutIsSetAsideThoughDamageTakesItsState() {
    putKeyToDamage();
    loseWhatAAndBWrote();
    a.crash();
    dataOf(a).rollBack(missing);

    assertAIsSetAsideAfterDamage();
  }

  @Scenario
  void theWordForRestartsBesideItBringsNothingBack() {
    putKeyToDamage();
    loseWhatAAndBWrote();
    List.of(a, b, c).forEach(SimNode::crash);
    dataOf(a).rollBack(missing);
    SavedStates.loseAlongWith(this, a, DAMAGED);
    List.of(a, b, c).forEach(SimNode::start);

    vouchForRestartsBeside(a, b, c);

    assertAIsSetAside();
  }

  @Scenario
  void soIsOneThatAnsweredASecondLossWhileItWasSetAside() {
    putKeyToDamage();
    loseWhatAAndBWrote();
    rollBack(a, missing);
    await(() -> isAt(a, Stage.SET_ASIDE));
    wipe(b);
    await(() -> isAt(b, Stage.WAITING_FOR_OPERATOR));
    cluster.operator().acceptLoss(List.of(a, b));
    awaitWhole(b, c);

    assertAIsSetAsideAfterDamage();
  }

  /** Damage takes a whole block of a run, so other keys fill this one's. */
  private void putKeyToDamage() {
    blockOfKeys().forEach(this::put);
  }

  private static Stream<String> blockOfKeys() {
    return IntStream.range(0, 40).mapToObj(i -> i == 0 ? DAMAGED : i + "beside it".repeat(25));
  }

  /** Returns a value that only B still holds. */
  private String damageBAndLoseA() {
    pass(500);
    c.crash();
    awaitSeal(a, b);
    putKeyToDamage();
    String since = put(KEY);
    List.of(a, b).forEach(SimNode::crash);
    SavedStates.loseAlongWith(this, b, DAMAGED);
    dataOf(a).wipe();
    List.of(a, b, c).forEach(SimNode::start);
    await(() -> isAt(a, Stage.WAITING_FOR_OPERATOR));
    assertThat(valueOn(b, KEY)).isEqualTo(since);
    blockOfKeys().forEach(cluster.history()::excuseLoss);
    cluster.operator().acceptLoss(List.of(a, b));
    awaitWhole(a, c);
    return since;
  }

  private void assertAIsSetAsideAfterDamage() {
    a.crash();
    awaitSeal(b, c);
    List.of(b, c).forEach(SimNode::crash);
    SavedStates.loseAlongWith(this, a, DAMAGED);
    List.of(a, b, c).forEach(SimNode::start);
    assertAIsSetAside();
  }

  private void assertAIsSetAside() {
    awaitWhole(b, c);
    pass(2000);

    assertThat(valueOn(a, KEY)).isEqualTo(lost);
    assertThat(isAt(a, Stage.SET_ASIDE)).isTrue();
    assertThat(read(b, c, KEY)).isNull();
  }

  private void loseWhatAAndBWrote() {
    c.crash();
    awaitSeal(a, b);
    put(KEY);
    lost = put(KEY);
    missing = dataOf(a).snapshot();
    acceptLossOf(a, b);
  }

  private void restartBOftenAndCopyA() {
    for (int i = 0; i < 8; i++) {
      restart(b);
      awaitWhole(a, b, c);
    }
    pass(500);
    missing = dataOf(a).snapshot();
  }

  private void acceptLossOf(SimNode... nodes) {
    acceptLossOf(SimDisk::wipe, nodes);
  }

  private void acceptLossOf(Consumer<SimDisk> loss, SimNode... nodes) {
    for (SimNode node : nodes) {
      node.crash();
      loss.accept(dataOf(node));
    }
    List.of(a, b, c).forEach(SimNode::start);
    await(() -> isAt(a, Stage.WAITING_FOR_OPERATOR));
    cluster.operator().acceptLoss(List.of(nodes));
    awaitWhole(a, b, c);
    cluster.history().excuseLoss(KEY);
  }

  private void append(String key) {
    awaitOpen();
    var append = new Command.Append(client.newValue(key, 30));
    saved(client.change(key, List.of(append), PATIENT, NOTHING));
    pass(200);
  }

  private void discardCopyOfA() {
    var _ = cluster.operator().admin().discardSetAside(a.name());
    awaitWhole(a, b, c);
  }

  private static boolean isAt(SimNode node, Stage stage) {
    return node.behind().stream().anyMatch(copy -> copy.stage() == stage);
  }
}
