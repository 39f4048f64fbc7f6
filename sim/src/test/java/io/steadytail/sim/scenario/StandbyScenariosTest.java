package io.steadytail.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.client.Expiry;
import io.steadytail.client.Operations.Found;
import io.steadytail.client.feed.FeedEvent;
import io.steadytail.core.ValueType;
import io.steadytail.core.Version;
import io.steadytail.engine.Records;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Life;
import io.steadytail.protocol.feed.FeedMessage;
import io.steadytail.protocol.feed.Mirrored;
import io.steadytail.protocol.feed.WriteGate;
import io.steadytail.protocol.feed.WriteGate.Role;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Network;
import io.steadytail.protocol.net.Rights;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.ChainMessage;
import io.steadytail.sim.cluster.Regions;
import io.steadytail.sim.cluster.Regions.Job;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.cluster.TermHolder;
import io.steadytail.standby.Checkpoint;
import io.steadytail.standby.Roles;
import io.steadytail.standby.Site;
import io.steadytail.standby.Verification;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

class StandbyScenariosTest extends StandbyScene {
  @Scenario
  void aStandbyServesReadsAndRefusesWritesUntilItIsPromoted() {
    done(inEast.put(KEY, 1));
    Job mirror = markAndMirror();
    west.members().forEach(SimNode::cutPower);
    west.members().forEach(SimNode::start);

    assertThat(done(inWest.get(KEY))).isEqualTo(1);
    assertRefusesWrites(inWest);

    done(inEast.put(KEY, 2));
    long acknowledgedMillis = regions.world.wallMillis();
    regions.awaitCaughtUp(west);
    assertThat(((Checkpoint) promote().await()).asOfMillis()).isGreaterThan(acknowledgedMillis);
    done(inEast.put(KEY, 3));
    assertThat(mirror.refusal()).contains("is a primary");
    assertThat(done(inWest.get(KEY))).isEqualTo(2);
    done(inWest.putHash(KEY, 4));
  }

  @Scenario
  void aKeyWhoseLifeIsExtendedStaysInTheStandby() {
    Job mirror = markAndMirror();
    done(inEast.put(KEY, 1, 0, new Expiry.After(1500)));
    regions.awaitCaughtUp(west);
    mirror.loop.pause();
    done(inEast.put(KEY, 1));
    assertThat(done(inWest.get(KEY))).isEqualTo(1);
    pass(2000);

    assertThat(done(inWest.get(KEY))).as("never expired at the source").isEqualTo(1);
  }

  @Scenario
  void aLifeThatWasExtendedReachesTheStandbyEvenAfterTheOldOneHasEndedThere() {
    Job mirror = markAndMirror();
    extendALifeBehind(mirror);

    mirror.loop.resume();
    regions.awaitCaughtUp(west);
    promote().await();

    assertThat(done(inWest.get(KEY))).isEqualTo(1);
  }

  @Scenario
  void aPromotionCountsAnExtensionThatItLacksAsAnUnmirroredWrite() {
    long extendedMillis = extendALifeBehind(markAndMirror());

    assertThat(((Checkpoint) promote().await()).asOfMillis()).isLessThan(extendedMillis);
    regions.start(east, Roles::close).await();
    List<FeedEvent> saved = new ArrayList<>();
    rejoin(saved).await();

    assertThat(saved).last().isInstanceOf(FeedEvent.Put.class);
  }

  /** Returns when the extension was acknowledged. */
  private long extendALifeBehind(Job mirror) {
    done(inEast.put(KEY, 1, 0, new Expiry.After(1500)));
    regions.awaitCaughtUp(west);
    mirror.loop.pause();
    giveHalfAnHour();
    long extendedMillis = regions.world.wallMillis();
    assertThat(done(inWest.get(KEY))).isEqualTo(1);
    pass(3000);
    return extendedMillis;
  }

  private void giveHalfAnHour() {
    done(inEast.change(KEY, new Command.Expire(Life.after(1_800_000), 0, false)));
  }

  @Scenario
  void anApplicationCannotStoreACollectionPlainly() {
    done(inEast.putHash(KEY, 1));
    Found hash = done(inEast.watch(KEY)).found();

    assertThatThrownBy(() -> done(inEast.copy("other", hash))).hasMessageContaining("may not");
    assertThat(done(inEast.get("other"))).isEqualTo(Regions.ABSENT);
  }

  @Scenario
  void aHashWhoseExpiryLiesBetweenTheStandbysClocksIsReplaced() {
    markAndMirror();
    done(inEast.putHash(KEY, 1));
    giveHalfAnHour();
    regions.awaitCaughtUp(west);
    west.withId(1).crash();
    west.withId(2).setClockErrorMillis(3_600_000);
    pass(3000);

    done(inEast.putHash(KEY, 2));
    regions.awaitCaughtUp(west);

    assertThat(done(inWest.get(KEY))).isEqualTo(2);
  }

  @Scenario
  void aStandbyAnswersReadsUnderAWatch() {
    done(inEast.put(KEY, 1));
    markAndMirror();
    Command[] reading = {
      new Command.IfUnchanged(done(inWest.watch(KEY)).watch(), 1), new Command.Look(true)
    };

    assertThat(done(inWest.change(KEY, reading)).getLast().before().value())
        .asString(UTF_8)
        .isEqualTo("<1>");

    done(inEast.put(KEY, 2));
    regions.awaitCaughtUp(west);
    assertThat(done(inWest.change(KEY, reading)).getFirst().status())
        .isEqualTo(Answer.Status.ABORTED);
  }

  @Scenario
  void swappedOptionsDoNoHarm() {
    done(inEast.put(KEY, 1));

    assertThat(regions.start(west, east, Roles::mark).refusal()).contains("holds keys");
    assertThat(regions.start(west, west, Roles::mark).refusal()).contains("its own standby");
    assertThat(regions.mirror(west, east).refusal()).contains("is a primary");
    assertThat(regions.start(west, east, Roles::resync).refusal()).contains("is a primary");
    assertThat(rejoin(new ArrayList<>()).refusal()).contains("only a closed cluster");
    markAndMirror();
    assertThat(swap(west, east).refusal()).contains("already");

    assertThat(done(inEast.get(KEY))).isEqualTo(1);
    done(inEast.put(KEY, 2));
    assertRefusesWrites(inWest);
  }

  @Scenario
  void aClusterWithAWriteOnItsWayIsNotEmpty() {
    Gate stores = stop(west, Request.Write.class);
    var put = inWest.put(KEY, 1);
    stores.awaitCatch();

    assertThat(regions.start(east, west, Roles::mark).refusal()).contains("holds keys");
    stores.deliver();
    done(put);
    done(inWest.put(KEY, 2));
  }

  @Scenario
  void aReplicaThatMissedTheClosingCannotSayThatAClusterIsEmpty() {
    SimNode reserver = west.withId(1);
    SimNode unaware = west.withId(3);
    pass(100); // A put would release its first reservation if its client were still connecting.
    Gate reservations = new Gate(west, Gate.RESERVATIONS).to(west.withId(2), unaware);
    var put = inWest.put(KEY, 1);
    pass(500);
    Gate raising = stop(west, FeedMessage.RaiseGates.class).to(unaware);
    Gate news = new Gate(west, Gate.exchange(_ -> true)).to(unaware);
    Gate scans = new Gate(west, mirrored(Request.Scan.class)).to(reserver);

    Job mark = regions.start(east, west, Roles::mark);
    pass(500);
    Stream.of(raising, news, scans).forEach(Gate::lift);
    new Gate(west, mirrored(Request.Scan.class)).to(unaware);

    assertThat(mark.refusal()).contains("holds keys");
    reservations.deliver();
    done(put);
  }

  @Scenario
  void onlyAnAdminChangesARole() {
    west.network().setRights("job3", Rights.WRITE);

    assertThat(regions.start(west, Roles::close).refusal()).contains("admin");
    done(inWest.put(KEY, 1));
  }

  @Scenario
  void aReplacedMirrorCannotBringBackAPurgedKey() {
    Job first = markAndMirror();
    stop(west, FeedMessage.RaiseGates.class).from(first);
    Gate writes = stop(west, Mirrored.class).from(first);
    done(inEast.put(KEY, 1));
    pass(100);
    stop(east, FeedMessage.class).from(first);
    regions.mirror(east, west);
    done(inEast.delete(KEY));
    regions.awaitCaughtUp(west);
    awaitPurge(west);

    writes.deliver();
    pass(1000);

    assertThat(first.result).isNotDone();
    assertThat(done(inWest.get(KEY))).isEqualTo(Regions.ABSENT);
  }

  @Scenario
  void aReplicaThatMissedThePromotionProposesNothingForAMirror() {
    foundInRounds();
    mirrorThroughAReplicaThatMissedThePromotion();
  }

  @Scenario
  void aReplicaThatMissedThePromotionOffersNothingForAMirror() {
    mirrorThroughAReplicaThatMissedThePromotion();
  }

  private void mirrorThroughAReplicaThatMissedThePromotion() {
    done(inEast.putHash(KEY, 1));
    Job mirror = markAndMirror();
    var holder = new TermHolder(west, survey(west).gate().term());
    byte[] hash = done(inEast.watch(KEY)).found().value();
    SimNode last = west.members().getLast();
    stop(west, FeedMessage.RaiseGates.class).from(mirror);
    Gate toLast = new Gate(west, mirrored(Request.Change.class)).to(last);
    new Gate(west, mirrored(Request.Change.class)).to(west.members().subList(0, 2).toArray());
    holder.send(KEY.getBytes(UTF_8), new Command.Restore(ValueType.HASH, hash, Life.ENDLESS));
    pass(1500);
    stop(west, FeedMessage.RaiseGates.class).to(last);
    Gate news = new Gate(west, Gate.exchange(call -> !isOfARound(call.body())));
    promote().await();
    done(inWest.put(KEY, 3));

    toLast.awaitCatch().deliver();
    pass(100);
    news.lift();
    pass(500);

    assertThat(done(inWest.get(KEY))).isEqualTo(3);
  }

  @Scenario
  void aPromotedStandbyStoresNothingThatAMirrorHadReserved() {
    markAndMirror();
    Gate stores = stopStoresOfTheKey();
    done(inEast.put(KEY, 1));
    stores.awaitCatch();
    promote().await();

    stores.deliver();
    pass(500);

    assertThat(done(inWest.get(KEY))).isEqualTo(Regions.ABSENT);
  }

  @Scenario
  void aLateClaimCannotUndoAPromotion() {
    markAndMirror().kill();
    List<Job> late = Stream.generate(() -> regions.mirror(east, west)).limit(4).toList();
    Gate claims =
        new Gate(
                west,
                message ->
                    message instanceof FeedMessage.RaiseGates raise && raise.gate().term() > 0)
            .from(late.toArray());
    pass(100);
    promote().await();

    claims.awaitCatch().deliver();

    late.forEach(mirror -> assertThat(mirror.refusal()).contains("is a primary"));
    done(inWest.put(KEY, 1));
  }

  @Scenario
  void aCheckpointPassesNoWriteThatTheStandbyLacks() {
    Job first = markAndMirror();
    Gate writes = stopStoresOfTheKey();
    done(inEast.putHash(KEY, 1));
    pass(500);
    first.kill();
    writes.awaitCatch().lift();

    mirror();

    assertThat(done(inWest.get(KEY))).isEqualTo(1);
  }

  @Scenario
  void aHashIsCopiedThoughADeadMirrorsWriteOfItWaitsForADeadNode() {
    strandADeleteBeforeAHash();

    assertThat(done(inWest.get(KEY))).isEqualTo(2);
    regions.awaitCaughtUp(west);
    west.withId(2).start();
    pass(2000);
    assertThat(done(inWest.get(KEY))).isEqualTo(2);
  }

  @Scenario
  void aKeyThatCannotBeCopiedHoldsUpOnlyTheCheckpoint() {
    done(inEast.putHash(KEY, 1));
    markAndMirror();
    Gate stores = stopStoresOfTheKey();
    done(inEast.putHash(KEY, 2));
    long writtenMillis = regions.world.wallMillis();
    pass(4000);

    done(inEast.put("other", 3));
    pass(500);

    assertThat(done(inWest.get("other"))).isEqualTo(3);
    assertThat(((Checkpoint) regions.start(west, Site::checkpoint).await()).asOfMillis())
        .isLessThanOrEqualTo(writtenMillis);
    stores.lift();
    regions.awaitCaughtUp(west);
    assertThat(done(inWest.get(KEY))).isEqualTo(2);
  }

  private void strandADeleteBeforeAHash() {
    done(inEast.putHash(KEY, 1));
    Job first = markAndMirror();
    Gate stores = stopStoresOfTheKey();
    done(inEast.delete(KEY));
    stores.awaitCatch();
    first.kill();
    west.withId(2).crash();
    stores.lift();
    done(inEast.putHash(KEY, 2));
    regions.mirror(east, west);
    pass(4000);
  }

  @Scenario
  void aMissedDeleteIsSweptEvenIfThatIsInterrupted() {
    interruptASweep().lift();

    mirror();

    assertThat(done(inWest.get(KEY))).isEqualTo(Regions.ABSENT);
    assertThat(done(inWest.get("other"))).isEqualTo(1);
  }

  @Scenario
  void aSweepSparesAKeyThatWasWrittenAfterItsScan() {
    missADelete();
    Gate pages = stop(east, Reply.Keys.class);
    regions.mirror(east, west);
    pages.awaitCatch();
    pass(5);
    done(inEast.put(KEY, 2));
    pass(80);

    pages.deliver();
    regions.awaitCaughtUp(west);

    assertThat(done(inWest.get(KEY))).isEqualTo(2);
  }

  @Scenario
  void aSweepSparesAKeyThatTheSourceLostBeforeItsScan() {
    missADelete();
    SimNode survivor = east.withId(3); // The feed's pages come from it.
    Gate scans = stop(east, Request.Scan.class);
    Job first = regions.mirror(east, west);
    scans.awaitCatch();
    Gate repair = new Gate(east, Gate.body(Body.ListChanges.class));
    stop(east, Request.Write.class).to(survivor);
    done(inEast.put("last copy", 1));
    pass(500);
    first.kill();
    regions.interval = Duration.ofSeconds(1); // Its calls then outlast the loss.
    Job second = regions.mirror(east, west);
    Gate pages = stop(east, FeedMessage.Answers.class).from(survivor).to(second).awaitCatch();

    repair.lift();
    lose(east, List.of(east.withId(1), east.withId(2)));
    scans.deliver();
    pass(5000);
    pages.deliver();

    assertThat(second.refusal()).contains("a loss was accepted at the source");
    assertThat(done(inEast.get("last copy"))).isEqualTo(Regions.ABSENT);
    assertThat(done(inWest.get("last copy"))).isEqualTo(1);
  }

  @Scenario
  void aSwitchDoesNotCountAPassThatBeganBeforeTheSourceWasQuiet() {
    markAndMirror();
    Job swap = swap(east, west);
    Gate closing = stopRaising(Role.CLOSED).awaitCatch();
    Gate page = stop(east, FeedMessage.Answers.class).from(east.withId(3)).awaitCatch();
    Gate laterPasses = stop(east, FeedMessage.Ask.class);
    done(inEast.put(KEY, 1));
    closing.deliver();
    pass(100);

    page.deliver();
    pass(150);
    laterPasses.deliver();
    swap.await();

    assertThat(done(inWest.get(KEY))).isEqualTo(1);
  }

  @Scenario
  void aWriteWhoseReservationsWereForgottenIsNotAcknowledgedAfterTheDrain() {
    east.ruleOutSnapshots(); // Or a leap of the eras would end the write too (S17).
    assertAForgottenWriteEndsUncertain();
  }

  @Scenario
  void aWriteFromBeforeALeapIsNotAcknowledgedAfterTheDrain() {
    assertAForgottenWriteEndsUncertain();
  }

  private void assertAForgottenWriteEndsUncertain() {
    markAndMirror();
    Gate stores = stop(east, Request.Write.class);
    var late = inEast.put(KEY, 1);
    stores.awaitCatch();
    Gate reservations = stop(east, Request.Reserve.class);
    east.members().forEach(SimNode::crash);
    east.members().forEach(SimNode::start);
    regions.awaitCaughtUp(west);
    Job swap = swap(east, west);
    Gate demotion = stopRaising(Role.STANDBY).awaitCatch();
    assertThat(late).isNotDone();

    reservations.deliver();
    stores.deliver();

    assertThatThrownBy(() -> done(late)).hasMessageContaining("UNCERTAIN");
    demotion.deliver();
    swap.await();
  }

  @Scenario
  void aSwitchWaitsForAWriteThatIsStoredOnOneReplica() {
    markAndMirror();
    // The feed reads the other two.
    SimNode[] others = {east.withId(1), east.withId(3)};
    Gate repair = new Gate(east, Gate.body(Body.ListChanges.class));
    new Gate(east, Gate.RESERVATIONS).to(others[0]);
    Gate stores = stop(east, Request.Write.class).to((Object[]) others);
    var put = inEast.put(KEY, 1);
    stores.awaitCatch();

    Job swap = swap(east, west);
    Gate demotion = stopRaising(Role.STANDBY);
    pass(600);
    stores.deliver();
    done(put);
    repair.lift();
    demotion.deliver();
    swap.await();

    assertThat(done(inWest.get(KEY))).isEqualTo(1);
  }

  @Scenario
  void aConditionalWriteThatHasOnlyItsPromisesIsNotAcknowledgedAfterASwitch() {
    foundInRounds();
    confirmAWriteAfterASwitch();
  }

  @Scenario
  void aDraftThatIsConfirmedAfterASwitchIsNotOffered() {
    confirmAWriteAfterASwitch();
  }

  @Scenario
  void anOfferThatArrivesAfterTheClosingIsNotSeconded() {
    pass(200);
    Gate offers = new Gate(east, Gate.chain(ChainMessage.Offer.class));
    var _ = inEast.putHash(KEY, 2);
    offers.awaitCatch();
    regions.start(east, Roles::close).await();

    offers.deliver();
    pass(100);

    assertThat(done(inEast.get(KEY))).isEqualTo(Regions.ABSENT);
  }

  @Scenario
  void aSwitchCarriesOverAnEntryThatWasSecondedBeforeTheClosing() {
    done(inEast.putHash(KEY, 1));
    markAndMirror();
    Gate seconded = new Gate(east, Gate.chain(ChainMessage.Seconded.class));
    var _ = inEast.putHash(KEY, 2);
    seconded.awaitCatch();
    Job swap = swap(east, west);
    pass(300);

    seconded.deliver();
    swap.await();

    assertThat(done(inWest.get(KEY))).isEqualTo(2);
  }

  private void confirmAWriteAfterASwitch() {
    done(inEast.putHash(KEY, 1));
    markAndMirror();
    Gate confirmations = stop(east, Request.Confirm.class);
    var late = inEast.putHash(KEY, 2);
    confirmations.awaitCatch();

    swap(east, west).await();
    List<Version> accepted = east.members().stream().map(this::lastProposal).toList();
    confirmations.deliver();

    assertThatThrownBy(() -> done(late)).hasMessageContaining("read-only");
    assertThat(east.members()).map(this::lastProposal).isEqualTo(accepted);
    pass(500);
    assertThat(done(inEast.get(KEY))).as("on the old cluster").isEqualTo(1);
  }

  @Scenario
  void norIsItProposedAfterAClosing() {
    foundInRounds();
    done(inEast.putHash(KEY, 1));
    pass(200);
    Gate confirmations = stop(east, Request.Confirm.class);
    var _ = inEast.putHash(KEY, 2);
    confirmations.awaitCatch();
    regions.start(east, Roles::close).await();
    Gate proposals = new Gate(east, Gate.body(Body.Accept.class));

    confirmations.deliver();
    pass(10);

    assertThat(proposals.catches()).isZero();
  }

  @Scenario
  void aProposalThatArrivesAfterTheClosingGetsNoVote() {
    foundInRounds();
    pass(200);
    Gate proposals = new Gate(east, Gate.body(Body.Accept.class));
    var _ = inEast.putHash(KEY, 2);
    proposals.awaitCatch();
    SimNode proposer = east.members().stream().filter(this::hasProposal).findAny().orElseThrow();
    proposer.pause();
    regions.start(east, Roles::close).await();

    proposals.deliver();
    pass(10);

    assertThat(east.members()).filteredOn(this::hasProposal).containsOnly(proposer);
  }

  /** A voter of release 0.4.0 may have accepted it after the closing. */
  @Scenario
  void aProposalWhoseVotesArriveAfterTheClosingIsNotAcknowledged() {
    foundInRounds();
    done(inEast.putHash(KEY, 1));
    pass(200);
    Gate votes = new Gate(east, Gate.body(Body.Voted.class));
    var late = inEast.putHash(KEY, 2);
    votes.awaitCatch();
    regions.start(east, Roles::close).await();

    votes.deliver();

    assertThatThrownBy(() -> done(late)).hasMessageContaining("UNCERTAIN");
  }

  @Scenario
  void aSwitchWaitsForAWriteThatTheMirrorHasOnlyRead() {
    markAndMirror();
    Job swap = swap(east, west);
    Gate closing = stopRaising(Role.CLOSED).awaitCatch();
    Gate copying = stopStoresOfTheKey();
    done(inEast.putHash(KEY, 1));
    closing.deliver();
    pass(600);

    copying.awaitCatch().lift();
    swap.await();

    assertThat(done(inWest.get(KEY))).isEqualTo(1);
  }

  @Scenario
  void aSwitchCanBeReversed() {
    done(inEast.put(KEY, 1));
    markAndMirror();
    swap(east, west).await();
    assertRefusesWrites(inEast);
    done(inWest.delete(KEY));
    done(inWest.put("other", 2));

    regions.mirror(west, east);
    swap(west, east).await();

    assertRefusesWrites(inWest);
    assertThat(done(inEast.get(KEY))).isEqualTo(Regions.ABSENT);
    assertThat(done(inEast.get("other"))).isEqualTo(2);
  }

  @Scenario
  void aSwitchWhoseMirrorDiesOpensTheSourceAgain() {
    Job mirror = markAndMirror();
    Job swap = swap(east, west);
    Gate closing = stopRaising(Role.CLOSED).awaitCatch();
    mirror.kill();
    closing.deliver();
    pass(50);
    assertRefusesWrites(inEast);

    assertThat(swap.refusal()).contains("did not catch up");

    done(inEast.put(KEY, 1));
    assertRefusesWrites(inWest);
  }

  @Scenario
  void theOldPrimaryRejoinsOnceItsUnmirroredWritesAreSaved() {
    done(inEast.put("mirrored", 1));
    pass(300);
    markAndMirror().kill();
    done(inEast.put("unmirrored", 2));
    promote().await();
    done(inWest.put("later", 3));
    regions.start(east, Roles::close).await();
    assertRefusesWrites(inEast);

    List<FeedEvent> saved = new ArrayList<>();
    rejoin(saved).await();
    regions.mirror(west, east);
    regions.awaitCaughtUp(east);

    assertThat(saved)
        .map(event -> new String(((FeedEvent.Put) event).key(), UTF_8))
        .containsOnly("unmirrored");
    assertThat(Stream.of("mirrored", "unmirrored", "later").map(key -> done(inEast.get(key))))
        .containsExactly(1, Regions.ABSENT, 3);
  }

  @Scenario
  void aRejoinSavesAllOfAPartitionThatWasNotSwept() {
    interruptASweep();
    promote().await();
    regions.start(east, Roles::close).await();

    List<FeedEvent> saved = new ArrayList<>();
    rejoin(saved).await();

    assertThat(done(inWest.get(KEY))).isEqualTo(1);
    assertThat(saved).first().isInstanceOf(FeedEvent.Relist.class);
  }

  @Scenario
  void anInterruptedClosingShowsAndARejoinFinishesIt() {
    foundWithPartitions(regions.world, 2, 1);
    var closing = new FeedMessage.RaiseGates(1, WriteGate.FIRST.closed(), List.of(0));
    Network network = east.network().attach(regions.world.newLoop(), "closer");
    for (Member member : east.map().present()) {
      Link link = network.connect(member.endpointOf(0), (_, _) -> {});
      regions.world.await(link::isUp);
      link.send(closing);
    }
    pass(100);
    assertThat(survey(east).isMixed()).isTrue();

    rejoin(new ArrayList<>()).await();

    assertThat(survey(east).isMixed()).isFalse();
    assertThat(survey(east).gate().role()).isEqualTo(Role.STANDBY);
  }

  @Scenario
  void aCommandThatMayNotWriteSaysSo() {
    regions.start(east, Roles::close).await();
    west.network().setRights("job4", Rights.READ);

    assertThat(rejoin(new ArrayList<>()).refusal()).contains("may not");
  }

  @Scenario
  void afterASwitchTheOldMirrorHoldsBackNoPurge() {
    done(inEast.put(KEY, 1));
    Job old = markAndMirror();
    swap(east, west).await();
    old.refusal();

    regions.mirror(west, east);
    done(inWest.delete(KEY));

    awaitPurge(east);
  }

  @Scenario
  void aMirrorStopsAtALossInTheSourceEvenBeforeItsFirstCheckpoint() {
    done(inEast.putHash(KEY, 1));
    regions.start(east, west, Roles::mark).await();
    Gate checkpoints =
        new Gate(west, mirrored(Request.Write.class).and(each -> !storesTheKey(each)));
    Job first = regions.mirror(east, west);
    pass(500);

    lose(east, east.members());

    assertThat(first.refusal()).contains("a loss was accepted at the source");
    checkpoints.lift();
    assertThat(regions.mirror(east, west).refusal()).contains("a loss was accepted at the source");
    assertThat(done(inWest.get(KEY))).isEqualTo(1);

    regions.start(east, Roles::open).await();
    regions.start(east, west, Roles::resync).await();
    mirror();
    assertThat(done(inWest.get(KEY))).isEqualTo(Regions.ABSENT);
  }

  @Scenario
  void aLossInTheStandbyVoidsItsCheckpoint() {
    done(inEast.put(KEY, 1));
    Job first = markAndMirror();

    lose(west, west.members().subList(0, 2));

    assertThat(first.refusal()).contains("a loss was accepted at the standby");
    assertThat(promote().refusal()).contains("--force");
    mirror();
    promote().await();
    assertThat(done(inWest.get(KEY))).isEqualTo(1);
  }

  @Scenario
  void aPartitionOfTheStandbyThatCannotBeWrittenHoldsUpNoOther() {
    assertOthersPassStuckWrites(500, 1000);
  }

  /** These take every place, until they count as stuck. */
  @Scenario
  void norDoMoreOfItsWritesThanCanBeUnderWay() {
    assertOthersPassStuckWrites(1000, 2000);
  }

  private void assertOthersPassStuckWrites(int keys, int afterMillis) {
    foundWithPartitions(regions.world, 2, 2);
    Job first = markAndMirror();
    int stuck = 1 - west.map().partitionOf(Checkpoint.keyIn(west.map().clusterId()));
    Gate writes =
        new Gate(
            west,
            message ->
                message instanceof Mirrored(_, Request.Read read)
                    && west.map().partitionOf(read.key()) == stuck);
    List<String> late = keysIn(stuck).limit(keys).toList();
    first.loop.pause();
    late.forEach(key -> done(inEast.put(key, 1)));
    first.loop.resume();
    pass(afterMillis);
    writes.awaitCatch();

    String other = keysIn(1 - stuck).findFirst().orElseThrow();
    done(inEast.put(other, 2));
    pass(500);

    assertThat(done(inWest.get(other))).isEqualTo(2);
    if (regions.world.newRandom().nextBoolean()) {
      first.kill();
      regions.mirror(east, west);
    }
    writes.lift();
    regions.awaitCaughtUp(west);
    assertThat(late).allMatch(key -> done(inWest.get(key)) == 1);
  }

  @Scenario
  void aLargeValueThatCannotBeReadHoldsUpNoOtherPartitions() {
    foundWithPartitions(regions.world, 2, 1);
    markAndMirror();
    new Gate(
        east,
        message ->
            message instanceof Request.Read read
                && read.background()
                && east.map().partitionOf(read.key()) == 0);
    done(inEast.put(keysIn(0).findFirst().orElseThrow(), 1, 300 << 10, Expiry.NEVER));
    pass(8000);

    for (String key : keysIn(1).limit(3).toList()) {
      done(inEast.put(key, 2, 300 << 10, Expiry.NEVER));
      pass(500);
      assertThat(done(inWest.get(key))).isEqualTo(2);
    }
  }

  private Gate stopStoresOfTheKey() {
    return new Gate(west, StandbyScenariosTest::storesTheKey);
  }

  private static boolean storesTheKey(Message message) {
    return message instanceof Mirrored(_, Request.Write write)
        && new String(write.item().key(), UTF_8).equals(KEY);
  }

  private boolean hasProposal(SimNode node) {
    return !lastProposal(node).equals(Version.ABSENT);
  }

  private Version lastProposal(SimNode node) {
    return node.storeOf(0).newestAccepted(Records.of(0), KEY.getBytes(UTF_8));
  }

  private Stream<String> keysIn(int partition) {
    return Stream.iterate(0, i -> i + 1)
        .map(i -> KEY + i)
        .filter(key -> east.map().partitionOf(key.getBytes(UTF_8)) == partition);
  }

  @Scenario
  void verificationNamesEachKindOfDifference() {
    Stream.of("same", "value", "type", "expiry", "extra").forEach(key -> done(inEast.put(key, 1)));
    markAndMirror().kill();
    done(inEast.put("value", 2));
    done(inEast.putHash("type", 1));
    done(inEast.put("expiry", 1, 0, new Expiry.After(3_600_000)));
    done(inEast.delete("extra"));
    done(inEast.put("missing", 1));

    Verification.Report report = verify();

    assertThat(report.mirrored()).isFalse();
    assertThat(report.examples())
        .map(key -> new String(key, UTF_8))
        .containsExactlyInAnyOrder("value", "type", "expiry", "extra", "missing");
    mirror();
    assertThat(verify()).isEqualTo(new Verification.Report(5, 0, 0, List.of(), true));
  }

  private Verification.Report verify() {
    return (Verification.Report)
        regions.start(east, west, (from, to) -> new Verification(from, to).run()).await();
  }

  /** Returns the gate that still stops the scans. */
  private Gate interruptASweep() {
    missADelete();
    Gate scans = stop(east, Request.Scan.class);
    Job interrupted = regions.mirror(east, west);
    scans.awaitCatch();
    pass(500);
    interrupted.kill();
    return scans;
  }

  private void missADelete() {
    regions.keep = Duration.ofMillis(1);
    done(inEast.put(KEY, 1));
    done(inEast.put("other", 1));
    markAndMirror().kill();
    done(inEast.delete(KEY));
    awaitPurge(east);
    regions.keep = Duration.ofHours(1);
  }

  private static boolean isOfARound(Body body) {
    return body instanceof Body.Step
        || body instanceof Body.Promise
        || body instanceof Body.Voted
        || body instanceof Body.Outbid;
  }
}
