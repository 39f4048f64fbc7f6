package io.steadytail.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.core.Version;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.KeyFilter;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import io.steadytail.sim.history.Operation.Result;
import io.steadytail.testkit.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** A write that starts after another's error, and is acknowledged, stands on any clocks (R1). */
class FailedWriteScenariosTest extends Scene {
  private static final Duration SECOND = Duration.ofSeconds(1);
  private static final List<Command> TAKE = List.of(new Command.Delete(null, true));

  @Scenario
  void aDeleteOfAnAbsentKeyOutranksAFailedPutThatItNeverSaw() {
    Gate repair = stopRepair();
    putOnlyOn(a, KEY);
    saved(blindToA().delete(KEY, PATIENT, NOTHING));
    repair.lift();

    assertEveryPairReads(KEY, null);
  }

  @Scenario
  void aPutOutranksAChainOfFailedPutsThatItNeverSaw() {
    Gate repair = stopRepair();
    put(KEY);
    Gate versionsOfC = stop(Request.Read.class).to(c);
    for (int i = 0; i < 3; i++) {
      putOnlyOn(a, KEY);
    }
    versionsOfC.lift();
    String last = saved(startPut(blindToA(), KEY)).value();
    repair.lift();

    assertEveryPairReads(KEY, last);
  }

  @Scenario
  void aDeleteOutranksAFailedPutThatIsStillInTheNetwork() {
    Gate stores = failInTheNetwork();
    delete(KEY);
    stores.deliver();
    pass(10);

    assertEveryPairReads(KEY, null);
  }

  @Scenario
  void aPutThatLearnsTheVersionJustBeforeItsDeadlineIsRefused() {
    Gate versions = stop(Reply.Held.class).to(client);
    stop(Request.Write.class);
    Operation late = client.put(KEY, 20, Expiry.NEVER, SECOND, NOTHING);
    pass(950);
    versions.deliver();

    assertRefused(finish(late));
  }

  @Scenario
  void aDeleteOutranksAFailedPutThoughEveryClockGoesBack() {
    Gate repair = stopRepair();
    putOnlyOn(a, KEY);
    setEveryClockBack(1);
    saved(blindToA().delete(KEY, PATIENT, NOTHING));
    repair.lift();

    assertEveryPairReads(KEY, null);
  }

  @Scenario
  void aDeleteOutranksAFailedPutAfterBothOthersHaveLostPower() {
    strandPutsOnA(3);
    setEveryClockBack(1);
    restart(b);
    restart(c);
    awaitWhole(b, c);
    delete(KEY);
    a.start();
    awaitWhole(a);

    assertEveryPairReads(KEY, null);
  }

  @Scenario
  void aDeleteOutranksAFailedPutAfterTheOnlyOtherReplicaThatReservedItIsWiped() {
    Gate unheard = stop(Gate.RESERVATIONS).to(c);
    strandPutsOnA(3);
    unheard.lift();
    setEveryClockBack(1);
    wipeShards(b);
    awaitWhole(b);
    delete(KEY);
    a.start();
    awaitWhole(a);

    assertEveryPairReads(KEY, null);
  }

  @Scenario
  void aPutWhoseCallerHasGoneDoesNotUndoALaterDelete() {
    SimClient gateway = newClient();
    gateway.loop().pause();
    startPut(gateway, KEY);
    gateway.walkAway();
    pass(1);
    delete(KEY);
    gateway.loop().resume();
    await(gateway::isIdle);

    assertEveryPairReads(KEY, null);
  }

  @Scenario
  void norDoesOneWhoseCallerGoesWhileItsVersionIsBeingReserved() {
    SimClient gateway = newClient();
    Gate slow = stop(Gate.RESERVATIONS).from(gateway);
    IntStream.range(0, 3).forEach(_ -> put(KEY));
    startPut(gateway, KEY);
    slow.awaitCatch();
    gateway.walkAway();
    pass(1);
    saved(take(PATIENT));
    slow.deliver();
    await(gateway::isIdle);

    assertEveryPairReads(KEY, null);
  }

  @Scenario
  void norWhileItIsReservedAgainBecauseTheProposalsDiffered() {
    stopRepair();
    Gate unaware = stop(Request.class).to(c);
    put(KEY);
    String value = put(KEY);
    unaware.lift();
    SimClient gateway = newClient();
    stop(Request.class).from(gateway).to(a);
    Gate slow = stop(Request.Reserve.class).from(gateway);
    startPut(gateway, KEY);
    slow.awaitCatch();

    gateway.walkAway();
    slow.deliver();
    await(gateway::isIdle);
    pass(100);

    assertThat(List.of(valueOn(a, KEY), valueOn(b, KEY))).containsOnly(value);
    assertThat(valueOn(c, KEY)).isNull();
  }

  @Scenario
  void aConditionalWriteFindsAFailedPutThatOnlyOneReplicaHolds() {
    put(KEY);
    Gate repair = stopRepair();
    String failed = putOnlyOn(a, KEY);
    stop(Request.class).from(client).to(a);
    assertRefused(finish(take(SECOND)));
    repair.lift();

    assertThat("v" + saved(take(PATIENT)).found().valueBytes()).isEqualTo(failed);
    assertEveryPairReads(KEY, null);
  }

  @Scenario
  void aFailedPutThatIsStillInTheNetworkLapsesBeforeAConditionalWrite() {
    put(KEY);
    Gate stores = failInTheNetwork();
    saved(take(PATIENT));
    stores.deliver();
    pass(200);

    assertEveryPairReads(KEY, null);
  }

  @Scenario
  void itLapsesThoughALinkBetweenReplicasIsBroken() {
    put(KEY);
    separate(a, b);
    Gate stores = failInTheNetwork();
    saved(take(Duration.ofSeconds(3)));
    stores.deliver();
    pass(200);

    assertEveryPairReads(KEY, null);
  }

  @Scenario
  void butNotBeforeTheValueHasComeTheLongWayRound() {
    put(KEY);
    separate(a, b);
    Gate values = stop(Gate.body(Body.Items.class)).to(c);
    String failed = putOnlyOn(a, KEY);
    stop(Request.class).from(client).to(a);
    assertRefused(finish(take(Duration.ofSeconds(3))));
    values.lift();

    assertThat("v" + saved(take(PATIENT)).found().valueBytes()).isEqualTo(failed);
  }

  @Scenario
  void itAlsoLapsesWhileTheThirdIsSealedOut() {
    put(KEY);
    a.crash();
    awaitSeal(b, c);
    Gate stores = failInTheNetwork();
    saved(take(PATIENT));
    stores.deliver();
    a.start();
    awaitWhole(a);

    assertEveryPairReads(KEY, null);
  }

  @AlsoWithoutSnapshots
  void restartsThatForgetAReservationAlsoVoidItsStores() {
    put(KEY);
    SimClient unlucky = newClient();
    stop(Gate.RESERVATIONS).from(unlucky).to(a);
    Gate stores = stop(Request.Write.class).from(unlucky);
    startPut(unlucky, KEY);
    stores.awaitCatch();
    pass(5);
    unlucky.loop().pause();
    unlucky.walkAway();
    restart(b);
    restart(c);
    awaitWhole(a, b, c);
    saved(take(SECOND));
    stores.deliver();
    pass(200);
    unlucky.crash();

    assertEveryPairReads(KEY, null);
  }

  @Scenario
  void aKeyWhoseFailedPutMayBeOnASealedOutNodeRefusesOnlyConditionalWrites() {
    put("other");
    strandPutsOnA(1);
    restart(b);
    restart(c);
    awaitWhole(b, c);

    assertRefused(finish(take(SECOND)));
    saved(client.change("other", TAKE, SECOND, NOTHING));
    assertThat(read(b, c, KEY)).isNull();
    put(KEY);
    saved(take(SECOND));
    a.start();
    awaitWhole(a);
    assertEveryPairReads(KEY, null);
  }

  @Scenario
  void aWipedDiskLearnsOfSuchAKeyFromItsPartner() {
    Gate unheard = stop(Gate.RESERVATIONS).to(c);
    strandPutsOnA(1);
    unheard.lift();
    wipeShards(b);
    awaitWhole(b);

    assertRefused(finish(take(SECOND)));
    a.start();
    assertThat(saved(take(PATIENT)).found().exists()).isTrue();
    assertEveryPairReads(KEY, null);
  }

  @Scenario
  void manySuchKeysHoldUpNoOtherKeyThroughARestartOfEach() {
    strandManyKeys();
    for (SimNode node : List.of(b, c)) {
      restart(node);
      awaitWhole(b, c);
    }

    assertRefused(finish(client.change("key199", TAKE, SECOND, NOTHING)));
    saved(take(SECOND));
    saved(client.change(lookalikeOfManyKeys(), TAKE, SECOND, NOTHING));
  }

  @Scenario
  void norDoMoreMissedWritesThanAListingCanName() {
    String prefix = "k".repeat(1000);
    // So every write asks C to reserve.
    stop(Request.Read.class).to(b);
    Gate stores = stop(Request.Write.class).to(c);
    Gate values = stop(Gate.body(Body.Items.class)).to(c);
    stop(Request.Release.class).to(c);
    putMany(prefix, 1030, 20);
    b.crash();
    await(a::isSealed);

    List.of(stores, values).forEach(Gate::lift);
    awaitSeal(a, c);

    for (int key = 0; key < 1030; key += 5) {
      saved(client.change(prefix + key, TAKE, SECOND, NOTHING));
    }
  }

  @Scenario
  void norThroughARestartOfBothAtOnce() {
    strandManyKeys();
    restart(b);
    restart(c);
    awaitWhole(b, c);

    for (int key = 0; key < 200; key += 33) {
      assertRefused(finish(client.change("key" + key, TAKE, SECOND, NOTHING)));
      saved(client.change("other" + key, TAKE, SECOND, NOTHING));
    }
  }

  /** An open bug: what a replica saves of them is of bounded size, and so not exact. */
  @Scenario
  void notEvenAKeyThatTheirSavedFilterMistakesForOne() throws Exception {
    strandManyKeys();
    restart(b);
    restart(c);
    awaitWhole(b, c);
    Operation take = client.change(lookalikeOfManyKeys(), TAKE, SECOND, NOTHING);

    KnownBug.expectFailure("may yet take effect", () -> saved(take));
    assertRefused(take);
  }

  @Scenario
  void suchAKeyIsFreedOnceTheNodeIsBackWithoutThePut() {
    put(KEY);
    Gate repair = stopRepair();
    failInTheNetwork();
    a.crash();
    repair.lift();
    awaitSeal(b, c);
    assertRefused(finish(take(SECOND)));
    a.start();

    saved(take(PATIENT));
  }

  @Scenario
  void acknowledgedWritesKeepTheirOrderThoughEveryClockGoesBack() {
    stopRepair();
    int days = 0;
    for (SimNode missed : List.of(a, b, c)) {
      putMissing(missed, KEY);
      putMissing(missed, KEY);
      setEveryClockBack(++days);
      Gate versions = stop(Request.Read.class).to(allBut(missed)[0]);
      String last = put(KEY);
      versions.lift();
      assertEveryPairReads(KEY, last);
    }
  }

  @Scenario
  void aRenewalOutranksTheOldValuesExpiryThoughEveryClockGoesBack() {
    Gate repair = stopRepair();
    saved(client.put(KEY, 20, new Expiry.After(2000), PATIENT, NOTHING));
    setEveryClockBack(1);
    String renewed = putMissing(c, KEY);
    setEveryClockBack(0);
    await(() -> valueOn(c, KEY) == null);
    repair.lift();

    assertEveryPairReads(KEY, renewed);
  }

  @Scenario("model: purge,no_floor")
  void aRecreatedKeyOutranksItsPurgedTombstoneThoughEveryClockGoesBack() {
    put(KEY);
    Gate late = stop(Request.Write.class).to(c);
    delete(KEY);
    late.lift();
    Version tombstone = entryOn(a, KEY).version();
    awaitPurge(KEY);
    setEveryClockBack(1);
    String reborn = put(KEY);
    late.deliver();

    assertThat(entryOn(a, KEY).version()).isGreaterThan(tombstone);
    assertEveryPairReads(KEY, reborn);
  }

  /** A client dies with puts on A alone, which is then down and sealed out. None is overdue. */
  private void strandPutsOnA(int puts) {
    Gate repair = stopRepair();
    SimClient unlucky = newClient();
    stop(Request.Write.class).from(unlucky).to(b, c);
    for (int i = 0; i < puts; i++) {
      String value = startPut(unlucky, KEY).value();
      await(() -> value.equals(valueOn(a, KEY)));
    }
    unlucky.crash();
    a.crash();
    repair.lift();
    awaitSeal(b, c);
  }

  /** More of them than a partition's saved state can name. */
  private void strandManyKeys() {
    // A new client keeps only 64 writes in progress, and fewer at nodes that may have a queue.
    List.of(a, b, c).forEach(node -> node.assumeNoQueue());
    List<SimClient> unlucky = IntStream.range(0, 4).mapToObj(_ -> newClient()).toList();
    unlucky.forEach(each -> stop(Request.Write.class).from(each));
    IntStream.range(0, 200).forEach(i -> startPut(unlucky.get(i % 4), "key" + i));
    pass(20);
    unlucky.forEach(SimClient::crash);
    a.crash();
    awaitSeal(b, c);
  }

  /** About one key in 200,000 is such. */
  private static String lookalikeOfManyKeys() {
    KeyFilter many =
        KeyFilter.of(IntStream.range(0, 200).mapToObj(i -> ("key" + i).getBytes(UTF_8)).toList());
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> "other" + i)
        .filter(key -> many.mayHold(key.getBytes(UTF_8)))
        .findFirst()
        .orElseThrow();
  }

  /** Returns the gate that holds a failed put's values. */
  private Gate failInTheNetwork() {
    SimClient unlucky = newClient();
    Gate stores = stop(Request.Write.class).from(unlucky);
    assertUncertain(unlucky.put(KEY, 20, Expiry.NEVER, SECOND, NOTHING));
    return stores;
  }

  /** Deletes the key, and returns what it held. */
  private Operation take(Duration timeout) {
    return client.change(KEY, TAKE, timeout, NOTHING);
  }

  private void setEveryClockBack(int days) {
    List.of(a, b, c).forEach(node -> node.setClockErrorMillis(-Duration.ofDays(days).toMillis()));
    pass(500);
  }

  private SimClient blindToA() {
    SimClient blind = newClient();
    stop(Request.class).from(blind).to(a);
    return blind;
  }

  private void assertUncertain(Operation write) {
    assertThat(finish(write).result()).isEqualTo(Result.UNCERTAIN);
  }
}
