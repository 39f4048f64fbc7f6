package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import io.steadytail.sim.history.Operation.Result;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;

/**
 * A failed write loses to a later one although all else favours it (R1). Its client has the faster
 * clock, and has raised the version several times. Only A has stored it, only B has reserved it
 * too, and the later write goes through B and C before anything lapses.
 */
class LaterWriteScenariosTest extends Scene {
  private static final int FAILED_WRITES = 3;
  private static final Duration A_LITTLE = Duration.ofMillis(200);
  private static final Duration A_DAY = Duration.ofDays(1);
  private static final String TAKE = "a conditional write of a key with no write in doubt";

  private Gate repair;

  @BeforeEach
  void writeTheKeyOnce() {
    put(KEY);
    repair = stopRepair();
  }

  @Scenario
  void aPutOutranksFailedPutsWhoseClientIsALittleFast() {
    failOnA(A_LITTLE, this::startPut);
    assertStands(startPut(blindTo(a, Duration.ZERO)));
  }

  @Scenario
  void aDeleteOutranksFailedPutsWhoseClientIsADayFast() {
    failOnA(A_DAY, this::startPut);
    assertStands(startDelete(blindTo(a, Duration.ZERO)));
  }

  @Scenario
  void aPutFromASlowClientOutranksFailedDeletes() {
    pass(1000);
    failOnA(Duration.ZERO, this::startDelete);
    assertStands(startPut(blindTo(a, A_LITTLE.negated())));
  }

  @Scenario
  void aDeleteOutranksFailedPutsThatAreAllStillInTheNetwork() {
    SimClient unlucky = blindTo(c, A_LITTLE);
    Gate[] stores = new Gate[FAILED_WRITES];
    for (int i = 0; i < stores.length; i++) {
      String value = startPut(unlucky).value();
      stores[i] =
          stop(message ->
                  message instanceof Request.Write write
                      && write.value() != null
                      && value.equals("v" + write.value().length))
              .awaitCatch();
    }
    unlucky.loop().pause();
    unlucky.walkAway();
    Operation delete = saved(startDelete(blindTo(a, Duration.ZERO)));
    for (Gate each : stores) {
      each.deliver();
    }
    pass(50);
    unlucky.crash();

    assertStands(delete);
  }

  @Scenario
  void aPutOutranksWhatEitherOfItsTwoReplicasHasMissed() {
    for (SimNode behind : List.of(b, c)) {
      SimClient earlier = blindTo(behind, Duration.ZERO);
      for (int i = 0; i < FAILED_WRITES; i++) {
        saved(startPut(earlier));
      }

      Operation put = saved(startPut(blindTo(a, Duration.ZERO)));

      assertThat(read(b, c, KEY)).isEqualTo(put.value());
    }
  }

  @Scenario
  void writesOfOtherKeysDoNotHideTheFailedPuts() {
    failOnA(A_LITTLE, this::startPut);
    SimClient later = blindTo(a, Duration.ZERO);
    saved(startPut(later, "other"));

    assertStands(startPut(later));
  }

  @Scenario
  void norDoesARefusedWriteOfTheSameKey() {
    failOnA(A_LITTLE, this::startPut);
    SimClient refused = blindTo(a, A_LITTLE.multipliedBy(2));
    stop(Request.class).from(refused).to(c);
    assertRefused(finish(refused.put(KEY, 20, Expiry.NEVER, Duration.ofMillis(80), NOTHING)));

    assertStands(startPut(blindTo(a, Duration.ZERO)));
  }

  @Scenario
  void norDoesARestartOfTheOneReplicaThatKnowsOfThem() {
    failOnA(A_DAY, this::startPut);
    a.crash();
    repair.lift();
    awaitSeal(b, c);
    restart(b);
    awaitWhole(b);
    Operation put = saved(startPut(client));
    a.start();
    awaitWhole(a);

    assertStands(put);
  }

  @Scenario
  void aWipedReplicaResumesAboveAllThatItHadReserved() {
    long highest = entryOn(a, KEY).version().counter() + FAILED_WRITES;
    SimClient unlucky = blindTo(c, Duration.ZERO);
    Gate stores = stop(Request.Write.class).from(unlucky);
    for (int i = 0; i < FAILED_WRITES; i++) {
      startPut(unlucky);
      pass(30);
    }
    stores.awaitCatch();
    unlucky.crash();
    wipe(b);
    awaitWhole(b);

    saved(startPut(blindTo(a, Duration.ZERO), "other"));
    assertThat(entryOn(b, "other").version().counter()).isGreaterThan(highest);
  }

  @Scenario
  void writesThatOverlapNeedNoThirdStepThoughTheyAskDifferentReplicas() {
    stop(Request.Reserve.class);
    List<SimClient> writers = List.of(newClient(), newClient(), newClient());
    for (int i = 0; i < 3; i++) {
      stop(Gate.RESERVATIONS).from(writers.get(i)).to(cluster.members().get(i));
    }

    for (int round = 0; round < 3; round++) {
      Gate stores = stop(Request.Write.class);
      List<Operation> puts = writers.stream().map(each -> startPut(each, each.name())).toList();
      pass(50);
      stores.deliver();
      puts.forEach(this::saved);
      saved(startPut(writers.get(round)));
    }
  }

  @Scenario
  void aVersionThatOnlyOneReplicaProposedIsReservedOnAnotherBeforeItIsSent() {
    SimClient later = blindTo(a, Duration.ZERO);
    reserveOnlyOn(a, 2 * FAILED_WRITES, KEY);
    failOnA(Duration.ZERO, this::startPut);

    assertStands(startPut(later));
  }

  /** The first two proposals differ, and the third replica ends some later writes that failed. */
  @Scenario
  void aPutWhoseVersionLapsesBeforeItsValueIsSentTakesAnother() {
    reserveOnlyOn(a, 1, KEY);
    Gate slow = stop(Request.Reserve.class);
    Operation put = startPut(blindTo(c, Duration.ZERO));
    slow.awaitCatch();
    SimClient dying = newClient();
    stop(Request.class).from(dying).to(a, b);
    for (int i = 0; i < FAILED_WRITES; i++) {
      dying.put("other", 20, Expiry.NEVER, A_LITTLE, NOTHING);
    }
    pass(60);
    dying.crash();
    repair.lift();
    pass(3000);

    slow.deliver();

    assertStands(put);
  }

  @Scenario
  void aPutThatEndsUncertainKeepsItsReservations() {
    SimClient unlucky = blindTo(c, Duration.ZERO);
    stop(Request.Write.class).from(unlucky).to(b);
    Operation put = finish(unlucky.put(KEY, 20, Expiry.NEVER, A_LITTLE, NOTHING));
    assertThat(put.result()).isEqualTo(Result.UNCERTAIN);

    assertRefused(finish(take(blindTo(a, Duration.ZERO))));
  }

  @Scenario
  void aRefusedPutHoldsUpNoConditionalWrite() {
    SimClient refused = blindTo(a, Duration.ZERO);
    stop(Request.class).from(refused).to(c);
    assertRefused(finish(refused.put(KEY, 20, Expiry.NEVER, A_LITTLE, NOTHING)));

    saved(take(blindTo(a, Duration.ZERO)));
  }

  @Scenario
  void norDoesAHigherProposalThatCameTooLateToCount() {
    stop(Request.Release.class);
    reserveOnlyOn(c, FAILED_WRITES, "other");
    pass(200);
    putBelowTheProposalOfC();

    saved(take(blindTo(a, Duration.ZERO)));
  }

  @Scenario
  void norDoesOneThatIsStrandedBeforeItsValueComes() {
    stop(Request.Release.class);
    Gate stores = raiseCAndKeepValuesFromIt();
    putBelowTheProposalOfC();
    sealOutA();
    stores.lift();

    assertTakeIsSaved();
  }

  @Scenario
  void norDoesOneWhoseValueIsOverwrittenBeforeItComes() {
    Gate stores = raiseCAndKeepValuesFromIt();
    putBelowTheProposalOfC();
    saved(startPut(blindTo(c, Duration.ZERO)));
    sealOutA();
    stores.lift();

    assertTakeIsSaved();
  }

  @Scenario
  void norOneWhoseValueIsLostWithItsLink() {
    Gate stores = raiseCAndKeepValuesFromIt();
    SimClient writer = putBelowTheProposalOfC();
    cluster.network().reset(writer.toString(), c.toString());
    saved(startPut(blindTo(c, Duration.ZERO)));
    sealOutA();
    stores.lift();

    assertTakeIsSaved();
  }

  @Scenario
  void norDoesARefusedPutWhoseReleaseIsLostBeforeASeal() {
    SimClient refused = blindTo(a, Duration.ZERO);
    Gate toC = stop(Request.class).from(refused).to(c);
    Gate releases = stop(Request.Release.class).to(b);
    assertRefused(finish(refused.put(KEY, 20, Expiry.NEVER, A_LITTLE, NOTHING)));
    releases.awaitCatch();
    sealOutA();

    releases.lift();
    toC.lift();
    cluster.network().reset(refused.toString());
    pass(2000);

    assertTakeIsSaved();
  }

  @Scenario
  void norOneWhoseCoordinatorIsClosedJustAfterItsPutIsSaved() {
    Gate stores = raiseCAndKeepValuesFromIt();
    putBelowTheProposalOfC().close();
    saved(startPut(blindTo(c, Duration.ZERO)));
    sealOutA();
    stores.lift();

    assertTakeIsSaved();
  }

  @Scenario
  void norOneWhoseCoordinatorEndsJustAfterItsPutIsSaved() {
    Gate stores = raiseCAndKeepValuesFromIt();
    putBelowTheProposalOfC().crash();
    saved(startPut(blindTo(c, Duration.ZERO)));
    sealOutA();
    stores.lift();

    assertTakeIsSaved();
  }

  /** A datagram may pass a release that is stuck on its stream. */
  @Scenario
  void norOneWhoseReleaseIsLostThoughLaterCallsAreAnswered() {
    SimClient refused = blindTo(a, Duration.ZERO);
    Gate toC = stop(Gate.RESERVATIONS).from(refused).to(c);
    Gate releases = stop(Request.Release.class).from(refused);
    assertRefused(finish(refused.put(KEY, 20, Expiry.NEVER, A_LITTLE, NOTHING)));
    releases.awaitCatch();
    toC.lift();
    saved(refused.get(KEY, true, PATIENT, NOTHING));
    sealOutA();
    releases.lift();
    cluster.network().reset(refused.toString());
    pass(2000);

    assertTakeIsSaved();
  }

  /** C has copied the reservation. */
  @Scenario
  void norOneWhoseReleaseReachesOnlyTheReplicaThatReservedIt() {
    SimClient refused = blindTo(a, Duration.ZERO);
    stop(Request.class).from(refused).to(c);
    Gate releases = stop(Request.Release.class).to(b);
    assertRefused(finish(refused.put(KEY, 20, Expiry.NEVER, A_LITTLE, NOTHING)));
    sealOutA();
    releases.awaitCatch().deliver();
    pass(10_000);

    assertTakeIsSaved();
  }

  @Scenario
  void norOneWhoseReleaseReachesOnlyItsPartner() {
    SimClient refused = blindTo(a, Duration.ZERO);
    stop(Gate.RESERVATIONS).from(refused).to(c);
    stop(Request.Release.class).from(refused).to(b);
    assertRefused(finish(refused.put(KEY, 20, Expiry.NEVER, A_LITTLE, NOTHING)));
    sealOutA();

    assertTakeIsSaved();
  }

  @Scenario
  void aStrandedProposalThatEndsLeavesAFailedPutThatWasReservedBesideIt() {
    strandAProposalOfCAboveAFailedPut(b);
    assertRefused(finish(take(blindTo(a, Duration.ZERO))));
  }

  @Scenario
  void andOneThatOnlyThePartnerHadReserved() {
    strandAProposalOfCAboveAFailedPut(c);
    wipeShards(b);
    awaitWhole(b);
    assertRefused(finish(take(blindTo(a, Duration.ZERO))));
  }

  /** The proposal is for a put that was acknowledged. Only A has the later put, which failed. */
  private void strandAProposalOfCAboveAFailedPut(SimNode unaware) {
    raiseCAndKeepValuesFromIt();
    SimClient writer = newClient();
    stop(Request.Release.class).from(writer);
    Gate late = stop(Gate.RESERVATIONS).from(writer).to(c);
    Gate first = stop(Gate.RESERVATIONS).from(writer).to(a);
    Operation put = startPut(writer);
    late.awaitCatch();
    first.deliver();
    saved(put);
    SimClient unlucky = blindTo(unaware, Duration.ZERO);
    stop(Request.Write.class).from(unlucky).to(b);
    String failed = startPut(unlucky).value();
    await(() -> failed.equals(valueOn(a, KEY)));
    unlucky.crash();
    late.deliver();
    pass(20);
    sealOutA();
  }

  private Gate raiseCAndKeepValuesFromIt() {
    reserveOnlyOn(c, FAILED_WRITES, "other");
    pass(200);
    return stop(Request.Write.class).to(c);
  }

  private SimClient putBelowTheProposalOfC() {
    SimClient writer = newClient();
    Gate first = stop(Gate.RESERVATIONS).from(writer).to(a);
    stop(Reply.Held.class).from(c).to(writer);
    Operation put = startPut(writer);
    pass(40);
    first.deliver();
    saved(put);
    pass(20);
    return writer;
  }

  /** C strands its reservations before it can pull the values that it missed. */
  private void sealOutA() {
    a.crash();
    pass(10_000);
    repair.lift();
    awaitSeal(b, c);
    pass(10_000);
  }

  private void assertTakeIsSaved() {
    assertThat(finish(take(blindTo(a, Duration.ZERO))).result()).as(TAKE).isEqualTo(Result.OK);
  }

  private void reserveOnlyOn(SimNode node, int puts, String key) {
    SimClient dying = newClient();
    stop(Request.class).from(dying).to(allBut(node));
    for (int i = 0; i < puts; i++) {
      startPut(dying, key);
    }
    pass(60);
    dying.crash();
  }

  private static Operation take(SimClient taker) {
    return taker.change(KEY, List.of(new Command.Delete(null, true)), A_LITTLE, NOTHING);
  }

  /** Their client dies with time left, so no replica takes the writes for overdue. */
  private void failOnA(Duration clockError, Function<SimClient, Operation> write) {
    SimClient unlucky = blindTo(c, clockError);
    stop(Request.Write.class).from(unlucky).to(b);
    Operation last = null;
    for (int i = 0; i < FAILED_WRITES; i++) {
      var before = entryOn(a, KEY).version();
      last = write.apply(unlucky);
      await(() -> !entryOn(a, KEY).version().equals(before));
    }
    unlucky.crash();
    assertThat(last.result()).isEqualTo(Result.UNCERTAIN);
  }

  private void assertStands(Operation write) {
    saved(write);
    repair.lift();
    await(() -> entryOn(a, KEY) == null || isOnBoth(a, b));
    assertEveryPairReads(KEY, write.value());
  }

  private boolean isOnBoth(SimNode one, SimNode other) {
    return entryOn(other, KEY) != null
        && entryOn(one, KEY).version().equals(entryOn(other, KEY).version());
  }

  private SimClient blindTo(SimNode unseen, Duration clockError) {
    SimClient blind = newClient();
    blind.loop().setClockErrorMillis(clockError.toMillis());
    stop(Request.class).from(blind).to(unseen);
    return blind;
  }

  private Operation startPut(SimClient writer) {
    return startPut(writer, KEY);
  }

  private Operation startDelete(SimClient writer) {
    return writer.delete(KEY, PATIENT, NOTHING);
  }
}
