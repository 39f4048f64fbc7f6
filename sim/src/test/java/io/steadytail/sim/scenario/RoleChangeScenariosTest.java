package io.steadytail.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.protocol.feed.FeedMessage;
import io.steadytail.protocol.feed.WriteGate;
import io.steadytail.protocol.feed.WriteGate.Role;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Rights;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.peer.Body;
import io.steadytail.sim.cluster.Blueprint;
import io.steadytail.sim.cluster.Regions;
import io.steadytail.sim.cluster.Regions.Job;
import io.steadytail.sim.cluster.SimCluster;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.standby.Mirror;
import io.steadytail.standby.Roles;
import io.steadytail.testkit.KnownBug;
import io.steadytail.testkit.SimDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Commands that change roles, while they stall, overlap or meet a restart. */
class RoleChangeScenariosTest extends StandbyScene {
  @Scenario
  void aReplicaThatBeginsToVoteWhileItAnswersHasNotSavedTheGate() {
    SimNode late = east.withId(2);
    stop(east, FeedMessage.RaiseGates.class).to(east.withId(3));
    regions.interval = Duration.ofSeconds(1); // Its calls then outlast all this.
    Job close = regions.start(east, Roles::close);
    Gate toFirst = stopRaising(Role.CLOSED).to(east.withId(1));
    Gate toLate = stopRaising(Role.CLOSED).to(late).awaitCatch();
    late.disks().getLast().hang(true); // Its answer will wait for this write.
    done(inEast.put("other", 1));
    new Gate(east, Gate.exchange(_ -> true));
    toFirst.deliver();
    pass(20);
    east.members().forEach(SimNode::pause); // That suspends their leases for a moment.
    pass(200);
    toLate.deliver();
    east.members().forEach(SimNode::resume);
    pass(200);
    late.disks().getLast().hang(false);
    close.await();

    stop(east, Request.class).to(east.withId(1));

    assertThatThrownBy(() -> done(inEast.put(KEY, 1))).hasMessageContaining("REFUSED");
  }

  @Scenario
  void aSwitchThatGivesUpLeavesTheMirrorRunning() {
    Job mirror = markAndMirror();
    Job swap = swap(east, west);
    Gate closing = stopRaising(Role.CLOSED).awaitCatch();
    Gate raising =
        new Gate(
                west,
                message ->
                    message instanceof FeedMessage.RaiseGates raise && raise.gate().term() > 0)
            .from(swap);
    closing.deliver();
    raising.awaitCatch();

    assertThat(swap.refusal()).contains("did not catch up");
    raising.deliver();

    done(inEast.put(KEY, 1));
    pass(1000);
    assertThat(mirror.result).isNotDone();
    assertThat(done(inWest.get(KEY))).isEqualTo(1);
  }

  @Scenario
  void aSwitchThatAnotherHasOvertakenDoesNotOpenTheOldPrimary() {
    Job overtaken = overtakeASwitch();

    String refusal = overtaken.refusal();

    assertRefusesWrites(inEast);
    assertThat(refusal).contains("another command came between");
    done(inWest.put(KEY, 1));
    rejoin(new ArrayList<>()).await();
  }

  @Scenario
  void anOvertakenSwitchNeedsNoWordFromTheNewPrimary() {
    Job overtaken = overtakeASwitch();
    stop(west, Message.class).from(overtaken);

    overtaken.refusal();

    assertRefusesWrites(inEast);
  }

  @Scenario
  void aSwitchThatLosesTheStandbyLeavesItsSourceForTheOperatorToOpen() {
    markAndMirror();
    Job swap = swap(east, west);
    Gate closing = stopRaising(Role.CLOSED).awaitCatch();
    west.members().forEach(SimNode::crash);
    closing.deliver();

    assertThat(swap.refusal()).contains("may have been promoted", "standby open");
    assertRefusesWrites(inEast);
    regions.start(east, Roles::open).await();
    done(inEast.put(KEY, 1));
  }

  @Scenario
  void aSwitchThatCannotSeeAPromotionOpensNoSecondPrimary() {
    Job mirror = markAndMirror();
    Job swap = swap(east, west);
    closeAndLoseTheStandby(swap);
    mirror.kill();
    promote().await();
    done(inWest.put(KEY, 1));

    swap.refusal();

    assertRefusesWrites(inEast);
  }

  @Scenario
  void norDoesOneThatStallsAfterItsLastLook() {
    Job mirror = markAndMirror();
    Job swap = swap(east, west);
    closeAndHideTheCheckpoint(swap);
    Gate opening = stopOpening(east).from(swap).awaitCatch();
    assertRefusesWrites(inEast);
    pass(1000);

    assertThat(promote().refusal()).contains("a switch has given up", "--force");
    opening.deliver();
    swap.refusal();

    assertRefusesWrites(inWest);
    done(inEast.put(KEY, 1));
    regions.awaitCaughtUp(west);
    assertThat(mirror.result).isNotDone();
  }

  @Scenario
  void aPromotionThatStallsBeforeItsClaimSeesASwitchGiveUp() {
    markAndMirror();
    Job swap = swap(east, west);
    closeAndHideTheCheckpoint(swap);
    Job promotion = promote();
    Gate claim = stopRaising(west, Role.STANDBY).from(promotion).awaitCatch();
    Gate opening = stopOpening(east).from(swap).awaitCatch();

    claim.deliver();

    assertThat(promotion.refusal()).contains("a switch has given up");
    opening.deliver();
    swap.refusal();
    assertRefusesWrites(inWest);
  }

  @Scenario
  void aSwitchThatGivesUpSeesAPromotionThatHasOnlyClaimedThoughAMirrorHasSince() {
    markAndMirror();
    Job swap = swap(east, west);
    closeAndHideTheCheckpoint(swap);
    Job promotion = promote();
    Gate opening = stopOpening(west).awaitCatch();
    regions.mirror(east, west);

    assertThat(swap.refusal()).contains("a promotion has begun");
    opening.deliver();
    promotion.await();

    assertRefusesWrites(inEast);
  }

  @Scenario
  void aSwitchLooksAgainOnceTheStandbyHasNotedItsOpening() {
    markAndMirror();
    Job swap = swap(east, west);
    closeAndHideTheCheckpoint(swap);
    Gate noting = new Gate(west, mirrored(Request.class)).from(swap).awaitCatch();
    Gate looking = stop(west, FeedMessage.RaiseGates.class).from(swap);
    noting.deliver();
    looking.awaitCatch();
    promoteByForce();

    looking.deliver();

    assertThat(swap.refusal()).contains("was promoted");
    assertRefusesWrites(inEast);
  }

  @Scenario
  void aSwitchThatHasOpenedItsSourceLeavesTheStandbyFreeToBePromoted() {
    Job mirror = markAndMirror();
    Job swap = swap(east, west);
    closeAndHideTheCheckpoint(swap);
    mirror.kill();
    assertThat(swap.refusal()).contains("did not catch up");

    promote().await();
  }

  @Scenario
  void soDoesAKilledOneOnceTheMirrorHasSeenItsOpeningOutranked() {
    markAndMirror();
    Job swap = swap(east, west);
    closeAndHideTheCheckpoint(swap);
    Gate opening = stopOpening(east).from(swap).awaitCatch();
    swap.kill();
    regions.start(east, Roles::close).await();
    pass(1000);

    promote().await();

    opening.deliver();
    assertRefusesWrites(inEast);
  }

  @Scenario
  void aSwitchGivesUpThoughAnotherMirrorTakesOverJustThen() {
    markAndMirror();
    Job swap = swap(east, west);
    closeAndHideTheCheckpoint(swap);
    Gate noting = new Gate(west, mirrored(Request.class)).from(swap).awaitCatch();
    regions.mirror(east, west);
    pass(100);

    noting.deliver();

    assertThat(swap.refusal()).contains("did not catch up");
    done(inEast.put(KEY, 1));
  }

  @Scenario
  void aMirrorThatStartsDuringASwitchHasDeletesKept() {
    done(inEast.put(KEY, 1));
    markAndMirror();
    Job swap = swap(east, west);
    Gate demotion = stopRaising(Role.STANDBY).awaitCatch();
    Gate opening = stop(west, FeedMessage.RaiseGates.class).from(swap);
    demotion.deliver();
    opening.awaitCatch();
    Job back = regions.mirror(west, east);
    pass(500);
    opening.deliver();
    swap.await();
    regions.awaitCaughtUp(east);
    pass(500);
    back.kill();

    done(inWest.delete(KEY));
    pass(20_000);

    assertThat(west.members())
        .allMatch(node -> node.storeOf(0).get(0, KEY.getBytes(UTF_8)) != null, "keep the delete");
  }

  @Scenario
  void aPartitionThatLostEveryCopyKeepsTheClustersRole() {
    SimCluster closed = foundFiveNodes();
    regions.start(closed, Roles::close).await();

    loseTheKeysNodes(closed);

    assertRefusesWrites(regions.app(closed));
  }

  @Scenario
  void aPrimaryThatServesOtherPartitionsThroughALossStaysOpen() {
    SimCluster primary = foundFiveNodes();

    loseTheKeysNodes(primary);

    done(regions.app(primary).put(KEY, 1));
  }

  private SimCluster foundFiveNodes() {
    Blueprint one = Blueprint.onePartition();
    var five =
        new Blueprint(
            5,
            1,
            true,
            one.cluster().withPartitions(8),
            one.replica(),
            one.engine(),
            one.scheduler());
    regions = new Regions(regions.world, five, one);
    return regions.east;
  }

  private void loseTheKeysNodes(SimCluster cluster) {
    var placement = cluster.map().placements().get(cluster.map().partitionOf(KEY.getBytes(UTF_8)));
    lose(cluster, placement.members().stream().map(cluster::withId).toList());
  }

  @Scenario
  void aMirrorGivesAStandbyTheRoleThatItHasLost() {
    done(inEast.put(KEY, 1));
    Job first = markAndMirror();

    lose(west, west.members());

    assertThat(first.refusal()).contains("start the mirror again");
    assertRefusesWrites(inWest);
    mirror();
    assertThat(done(inWest.get(KEY))).isEqualTo(1);
  }

  @Scenario
  void aClusterThatLostEveryCopyIsClosedWhateverItsRoleWas() {
    regions.start(east, west, Roles::mark).await();

    lose(east, east.members());
    lose(west, west.members());

    assertRefusesWrites(inEast);
    assertRefusesWrites(inWest);
    regions.start(east, Roles::open).await();
    done(inEast.put(KEY, 1));
    markAndMirror();
    assertThat(done(inWest.get(KEY))).isEqualTo(1);
  }

  @Scenario
  void aStandbyThatKeepsOneCopyThroughALossStaysAStandby() {
    markAndMirror().kill();
    pass(1000);

    lose(west, west.members().subList(0, 2));

    assertThat(survey(west).gate().role()).isEqualTo(Role.STANDBY);
  }

  @Scenario
  void aMirrorThatSleptThroughALossDoesNotUndoTheOpeningAfterIt() {
    markAndMirror().kill();
    regions.start(east, west, Roles::resync).await();
    Job mirror = mirror();
    mirror.loop.pause();
    lose(west, west.members());
    regions.start(west, Roles::open).await();

    mirror.loop.resume();

    assertThat(mirror.refusal()).contains("is a primary");
    done(inWest.put(KEY, 1));
  }

  @Scenario
  void theOnlyNodeThatIsLeftOpensNoSecondPrimaryThoughItMissedASwitch() {
    markAndMirror();
    pass(3000);
    SimNode unaware = east.withId(3);
    List<SimNode> others = List.of(east.withId(1), east.withId(2));
    unaware.crash();
    swap(east, west).await();
    others.forEach(SimNode::crash); // Before they have noted the gate.
    unaware.start();

    lose(east, others);

    assertRefusesWrites(inEast);
  }

  @Scenario
  void aFirstRoleOutlastsALossThatFollowsAtOnce() {
    regions.start(east, west, Roles::mark).await();

    lose(west, west.members());

    assertRefusesWrites(inWest);
  }

  @Scenario
  void aFirstRoleOutlastsEveryDiskThatKnewOfIt() {
    List<SimNode> aware = List.of(east.withId(1), east.withId(2));
    east.withId(3).crash();
    Runnable forget = copy(aware.stream().map(node -> node.disks().getFirst()));
    regions.start(east, Roles::close).await();
    aware.forEach(SimNode::crash);
    forget.run();
    east.withId(3).start();

    lose(east, aware);

    assertThat(survey(east).gate().role()).isEqualTo(Role.CLOSED);
  }

  @Scenario
  void forcedCopiesFromBeforeASwitchOpenNoSecondPrimary() {
    Job mirror = markAndMirror();
    pass(1000);
    Runnable putBack = copyTheSource();
    swap(east, west).await();
    mirror.kill();

    adoptByForce(putBack);

    assertRefusesWrites(inEast);
    regions.start(east, Roles::open).await();
    done(inEast.put(KEY, 1));
  }

  @Scenario
  void norDoCopiesFromAfterTheMirrorsHoldRanOut() {
    regions.keep = Duration.ofSeconds(1);
    List<SimNode> nodes = east.members();
    Runnable forgetControl = copy(nodes.stream().map(node -> node.disks().getFirst()));
    markAndMirror().kill();
    done(inEast.put(KEY, 1));
    done(inEast.delete(KEY));
    awaitPurge(east); // That removes the hold.
    pass(1000);
    Runnable putBack = copyTheSource();
    promote().await();

    adoptByForce(
        () -> {
          putBack.run();
          forgetControl.run(); // As on nodes that joined later.
        });

    assertRefusesWrites(inEast);
  }

  @Scenario
  void norDoesDataFromBeforeTheFirstMirrorBesideALaterControlFolder() {
    Runnable putBack = copy(east.members().stream().flatMap(node -> node.disks().stream().skip(1)));
    markAndMirror().kill();
    pass(3000);
    promote().await();

    adoptByForce(putBack);

    assertRefusesWrites(inEast);
    regions.start(east, Roles::open).await();
    done(inEast.put(KEY, 1));
  }

  @Scenario
  void forcedCopiesOfAClusterThatNeverHadARoleTakeWritesOnceOpened() {
    adoptByForce(copyTheSource());

    assertRefusesWrites(inEast);
    regions.start(east, Roles::open).await();
    done(inEast.put(KEY, 1));
  }

  @Scenario
  void forcedCopiesThatWereMadeWhileANodeWasSealedOutAreClosedToo() {
    List<SimNode> nodes = east.members();
    nodes.getLast().crash();
    regions.world.await(() -> nodes.get(0).isSealed() && nodes.get(1).isSealed());

    adoptByForce(copyTheSource());

    assertRefusesWrites(inEast);
  }

  @Scenario
  void forcedCopiesFromBeforeTheFirstMirrorOpenNoSecondPrimary() {
    Runnable putBack = copyTheSource();
    Job mirror = markAndMirror();
    swap(east, west).await();
    mirror.kill();

    adoptByForce(putBack);

    assertThat(survey(east).gate().role()).isEqualTo(Role.CLOSED);
  }

  @Scenario
  void aForcedCopyThatCatchesUpLateDoesNotUndoAnOpening() {
    markAndMirror().kill();
    pass(1000);
    SimNode late = east.withId(3);
    SimNode[] others = {east.withId(1), east.withId(2)};
    others[1].setClockErrorMillis(50); // So that the copies give the loss different marks.
    startByForce(copyTheSource());
    Gate toOthers = new Gate(east, Gate.body(Body.Listing.class)).to((Object[]) others);
    // It pulls from each peer twice: versions, and then values. The last answer is held up.
    Gate toLate = new Gate(east, Gate.body(Body.Listing.class)).to(late).awaitCatch();
    for (int pull = 1; pull < 4; pull++) {
      toLate.deliver();
      toLate = new Gate(east, Gate.body(Body.Listing.class)).to(late).awaitCatch();
    }
    toOthers.deliver();
    regions.world.await(() -> Stream.of(others).allMatch(SimNode::isWhole));
    assertThat(survey(east).gate().role()).isEqualTo(Role.CLOSED);
    regions.start(east, Roles::open).await();
    assertThat(late.isWhole()).isFalse();

    toLate.deliver();
    regions.world.await(late::isWhole);
    pass(3000);

    assertThat(survey(east).gate().role()).isEqualTo(Role.PRIMARY);
  }

  private Runnable copyTheSource() {
    return copy(east.members().stream().flatMap(node -> node.disks().stream()));
  }

  /** Returns what puts the copies back. */
  private static Runnable copy(Stream<SimDisk> disks) {
    var copies = disks.map(disk -> Map.entry(disk, disk.snapshot())).toList();
    return () -> copies.forEach(copy -> copy.getKey().rollBack(copy.getValue()));
  }

  private void adoptByForce(Runnable putBack) {
    List<SimNode> nodes = startByForce(putBack);
    regions.world.await(() -> nodes.stream().allMatch(SimNode::isWhole));
  }

  private List<SimNode> startByForce(Runnable putBack) {
    List<SimNode> nodes = east.members();
    nodes.forEach(SimNode::crash);
    putBack.run();
    nodes.forEach(SimNode::vouchForFiles);
    nodes.forEach(SimNode::start);
    return nodes;
  }

  @Scenario
  void theSourceOfASwitchThatWasKilledTakesWritesAgain() throws Exception {
    markAndMirror();
    Job swap = swap(east, west);
    closeAndLoseTheStandby(swap);
    swap.kill();
    pass(3000);

    KnownBug.expectFailure(
        "CLOSED", () -> assertThat(survey(east).gate().role()).isEqualTo(Role.PRIMARY));
  }

  @Scenario
  void theSourceOfAKilledSwitchStaysClosedThoughTheMirrorMissesAPromotion() {
    Job mirror = markAndMirror();
    Job swap = swap(east, west);
    closeAndLoseTheStandby(swap);
    swap.kill();
    stop(west, Message.class).from(mirror);

    promote().await();
    pass(4000);

    assertRefusesWrites(inEast);
  }

  @Scenario
  void aSwitchLeavesItsSourceClosedIfTheStandbyWasPromotedMeanwhile() {
    Job mirror = markAndMirror();
    Job swap = swap(east, west);
    Gate toStandby = closeAndLoseTheStandby(swap);
    mirror.kill();
    east.members().forEach(SimNode::cutPower);
    pass(3000);
    toStandby.lift();
    pass(1000);
    promote().await();

    east.members().forEach(SimNode::start);
    String refusal = swap.refusal();

    assertRefusesWrites(inEast);
    assertThat(refusal).contains("promoted");
  }

  @Scenario
  void aMirrorClosesASourceThatWasLostDuringASwitch() {
    Job mirror = markAndMirror();
    Job swap = swap(east, west);
    closeAndHideTheCheckpoint(swap);

    assertOutranks(mirror, swap, stop(east, Message.class).from(mirror));
  }

  @Scenario
  void aMirrorClosesALostSourceAboveASwitchThatItNeverSaw() {
    Job mirror = markAndMirror();
    Gate toSource = stop(east, FeedMessage.RaiseGates.class).from(mirror);
    Job swap = swap(east, west);
    closeAndHideTheCheckpoint(swap);

    assertOutranks(mirror, swap, toSource);
  }

  @Scenario
  void aMirrorClosesALostSourceAboveASwitchThatHasOnlyClaimedIt() {
    Job mirror = markAndMirror();
    Job swap = swap(east, west);
    Gate closing = stopRaising(Role.CLOSED).from(swap).awaitCatch();
    stop(west, Message.class).from(swap);
    Gate toSource = stop(east, Message.class).from(mirror);
    promote().await();
    pass(3000);

    toSource.lift();
    mirror.refusal();
    closing.deliver();
    swap.refusal();

    assertRefusesWrites(inEast);
  }

  /** Unlike a switch, that command takes no look at the standby. */
  @Scenario
  void aMirrorClosesALostSourceAboveAnOpeningThatHasOnlyClaimedIt() {
    Job mirror = markAndMirror();
    regions.start(east, Roles::close).await();
    pass(500);
    Gate toSource = stop(east, Message.class).from(mirror);
    Job open = regions.start(east, Roles::open);
    Gate afterClaim = stopChanging(east, Role.CLOSED).from(open).awaitCatch();

    promote().await();
    pass(3000);
    toSource.lift();
    mirror.refusal();
    afterClaim.deliver();
    regions.world.await(open.result::isDone);

    assertRefusesWrites(inEast);
    assertThat(open.refusal()).contains("another command came between");
  }

  /** The switch gives up, and its opening arrives once the mirror has gone. */
  private void assertOutranks(Job mirror, Job swap, Gate toSource) {
    Gate opening = stopOpening(east).from(swap).awaitCatch();
    promoteByForce();
    pass(3000);

    toSource.lift();
    mirror.refusal();
    opening.deliver();
    swap.refusal();

    assertRefusesWrites(inEast);
    rejoin(new ArrayList<>()).await();
  }

  private Gate closeAndLoseTheStandby(Job swap) {
    return closeAndStop(swap, Message.class);
  }

  /** The switch will give up, and still see the standby's role. */
  private void closeAndHideTheCheckpoint(Job swap) {
    closeAndStop(swap, Request.class);
  }

  private Gate closeAndStop(Job swap, Class<? extends Message> kind) {
    Gate closing = stopRaising(Role.CLOSED).awaitCatch();
    Gate toStandby = stop(west, kind).from(swap);
    closing.deliver();
    pass(100);
    return toStandby;
  }

  @Scenario
  void aSwitchThatIsKilledAfterTheDemotionLeavesAPrimary() throws Exception {
    markAndMirror();
    Job swap = swap(east, west);
    Gate opening = stopOpening(west).awaitCatch();
    swap.kill();
    opening.lift();
    pass(3000);

    KnownBug.expectFailure(
        "STANDBY", () -> assertThat(survey(west).gate().role()).isEqualTo(Role.PRIMARY));
  }

  @Scenario
  void aMirrorThatMissedASwitchLeavesTheNewStandbyItsRole() {
    Job mirror = markAndMirror();
    Job swap = swap(east, west);
    Gate demotion = stopRaising(Role.STANDBY).awaitCatch();
    Gate toSource = stop(east, Message.class).from(mirror);
    demotion.deliver();
    swap.await();
    pass(3000);

    toSource.lift();
    mirror.refusal();

    assertThat(survey(east).gate().role()).isEqualTo(Role.STANDBY);
  }

  @Scenario
  void aSwitchThatWakesWhileItsSourceIsBeingOpenedLeavesOnePrimary() {
    markAndMirror();
    Job swap = swap(east, west);
    Gate demotion = stopRaising(Role.STANDBY).awaitCatch();
    Job open = regions.start(east, Roles::open);
    Gate opening = stopOpening(east).awaitCatch();

    demotion.deliver();
    regions.world.await(swap.result::isDone);
    opening.deliver();
    open.await();

    done(inEast.put(KEY, 1));
    assertRefusesWrites(inWest);
  }

  @Scenario
  void commandsThatStallThroughASwitchAndBackOpenNoSecondPrimary() {
    markAndMirror();
    Job first = swap(east, west);
    Gate opening = stopOpening(west).from(first).awaitCatch();
    List<Gate> stalled = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      // Each takes the switch up, and claims a term above all the others.
      stalled.add(stopOpening(west).from(swap(east, west)).awaitCatch());
    }
    opening.deliver();
    first.await();
    regions.mirror(west, east);
    swap(west, east).await();

    stalled.forEach(Gate::deliver);
    pass(500);

    done(inEast.put(KEY, 1));
    assertRefusesWrites(inWest);
  }

  @Scenario
  void aMirrorClosesALostSourceThatReturns() {
    Job mirror = promoteWithoutTheSource();

    east.members().forEach(SimNode::start);

    assertThat(mirror.refusal()).contains("is a primary", "closed");
    assertRefusesWrites(inEast);
    rejoin(new ArrayList<>()).await();
  }

  @Scenario
  void soDoesOneThatStartedWhileOnlyOneNodeOfTheSourceWasLeft() {
    markAndMirror().kill();
    List<SimNode> lost = List.of(east.withId(1), east.withId(2));
    lost.forEach(SimNode::cutPower);
    Job mirror = regions.mirror(east, west);
    pass(3000);
    promote().await();
    pass(3000);

    lost.forEach(SimNode::start);

    mirror.refusal();
    assertRefusesWrites(inEast);
  }

  @Scenario
  void soDoesOneThatWaitedForTheSourcesSeedsButNotForASourceThatAnswered() {
    markAndMirror().kill();
    WriteGate before = survey(west).gate();
    promote().await();

    startMirrorAfter(before, Duration.ZERO).refusal();
    done(inEast.put(KEY, 1));
    startMirrorAfter(before, Duration.ofSeconds(5)).refusal();

    assertRefusesWrites(inEast);
  }

  @Scenario
  void norForAStandbyThatWasPutBackToBeforeItWasOne() {
    List<SimNode> nodes = west.members();
    Runnable putBack = copy(nodes.stream().flatMap(node -> node.disks().stream()));
    markAndMirror().kill();
    WriteGate before = survey(west).gate();
    nodes.forEach(SimNode::crash);
    putBack.run();
    nodes.forEach(SimNode::start);
    regions.world.await(() -> nodes.stream().allMatch(SimNode::isWhole));

    startMirrorAfter(before, Duration.ofSeconds(5)).refusal();

    done(inEast.put(KEY, 1));
  }

  private Job startMirrorAfter(WriteGate before, Duration waited) {
    return regions.start(
        east, west, (from, to) -> new Mirror(from, to, regions.keep).startAfter(before, waited));
  }

  @Scenario
  void aMirrorSparesALostSourceOnceThePromotionIsTakenBack() {
    Job mirror = promoteWithoutTheSource();

    regions.start(west, Roles::close).await();
    mirror.refusal();
    east.members().forEach(SimNode::start);

    assertThat(survey(east).gate().role()).isEqualTo(Role.PRIMARY);
  }

  @Scenario
  void aTermIsOfNoUseWithoutAnAdminsRights() {
    Job mirror = markAndMirror();
    west.network().setRights(mirror.toString(), Rights.WRITE);
    west.network().reset(mirror.toString());

    done(inEast.put(KEY, 1));
    done(inEast.putHash("hash", 1));
    pass(1000);

    assertThat(done(inWest.get(KEY))).isEqualTo(Regions.ABSENT);
    assertThat(done(inWest.get("hash"))).isEqualTo(Regions.ABSENT);
    assertThat(mirror.refusal()).contains("may not");
  }

  private void promoteByForce() {
    regions.start(west, site -> Roles.promote(site, true)).await();
  }

  private Job promoteWithoutTheSource() {
    Job mirror = markAndMirror();
    east.members().forEach(SimNode::cutPower);
    promote().await();
    pass(3000);
    return mirror;
  }

  private static Gate stopOpening(SimCluster cluster) {
    return stopChanging(cluster, Role.PRIMARY);
  }

  /** It lets claims pass. */
  private static Gate stopChanging(SimCluster cluster, Role role) {
    return new Gate(
        cluster,
        message ->
            message instanceof FeedMessage.RaiseGates(_, WriteGate gate, _)
                && gate.role() == role
                && gate.term() > 0
                && gate.term() == gate.generation());
  }

  /** Both claim east. The one with the higher term stalls, and closes it once the other is done. */
  private Job overtakeASwitch() {
    markAndMirror();
    Job first = swap(east, west);
    Gate firstClosing = stopRaising(Role.CLOSED).from(first).awaitCatch();
    Job second = swap(east, west);
    Gate secondClosing = stopRaising(Role.CLOSED).from(second).awaitCatch();
    firstClosing.deliver();
    first.await();
    secondClosing.deliver();
    return second;
  }
}
