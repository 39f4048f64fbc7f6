package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.cluster.admin.ClusterStatus;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Life;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.protocol.quorum.Stamp;
import io.steadytail.replica.partition.PartitionState;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.ChainMessage;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import io.steadytail.sim.history.Operation.Result;
import io.steadytail.testkit.KnownBug;
import io.steadytail.testkit.SimDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/** Only A has synced an entry, and only B remembers it, when both lose it (S17). */
class LostEntryScenariosTest extends RoundScene {
  private static final int LIFE_MILLIS = 2000;
  private static final Predicate<Message> LISTS_STRANDED =
      Gate.exchange(
          call -> call.body() instanceof Body.Listing page && page.stranded().rest().step() > 0);

  private int once;
  private Write append;
  private Gate repeats;
  private Write rival;
  private final List<Gate> faults = new ArrayList<>();
  private SimDisk.Snapshot beforeTheEntry;

  @Override
  boolean runsRounds() {
    return false;
  }

  @Scenario
  void aResultThatOutlivesItsEntryIsNotAppliedAgain() {
    readTheResult(this::holdAppend);

    b.crash();
    wipeShards(a);
    b.start();

    assertTheRepeatLeaves(once);
  }

  @Scenario
  void aRequestThatWasReadFirstIsNotAppliedAgain() {
    readTheResult(this::holdAppendAfterARead);

    b.crash();
    wipeShards(a);
    b.start();

    assertTheRepeatLeaves(once);
  }

  @Scenario
  void anUnnoticedSnapshotEndsRepeatsAsALostDiskDoes() {
    readTheResult(this::holdAppend);

    b.crash();
    rollBack(a, beforeTheEntry);
    b.start();

    assertTheRepeatLeaves(once);
  }

  @Scenario
  void aResultThatWasOverwrittenIsNotAppliedAgain() {
    readTheResult(this::holdAppend);
    int plain = putBytes();

    b.crash();
    wipeShards(a);
    b.start();

    assertTheRepeatLeaves(plain);
  }

  @Scenario
  void aHomeThatHasNotHeardOfTheLossFindsNoSecond() {
    readTheResult(this::holdAppend);
    assertThat(lengthRead(a, b)).isEqualTo(once);
    int leap = eraOn(c) + Stamp.LEAST_LEAP / 2;
    Gate news = stop(Gate.exchange(call -> call.standing().eras().admission() > leap)).to(c);
    Gate listings = stop(Gate.body(Body.ListChanges.class));

    b.crash();
    wipeShards(a);
    b.start();
    faults.forEach(Gate::lift);
    pass(3000); // Both have fenced.
    listings.lift();
    awaitVoteOrDemand(b);
    Gate offers = stop(OFFER).from(c);
    append.onlyTo().lift();
    stop(Request.Change.class).to(a, b);
    repeats.lift();
    offers.awaitCatch().deliver();
    pass(100);
    news.lift();

    assertTheRepeatLeaves(once);
  }

  @Scenario
  void aLostResultThatReturnsWithItsDiskUndoesNoLaterChange() {
    storeAtTheHomeAlone(this::holdAppend);
    append.client().crash();
    SimDisk.Snapshot withTheEntry = dataOf(a).snapshot();
    b.crash();
    wipeShards(a);
    b.start();
    faults.forEach(Gate::lift);
    repeats.lift();
    awaitWhole(a, b, c);
    int bytes = once - append.bytes() + append(b).bytes();

    rollBack(a, withTheEntry);
    awaitWhole(a, b, c);

    assertThat(entryOn(a, KEY).valueBytes()).isEqualTo(bytes);
    assertThat(foundBy(append(a))).isEqualTo(bytes);
  }

  @Scenario
  void anIntentThatLostToTheLostEntryIsNotAdopted() {
    storeAtTheHomeAlone(this::holdAppendAfterARivalWasSeconded);
    assertThat(lengthRead(a, c)).isEqualTo(once);
    append.client().crash();

    b.crash();
    wipeShards(a);
    b.start();
    faults.forEach(Gate::lift);
    awaitWhole(a, b, c);
    repeats.lift();
    rival.onlyTo().lift();
    pass(1000);

    boolean counts = rival.operation().result() == Result.OK;
    assertEveryPairReads(once + (counts ? rival.bytes() : 0));
    rival.client().crash();
  }

  @Scenario
  void noKeyExpiresWhileTheDiskWithItsRenewalMayReturn() {
    storeAtTheHomeAlone(this::holdARenewal);
    Runnable returnOfTheDisk = restartBesideAnEmptyDiskThatDoesNotFence();
    pass(LIFE_MILLIS);

    assertRefused(tryRead(b, c, KEY));

    returnOfTheDisk.run();
    assertThat(lengthRead(b, c)).isPositive();
  }

  /** That disk would show their positions as durable, without having their entries. */
  @Scenario
  void noChangeRunsWhileTheDiskWithLaterPositionsMayReturn() {
    storeAtTheHomeAlone(this::holdAppend);
    Runnable returnOfTheDisk = restartBesideAnEmptyDiskThatDoesNotFence();
    int plain = putBytes();

    var change = List.<Command>of(new Command.Append(client.newValue(KEY, 20)));
    finish(client.change(KEY, change, Duration.ofMillis(500), NOTHING));
    assertThat(lengthRead(b, c)).isEqualTo(plain);

    returnOfTheDisk.run();
    append(b);
  }

  /** B pulls from nobody, so it has no proof that the wait is over, and goes on listing it. */
  @Scenario
  void aWaitForLostEntriesThatHasEndedIsNotTakenBackFromAPeer() {
    storeAtTheHomeAlone(this::holdAppend);
    Runnable returnOfTheDisk = restartBesideAnEmptyDiskThatDoesNotFence();
    Gate pulls = stop(Gate.body(Body.ListChanges.class)).from(b);
    returnOfTheDisk.run();

    Gate spread = stop(LISTS_STRANDED).from(a, c);
    pass(3000);

    assertThat(spread.catches()).isZero();
    stop(LISTS_STRANDED).from(b).awaitCatch().lift();
    List.of(pulls, spread).forEach(Gate::lift);
    append(b);
  }

  /** No disk is lost here. The home is only left out, by a seal that the second makes alone. */
  @Scenario
  void aSurvivorStoresWhatItSecondedBeforeItGoesOnWithoutTheHome() {
    SimNode witness = cluster.addNode();
    await(witness::hasStarted);
    awaitStatus(ClusterStatus::balanced);
    int first = putBytes();
    c.stop();
    await(() -> !c.isRunning());
    Gate repair = stopRepair();
    Gate decided = stop(DECIDED);
    Write lone = startAppend(a);
    decided.awaitCatch();
    lone.client().crash();
    Gate offers = stop(OFFER);
    pass(10);
    a.crash();
    Gate listing = stop(Gate.body(Body.ListChanges.class)).from(c);
    c.start();
    listing.awaitCatch();

    restart(b);
    List.of(repair, decided, offers, listing).forEach(Gate::lift);
    awaitWhole(b, c);

    assertThat(foundBy(append(b))).isEqualTo(first + lone.bytes());
    a.start();
  }

  @Scenario
  void noKeyExpiresAfterASealedSnapshotStoodInForTheDiskWithItsRenewal() {
    sealBoth();
    assertNoExpiryBesideASnapshot();
  }

  @Scenario
  void noKeyExpiresAfterOneThatHadNotSealedCaughtUpFromSuchASnapshot() {
    sealOnlyA();
    assertNoExpiryBesideASnapshot();
  }

  @Scenario
  void aSealedPairTakesChangesAgainOnceBothHaveFenced() {
    sealBoth();
    assertChangesOnceTheSnapshotHasFenced();
  }

  @Scenario
  void aPairOfWhichOneHadNotSealedTakesChangesAgainOnceBothHaveFenced() {
    sealOnlyA();
    assertChangesOnceTheSnapshotHasFenced();
  }

  @Scenario
  void aSealedPairTakesChangesThoughEachListedTheOtherUnfenced() {
    sealBoth();
    storeAtTheHomeAloneInASeal(this::holdAppend);
    Gate aUnfenced = restartBesideASnapshotThatDoesNotFence();
    Gate bUnfenced = stop(Gate.body(Body.Hello.class)).from(b);
    restart(b);
    aUnfenced.lift();
    pass(1000);
    bUnfenced.lift();
    awaitWhole(a, b);

    assertThat(foundBy(append(b))).isEqualTo(once);
    c.start();
  }

  /** An open bug. See journal/chain-lost-entries.md. */
  @Scenario
  void changesGoOnThoughASealedNodeDiesUnfencedAsTheThirdReturns() throws Exception {
    sealOnlyA();
    putBytes();
    Gate unfenced = stop(Gate.body(Body.Hello.class)).from(a);
    List.of(a, b).forEach(SimNode::cutPower);
    faults.forEach(Gate::lift);
    List.of(a, b).forEach(SimNode::start);
    awaitWhole(b);
    Gate listing = stop(Gate.body(Body.ListChanges.class)).from(c);
    c.start();
    listing.awaitCatch();
    a.crash();
    listing.lift();
    awaitWhole(c);
    putBytes();

    var change = List.<Command>of(new Command.Append(client.newValue(KEY, 20)));
    Operation late = finish(client.change(KEY, change, Duration.ofSeconds(1), NOTHING));

    KnownBug.expectFailure("REFUSED", () -> saved(late));
    unfenced.lift();
    a.start();
    awaitWhole(a, b, c);
    append(b);
  }

  private void assertNoExpiryBesideASnapshot() {
    storeAtTheHomeAloneInASeal(this::holdARenewal);
    SimDisk.Snapshot real = dataOf(a).snapshot();
    Gate unfenced = restartBesideASnapshotThatDoesNotFence();
    Gate listing = stop(Gate.body(Body.ListChanges.class)).from(c);
    c.start();
    pass(100);
    a.crash();
    listing.lift();
    pass(1000 + LIFE_MILLIS);

    Operation meanwhile = tryRead(b, c, KEY);

    dataOf(a).rollBack(real);
    a.start();
    unfenced.lift();
    awaitWhole(a, b, c);
    pass(1000);
    assertThat(lengthRead(b, c)).isPositive();
    assertRefused(meanwhile);
  }

  private void assertChangesOnceTheSnapshotHasFenced() {
    storeAtTheHomeAloneInASeal(this::holdAppend);
    restartBesideASnapshotThatDoesNotFence().lift();
    awaitWhole(a, b);
    pass(1000);

    assertThat(foundBy(append(b))).isEqualTo(once);
    c.start();
  }

  private void sealBoth() {
    restartWithEndMarks();
    c.crash();
    awaitSeal(a, b);
  }

  /** A can then fence only once B has caught up through its seal. */
  private void sealOnlyA() {
    restartWithEndMarks();
    faults.add(stop(Gate.body(Body.ListChanges.class)).from(b));
    c.crash();
    await(a::isSealed);
  }

  private void restartWithEndMarks() {
    cluster.keepEndMarks();
    List.of(a, b, c).forEach(this::restart);
    awaitWhole(a, b, c);
  }

  private void storeAtTheHomeAloneInASeal(Function<SimNode, Write> holding) {
    once = putBytes();
    Gate repair = stopRepair();
    append = holding.apply(a);
    beforeTheEntry = dataOf(a).snapshot();
    Gate decided = stop(DECIDED);
    append.release();
    decided.awaitCatch();
    append.client().crash();
    faults.addAll(List.of(repair, decided, stop(OFFER)));
    pass(10);
  }

  private Gate restartBesideASnapshotThatDoesNotFence() {
    Gate unfenced = stop(Gate.body(Body.Hello.class)).from(a);
    b.crash();
    rollBack(a, beforeTheEntry);
    b.start();
    faults.forEach(Gate::lift);
    pass(500);
    return unfenced;
  }

  private Runnable restartBesideAnEmptyDiskThatDoesNotFence() {
    append.client().crash();
    repeats.lift();
    SimDisk.Snapshot real = dataOf(a).snapshot();
    Gate unfenced =
        stop(Gate.exchange(call -> call.body() instanceof Body.Hello && call.standing().bad()));
    b.crash();
    wipeShards(a);
    b.start();
    faults.forEach(Gate::lift);
    awaitWhole(b);
    return () -> {
      rollBack(a, real);
      unfenced.lift();
      awaitWhole(a, b, c);
      pass(1000);
    };
  }

  /** B has offered the rival's entry to C alone, and never hears that it was seconded. */
  private Write holdAppendAfterARivalWasSeconded(SimNode home) {
    Write winner = holdAppend(home);
    rival = holdAppend(b);
    Gate toHome = stop(OFFER.or(Gate.chain(ChainMessage.AskTurn.class))).from(b).to(home);
    Gate seconded = stop(SECONDED).from(c);
    rival.release();
    seconded.awaitCatch();
    Gate again = stop(OFFER).from(b);
    faults.addAll(List.of(toHome, seconded, again));
    return winner;
  }

  private Write holdARenewal(SimNode home) {
    saved(client.put(KEY, 20, new Expiry.After(LIFE_MILLIS), PATIENT, NOTHING));
    return hold(home, _ -> new Command.Expire(Life.ENDLESS, 0, false));
  }

  private void readTheResult(Function<SimNode, Write> holding) {
    storeAtTheHomeAlone(holding);
    assertThat(lengthRead(a, c)).isEqualTo(once);
  }

  private void storeAtTheHomeAlone(Function<SimNode, Write> holding) {
    restartWithEndMarks();
    once = putBytes();
    Gate repair = stopRepair();
    append = holding.apply(a);
    once += append.bytes();
    beforeTheEntry = dataOf(a).snapshot();
    Gate toC = stop(OFFER).to(c);
    Gate decided = stop(DECIDED);
    append.release();
    decided.awaitCatch();
    repeats = stop(Request.Change.class);
    faults.addAll(List.of(repair, toC, decided, stop(OFFER)));
    pass(10);
  }

  private static int eraOn(SimNode node) {
    return PartitionState.decode(node.storeOf(0).replication().states(0, 1).get(0))
        .eras()
        .admission();
  }

  private void assertTheRepeatLeaves(int bytes) {
    faults.forEach(Gate::lift);
    awaitWhole(a, b, c);
    repeats.lift();
    pass(1000);

    assertEveryPairReads(bytes);
    assertThat(append.operation().result()).isNotEqualTo(Result.REFUSED);
    append.client().crash();
  }
}
