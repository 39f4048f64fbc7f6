package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.CoordinatorSettings;
import io.steadytail.core.ClusterVersion;
import io.steadytail.engine.Records;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.partition.HeldRecords;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.ChainMessage;
import io.steadytail.sim.cluster.Releases;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.cluster.SimTransaction;
import io.steadytail.sim.history.Operation;
import io.steadytail.testkit.SimDisk;
import java.time.Duration;
import java.util.List;
import java.util.function.IntSupplier;

/** A slot goes from rounds to its chain with its first entry (S14). */
class ChainUpgradeScenariosTest extends RoundScene {
  @Scenario
  void changesBeforeAndAfterTheUpgradeAllCount() {
    int bytes = putBytes() + append(a).bytes();
    roll();
    bytes += append(b).bytes();
    finishUpgrade();

    bytes += append(a).bytes() + append(c).bytes();

    assertEveryPairReads(bytes);
  }

  @Scenario
  void aCoordinatorThatHadNoMapSendsNoTransactionBeforeTheUpgrade() {
    roll();
    SimClient starting = cluster.newClient(CoordinatorSettings.defaults());
    List<Command> delete = List.of(new Command.Delete(null, false));
    SimTransaction both = starting.transaction().on(KEY, delete).on("{" + KEY + "}y", delete);

    Gate sent = stop(Request.Change.class);

    assertRefused(finish(both.send(Duration.ofSeconds(1), NOTHING).getFirst()));
    assertThat(sent.catches()).isZero();
  }

  @Scenario
  void aRoundThatWasChosenBeforeTheUpgradeIsNotPassedOver() {
    int first = putBytes();
    roll();
    stopRepair();
    Gate commit = stop(COMMIT);
    Write chosen = startAppend(a);
    commit.awaitCatch();
    chosen.client().crash();
    finishUpgrade();

    Write next = startAppend(b);
    pass(300);
    commit.deliver();

    assertThat(foundBy(next)).isEqualTo(first + chosen.bytes());
  }

  @Scenario
  void aProposalThatOneReplicaHoldsIsVoidOnceTheOthersHaveSwitched() {
    assertALoneProposalIsVoidAfter(() -> append(b).bytes());
  }

  /** No higher version then hides the proposal's. */
  @Scenario
  void aSwitchThatChangesNothingMakesALoneProposalVoidToo() {
    assertALoneProposalIsVoidAfter(
        () -> {
          saved(hold(b, _ -> new Command.Delete(new byte[] {1}, false)).release().operation());
          return 0;
        });
  }

  private void assertALoneProposalIsVoidAfter(IntSupplier addedByTheSwitch) {
    int first = putBytes();
    roll();
    Gate repair = stopRepair();
    Gate proposal = stop(PROPOSAL).from(a);
    Write lone = startAppend(a);
    proposal.awaitCatch();
    lone.client().crash();
    Gate prepare = stop(PREPARE).from(a);
    finishUpgrade();

    Gate news = stop(Gate.chain(ChainMessage.Call.class)).to(a);
    int added = addedByTheSwitch.getAsInt();
    proposal.deliver();
    prepare.lift();
    pass(3000);
    List.of(news, repair).forEach(Gate::lift);
    pass(1000);

    assertEveryPairReads(first + added);
  }

  @Scenario
  void aRepeatOfARoundsRequestIsAnsweredFromItsRecord() {
    int first = putBytes();
    roll();
    stopRepair();
    Write append = holdAppend(a);
    Gate lostAnswer = stop(Reply.Changed.class).to(append.client());
    append.release();
    lostAnswer.awaitCatch();
    Gate repeats = stop(Request.Change.class).from(append.client());
    finishUpgrade();

    List.of(lostAnswer, repeats).forEach(Gate::lift);

    assertThat(foundBy(append)).isEqualTo(first);
    assertEveryPairReads(first + append.bytes());
  }

  @Scenario
  void aHomeThatMissedARoundGivesItsVersionNoSecondValue() {
    int first = putBytes();
    roll();
    Gate repair = stopRepair();
    Write early = holdAppendAfterARead(c);
    Write missed = roundWithoutC();
    switchWithoutC();

    early.release();
    pass(100);
    repair.lift();

    assertThat(foundBy(early)).isEqualTo(first + missed.bytes());
  }

  @Scenario
  void aHomeThatLacksARoundsRecordDoesNotApplyItsRequestAgain() {
    int first = putBytes();
    roll();
    Gate repair = stopRepair();
    Gate steps = stop(Gate.body(Body.Step.class)).to(c);
    SimClient writer = newClient();
    Gate lostAnswer = stop(Reply.Changed.class).to(writer);
    Command command = new Command.Append(writer.newValue(KEY, 20));
    Gate toOthers = stop(Request.Change.class).from(writer).to(b, c);
    Operation append = writer.change(KEY, List.of(command), PATIENT, NOTHING);
    lostAnswer.awaitCatch();
    Gate repeats = stop(Request.Change.class).from(writer);
    switchWithoutC();
    stop(Request.Change.class).from(writer).to(a, b);

    List.of(steps, lostAnswer, toOthers, repeats).forEach(Gate::lift);
    pass(1000);

    assertEveryPairReads(first + command.bytes());
    repair.lift();
    saved(append);
  }

  @Scenario
  void aClaimAndAnOpenRecordDoNotWaitForEachOther() {
    putBytes();
    roll();
    Gate repair = stopRepair();
    Gate steps = stop(Gate.body(Body.Step.class)).to(a);
    Gate commit = stop(VOTED); // The proposer would commit at its own replica.
    Write chosen = startAppend(b);
    commit.awaitCatch();
    chosen.client().crash();
    Gate offers = stop(OFFER);
    finishUpgrade();
    Write next = startAppend(a);
    offers.awaitCatch();
    next.client().crash();

    restart(b);
    restart(c);
    List.of(repair, steps, commit).forEach(Gate::lift);
    await(() -> recordOn(a) != null); // No second is then without the open record.
    offers.lift();

    awaitWhole(a, b, c);
    await(() -> !HeldRecords.isOpen(recordOn(a)));
    append(a);
  }

  /** The switch is lost too, so a round closes the proposal that it had made void (S17). */
  @Scenario
  void aLostFirstEntryThatReturnsHasNoRoundsVersion() {
    cluster.ruleOutSnapshots();
    putBytes();
    roll();
    Gate repair = stopRepair();
    Gate proposal = stop(PROPOSAL).from(c);
    Write lone = startAppend(c);
    proposal.awaitCatch();
    lone.client().crash();
    Gate prepare = stop(PREPARE).from(c);
    finishUpgrade();
    pass(3000); // Until each node has saved the map.
    Gate decided = stop(DECIDED).to(c);
    List<Write> lost = List.of(holdAppend(a), holdAppend(a));
    dataOf(b).latency(5_000_000_000L, 5_000_000_000L);
    for (Write each : lost) {
      int held = entryOn(a, KEY).valueBytes();
      each.release();
      await(() -> entryOn(a, KEY).valueBytes() > held);
      each.client().crash();
    }
    SimDisk.Snapshot withTheEntry = dataOf(a).snapshot();
    b.cutPower();
    dataOf(b).latency(100_000, 200_000);
    wipeShards(a);
    b.start();
    List.of(repair, proposal, prepare, decided).forEach(Gate::lift);
    awaitWhole(a, b, c);
    pass(5000);
    int bytes = lengthRead(b, c);

    rollBack(a, withTheEntry);
    awaitWhole(a, b, c);

    assertThat(entryOn(a, KEY).valueBytes()).isEqualTo(bytes);
  }

  @AlsoWithoutSnapshots
  void aProposalThatALostSwitchMadeVoidIsNotAcknowledgedByItsRound() {
    LostSwitch lost = storeTheSwitchOnlyOnA();
    loseTheSwitchButNotItsResult(lost);

    assertOnlyTheEntryCounts(lost);
  }

  @AlsoWithoutSnapshots
  void aProposalThatALostSwitchMadeVoidIsNotAcknowledgedByAHome() {
    LostSwitch lost = storeTheSwitchOnlyOnA();
    Gate replies = stop(Reply.Changed.class).to(lost.proposed().client());
    loseTheSwitchButNotItsResult(lost);

    List.of(replies, lost.repeats(), lost.proposed().onlyTo()).forEach(Gate::lift);

    assertOnlyTheEntryCounts(lost);
  }

  @Scenario
  void noRoundRunsWhileTheDiskWithTheSwitchMayReturn() {
    cluster.ruleOutSnapshots();
    LostSwitch lost = storeTheSwitchOnlyOnA();
    lost.proposed().client().crash();
    SimDisk.Snapshot real = dataOf(a).snapshot();
    Gate unfenced =
        stop(Gate.exchange(call -> call.body() instanceof Body.Hello && call.standing().bad()));
    loseTheSwitch(lost);
    awaitWhole(b);
    pass(5000);
    int meanwhile = lengthRead(b, c);

    rollBack(a, real);
    unfenced.lift();
    awaitWhole(a, b, c);
    pass(3000);

    assertEveryPairReads(lost.resultBytes());
    assertThat(meanwhile).isEqualTo(lost.baseBytes());
  }

  /** Only C holds the proposal, and only A the first entry, which has the same base. */
  private record LostSwitch(
      Write proposed, Gate repeats, List<Gate> faults, int baseBytes, int resultBytes) {}

  private LostSwitch storeTheSwitchOnlyOnA() {
    int first = putBytes();
    roll();
    Gate repair = stopRepair();
    Gate proposal = stop(PROPOSAL).from(c);
    Write proposed = startAppend(c);
    proposal.awaitCatch();
    Gate repeats = stop(Request.Change.class).from(proposed.client());
    Gate prepare = stop(PREPARE).from(c);
    finishUpgrade();
    pass(3000); // Until each node has saved the map.
    Write entry = holdAppend(a);
    Gate toC = stop(OFFER).to(c);
    Gate decided = stop(DECIDED);
    entry.release();
    decided.awaitCatch();
    entry.client().crash();
    var faults = List.of(repair, proposal, prepare, toC, decided, stop(OFFER));
    pass(10);
    return new LostSwitch(proposed, repeats, faults, first, first + entry.bytes());
  }

  private void loseTheSwitch(LostSwitch lost) {
    b.crash();
    wipeShards(a);
    b.start();
    lost.faults().forEach(Gate::lift);
  }

  private void loseTheSwitchButNotItsResult(LostSwitch lost) {
    assertThat(lengthRead(a, c)).isEqualTo(lost.resultBytes());
    loseTheSwitch(lost);
    if (!isWithoutSnapshots) {
      vouchForRestartsBeside(a, b);
    }
    awaitWhole(a, b, c);
    await(() -> !HeldRecords.isOpen(recordOn(c)));
    pass(10);
    assertThat(recordOn(c)).as("the spent record, with its receipt").isNotNull();
  }

  private void assertOnlyTheEntryCounts(LostSwitch lost) {
    pass(3000);
    assertEveryPairReads(lost.resultBytes());
    assertThat(lost.proposed().operation().result()).isNotEqualTo(Operation.Result.OK);
    lost.proposed().client().crash();
  }

  /** Each replica purges up to a mark of its own, and none does while the third is down. */
  @Scenario
  void aPairThatHasPurgedDifferentRecordsStillTakesChanges() {
    int bytes = putBytes();
    roll();
    Gate repair = stopRepair();
    bytes += append(a).bytes();
    finishUpgrade();
    c.crash();
    repair.lift();
    awaitSeal(a, b);
    var log = a.storeOf(0).replication();
    log.purge(Records.of(0), log.head().sequence(), 1, _ -> true);
    pass(50);
    assertThat(recordOn(a)).isNull();
    assertThat(recordOn(b)).isNotNull();

    bytes += append(b).bytes();

    assertThat(foundBy(holdAppendAfterARead(a).release())).isEqualTo(bytes);
    c.start();
  }

  private Write roundWithoutC() {
    Gate steps = stop(Gate.body(Body.Step.class)).to(c);
    Write round = append(a);
    steps.lift();
    return round;
  }

  /** C then has the slot's first entry, which is of another key. */
  private void switchWithoutC() {
    finishUpgrade();
    Gate offers = stop(OFFER).to(c);
    SimClient writer = newClient();
    String other = "{" + KEY + "}other";
    saved(
        writer.change(
            other, List.of(new Command.Append(writer.newValue(other, 20))), PATIENT, NOTHING));
    offers.lift();
  }

  private void roll() {
    for (SimNode node : List.of(a, b, c)) {
      cluster.releases().install(node, Releases.PRESENT);
      restart(node);
      awaitWhole(a, b, c);
    }
  }

  private void finishUpgrade() {
    for (int tries = 0; cluster.map().clusterVersion() < ClusterVersion.RELEASE_0_6; tries++) {
      assertThat(tries).as("tries to finish the upgrade").isLessThan(20);
      cluster.operator().tryToFinishUpgrade();
      pass(500);
    }
  }
}
