package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.peer.Body;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import io.steadytail.testkit.KnownBug;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;

/**
 * C proposes a version for a put that does without it, and a second put then takes the key at a
 * lower one. No conditional write may wait for that proposal, which nobody will store (R1).
 */
class SpareProposalScenariosTest extends Scene {
  private static final Duration SHORT = Duration.ofMillis(200);

  private Gate repair;

  @BeforeEach
  void writeTheKeyOnce() {
    put(KEY);
    repair = stopRepair();
  }

  @Scenario
  void aProposalThatItsStoreOvertookIsNotMade() {
    SimClient writer = writerThatNeverReleases();
    Gate late = stop(Gate.RESERVATIONS).from(writer).to(c);
    putWhileAIsLate(writer);
    overwrite();
    late.awaitCatch().deliver();
    pass(5);
    sealOutA();

    saved(take());
  }

  @Scenario
  void aProposalThatItsReleaseOvertookIsNotMade() {
    SimClient refused = newClient();
    stop(Gate.RESERVATIONS).from(refused).to(a, b);
    refuseAPutAndThenDeliver(refused, stop(Gate.RESERVATIONS).from(refused).to(c));

    saved(take());
  }

  @Scenario
  void aSecondStepThatItsReleaseOvertookReservesNothing() {
    raiseTheProposalsOf(a);
    SimClient refused = newClient();
    stop(Request.Read.class).from(refused).to(c);
    refuseAPutAndThenDeliver(refused, stop(Request.Reserve.class).from(refused));

    saved(take());
  }

  @Scenario
  void aStoreThatASealDeclinesLowersItsStrandedProposal() {
    Gate store = leaveAProposalOnC(writerThatNeverReleases());
    a.crash();
    pass(1000);
    Gate declined = stop(Reply.Declined.class).from(c);
    store.deliver();
    declined.awaitCatch().lift();
    repair.lift();
    awaitSeal(b, c);

    saved(take());
  }

  @Scenario
  void aPartnerThatHadTheStoreCopiesNoHigherProposal() {
    Gate store = leaveAProposalOnC(writerThatNeverReleases());
    sealOutA();
    store.deliver();

    saved(take());
  }

  /** A write that nobody has answered takes a new writer when any link comes up. */
  @Scenario
  void aWriteThatChangesItsWriterReleasesTheFirst() {
    raiseTheProposalsOf(c);
    SimClient writer = newClient();
    stop(Reply.Held.class).from(c).to(writer);
    Gate unheard = stop(Reply.Held.class).from(a, b).to(writer);
    Set<Long> writers = new HashSet<>();
    cluster
        .network()
        .addFilter(
            (_, _, sent, _) -> {
              if (sent instanceof Request.Read read && Gate.RESERVATIONS.test(read)) {
                writers.add(read.writer());
              }
              return true;
            });
    Operation put = startPut(writer, KEY);
    pass(40);
    cluster.network().reset(writer.toString(), a.toString());
    await(() -> writers.size() == 2);
    unheard.lift();
    saved(put);
    sealOutA();

    saved(take());
  }

  /** A node of release 0.5.0 never asks what the others hold. */
  @Scenario
  @InRounds
  void aNodeThatStopsReleasesItsLastWritesAtAnOlderPair() {
    stop(Gate.body(Body.ListVersions.class)).from(b, c);
    leaveAProposalOnC(writerThatNeverReleases());
    stopAInOrder();

    saved(take());
  }

  @Scenario
  @InRounds
  void aNodeThatStaysReleasesItsLastWritesAtAnOlderPartner() {
    stop(Gate.body(Body.ListVersions.class)).from(a, c);
    leaveAProposalOnC(writerThatNeverReleases());
    stopAInOrder();

    saved(take());
  }

  @Scenario
  @InRounds
  void aNodeThatStopsReleasesNoPutThatOnlyItHolds() {
    SimClient dying = newClient();
    stop(Request.Write.class).from(dying).to(b, c);
    stop(Gate.body(Body.ListChanges.class)).to(a);
    String failed = startPut(dying, KEY).value();
    await(() -> failed.equals(valueOn(a, KEY)));
    dying.crash();
    stopAInOrder();

    assertRefused(finish(take()));
  }

  @Scenario
  void aClientThatIsClosedWithAValueUnsentIsNotAwaitedForItsWholeTimeout() {
    repair.lift();
    SimClient patient = newClient();
    Gate unsent = stop(Request.Write.class).from(patient);
    startPut(patient, KEY);
    unsent.awaitCatch();
    patient.close();
    pass(2000);

    saved(take());
  }

  /** An open bug: a replica merges the reservations of a key past 16, and then can't end one. */
  @Scenario
  void manyRefusedPutsOfOneKeyHoldUpNoConditionalWrite() throws Exception {
    stop(Gate.RESERVATIONS).to(a, b);
    List<SimClient> writers = Stream.generate(this::newClient).limit(17).toList();
    writers.stream()
        .map(writer -> writer.put(KEY, 20, Expiry.NEVER, SHORT, NOTHING))
        .toList()
        .forEach(put -> assertRefused(finish(put)));
    sealOutA();
    Operation take = take();

    KnownBug.expectFailure("may yet take effect", () -> saved(take));
  }

  /** As a coordinator of release 0.5.0, once each replica has answered something but "no". */
  private SimClient writerThatNeverReleases() {
    SimClient writer = newClient();
    stop(Request.Release.class).from(writer);
    return writer;
  }

  /** Returns the gate that holds the put's store to C. */
  private Gate leaveAProposalOnC(SimClient writer) {
    raiseTheProposalsOf(c);
    Gate store = stop(Request.Write.class).from(writer).to(c);
    Gate unheard = stop(Reply.Held.class).from(c).to(writer);
    putWhileAIsLate(writer);
    assertThat(unheard.catches()).isPositive();
    stop(Request.Write.class).from(client).to(c);
    overwrite();
    return store.awaitCatch();
  }

  private void raiseTheProposalsOf(SimNode node) {
    SimClient dying = newClient();
    stop(Request.class).from(dying).to(allBut(node));
    for (int i = 0; i < 3; i++) {
      startPut(dying, "other" + i);
      pass(150);
    }
    dying.crash();
  }

  /** So it asks C, whichever two it chose. */
  private void putWhileAIsLate(SimClient writer) {
    Gate late = stop(Gate.RESERVATIONS).from(writer).to(a);
    Operation put = startPut(writer, KEY);
    pass(40);
    late.deliver();
    saved(put);
  }

  private void overwrite() {
    Gate unasked = stop(Gate.RESERVATIONS).from(client).to(c);
    put(KEY);
    unasked.lift();
  }

  private void refuseAPutAndThenDeliver(SimClient writer, Gate late) {
    assertRefused(finish(writer.put(KEY, 20, Expiry.NEVER, SHORT, NOTHING)));
    late.awaitCatch().deliver();
    pass(1);
    a.crash();
    pass(1000);
  }

  private void sealOutA() {
    a.crash();
    pass(1000);
    repair.lift();
    awaitSeal(b, c);
  }

  private void stopAInOrder() {
    repair.lift();
    a.stop();
    await(() -> !a.isRunning());
    awaitSeal(b, c);
  }

  private Operation take() {
    return newClient().change(KEY, List.of(new Command.Delete(null, true)), SHORT, NOTHING);
  }
}
