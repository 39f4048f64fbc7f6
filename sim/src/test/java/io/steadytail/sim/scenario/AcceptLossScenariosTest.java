package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.admin.LossCost;
import io.steadytail.cluster.join.SpareMap;
import io.steadytail.cluster.wire.Control;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.MapDelta;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.replica.ShardReplicas;
import io.steadytail.replica.ShardStatus;
import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import io.steadytail.testkit.SimDisk.Snapshot;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;

/** No copy is destroyed until others are known to hold all that it holds (R11). */
class AcceptLossScenariosTest extends Scene {
  private static final String LAST = "lost to the damage";

  private Gate unheardOfWhole;

  @Scenario
  void threeDamagedDisksKeepAllThatTheyStillHold() {
    String value = put(KEY);
    purgeSomething();
    crashAndDamage(a, b, c);
    cluster.members().forEach(SimNode::start);
    acceptLoss(a, b, c);

    assertEveryPairReads(KEY, value);
    assertEveryPairReads("deleted", null);
  }

  @Scenario
  void theLastCopyIsKeptAlthoughItIsDamaged() {
    String value = put(KEY);
    purgeSomething();
    crashAndDamage(c);
    wipe(a);
    wipe(b);
    c.start();
    acceptLoss(a, b, c);

    assertEveryPairReads(KEY, value);
  }

  @Scenario
  void emptyDisksWaitForADamagedOneThatIsSlowToBeHeard() {
    String value = put(KEY);
    purgeSomething();
    crashAndDamage(c);
    wipe(a);
    wipe(b);
    c.start();
    awaitOperator(a, b, c);
    Gate slow = stop(Gate.body(Body.Hello.class)).from(c);
    cluster.operator().acceptLoss(List.of(a, b, c));
    pass(4000);
    slow.lift();

    assertEveryPairReads(KEY, value);
  }

  @Scenario
  void aNamedNodeThatItsPeersDoNotHearIsNotGivenUp() {
    String value = put(KEY);
    purgeSomething();
    crashAndDamage(c);
    wipe(a);
    wipe(b);
    c.start();
    awaitOperator(a, b, c);
    List<Gate> apart = List.of(stop(PeerMessage.class).from(c), stop(PeerMessage.class).to(c));
    cluster.operator().acceptLoss(List.of(a, b, c));
    pass(4000);
    apart.forEach(Gate::lift);

    assertEveryPairReads(KEY, value);
  }

  @Scenario
  void aDamagedDiskGivesWhatTheGoodOneMissed() {
    put(KEY);
    purgeSomething();
    c.crash();
    String newer = put(KEY);
    String added = put("added");
    crashAndDamage(a);
    wipe(b);
    a.start();
    c.start();
    acceptLoss(a, b);

    assertEveryPairReads(KEY, newer);
    assertEveryPairReads("added", added);
  }

  @Scenario
  void aConditionalWriteIsKeptAlthoughOnlyTheGoodCopyKnewOfASettledFloor() {
    createAfterAFloorThatOnlyCKnowsOf();

    assertADamagedDiskGivesWhatWasCreated();
  }

  @Scenario
  void aConditionalWriteIsKeptAlthoughTheGoodCopyPurgedItsKeyFirst() {
    createOnceCHasDiedInAPurge(() -> await(() -> entryOn(c, KEY) == null));

    assertADamagedDiskGivesWhatWasCreated();
  }

  @BothWays
  @RepeatedTest(10)
  void soIsOneThatOnlyARemovedNodeStillHolds() {
    SimNode d = cluster.addNode();
    awaitWhole(d);
    createOnceCHasDiedInAPurge(() -> await(() -> entryOn(c, KEY) == null));
    a.crash();
    wipe(b);
    c.start();
    cluster.operator().remove(a);
    await(() -> cluster.map().isRemoved(a.id()));
    a.start();
    await(a::hasStarted);
    awaitOperator(b, c);
    cluster.operator().acceptLoss(List.of(a, b));
    await(() -> placement().members().contains(d.id()));

    assertThat(read(b, c, KEY)).isNotNull();
    assertThat(read(b, c, "never held")).isNotNull();
  }

  @Scenario
  void soIsOneThatOnlyANewcomerWithAnOldCopyStillHolds() {
    SimNode n = cluster.addNode();
    awaitWhole(n);
    createAfterAFloorThatOnlyCKnowsOf();
    Placement copying = placement().copying(c.id(), n.id());
    showToAll(copying, n);
    await(() -> valueOn(n, "never held") != null);
    pass(500);
    List.of(a, b).forEach(this::emptyData);
    c.start();
    awaitOperator(a, b);

    showToAll(copying.aborted().copying(c.id(), n.id()), n);
    pass(2000);
    cluster.operator().acceptLoss(List.of(a, b));
    await(() -> a.behind().isEmpty());

    assertThat(read(a, c, "never held")).isNotNull();
    List.of(a, b, c, n).forEach(node -> node.showReplicas(map -> map));
  }

  @Scenario
  void evenIfThatNewcomerIsSwappedInAndSiftsFirst() {
    SimNode n = swapInTheLastHolder();
    Gate rebuilds = stop(Gate.body(Body.ListChanges.class)).from(a, b);
    Gate afterSift = stop(Gate.body(Body.ListChanges.class)).from(n);
    cluster.operator().acceptLoss(List.of(a, b));
    // No map has this swap, and a leader that heard of it could undo it before the sift.
    await(() -> a.behind().getFirst().stage() != ShardStatus.Stage.WAITING_FOR_OPERATOR);
    Gate reports = stop(Control.Present.class);
    afterSift.awaitCatch();
    pass(20);

    assertThat(valueOn(n, "never held")).isNotNull();
    List.of(rebuilds, afterSift, reports).forEach(Gate::lift);
    await(() -> valueOn(a, "never held") != null);
    List.of(a, b, c, n).forEach(node -> node.showReplicas(map -> map));
  }

  @Scenario
  void orIfTheLeaderIsFreeToUndoThatSwap() {
    SimNode n = swapInTheLastHolder();
    Gate rebuilds = stop(Gate.body(Body.ListChanges.class)).from(a, b);
    cluster.operator().acceptLoss(List.of(a, b));
    pass(5000);

    rebuilds.lift();

    await(() -> valueOn(a, "never held") != null);
    List.of(a, b, c, n).forEach(node -> node.showReplicas(map -> map));
  }

  private SimNode swapInTheLastHolder() {
    SimNode n = cluster.addNode();
    awaitWhole(n);
    createAfterAFloorThatOnlyCKnowsOf();
    Placement copying = placement().copying(c.id(), n.id());
    showToAll(copying, n);
    await(() -> valueOn(n, "never held") != null);
    pass(500);
    List.of(a, b).forEach(this::emptyData);
    c.start();
    awaitOperator(a, b);
    Placement again = copying.aborted().copying(c.id(), n.id());
    showToAll(again, n);
    pass(500);
    showToAll(again.swapped(), n);
    return n;
  }

  @Scenario
  void whileAGoodCopyRemainsAnOldDiskBringsNoPurgedKeyBack() {
    put(KEY);
    String kept = put("kept");
    pass(200);
    Snapshot old = dataOf(a).snapshot();
    delete(KEY);
    awaitPurge(KEY);
    b.crash();
    rollBack(a, old);
    wipe(b);
    acceptLoss(a, b);

    assertEveryPairReads(KEY, null);
    assertEveryPairReads("kept", kept);
  }

  @Scenario
  void anOldDiskIsOfUseIfBothOthersAreLostWhileItCatchesUp() {
    String value = put(KEY);
    pass(200);
    Snapshot old = dataOf(a).snapshot();
    purgeSomething();
    Gate listings = stop(Gate.body(Body.ListChanges.class)).from(a);
    rollBack(a, old);
    listings.awaitCatch();
    wipe(b);
    wipe(c);
    listings.lift();
    acceptLoss(a, b, c);

    assertEveryPairReads(KEY, value);
  }

  @Scenario
  void aDiskThatMissedAPurgeFetchesOnlyWhatItLacks() {
    putMany("kept", 20, 100);
    pass(200);
    Snapshot old = dataOf(a).snapshot();
    purgeSomething();
    put(KEY);
    rollBack(a, old);
    awaitWhole(a);

    assertThat(a.count(Event.REPAIR_KEYS_FETCHED)).isEqualTo(1);
  }

  @Scenario
  void aFormerMemberGivesTheCopyThatItStillKeeps() {
    String value = put(KEY);
    SimNode n = handOverFromC();
    List.of(a, b, n).forEach(this::emptyData);
    awaitOperator(a, b, n);

    assertThat(costOfLoss(a, b, n).withBadCopies()).isEqualTo(1);
    cluster.operator().acceptLoss(List.of(a, b, n));
    awaitWhole(a, b, n);
    assertEveryPairReads(KEY, value);
  }

  @Scenario
  void aRemovedNodeStaysUntilItsCopyIsNoLongerNeeded() {
    String value = put(KEY);
    pass(200);
    List.of(a, b).forEach(this::emptyData);
    removeCBehindItsBack();
    c.resume();
    pass(5000);

    assertThat(c.isRunning()).isTrue();
    assertThat(costOfLoss(a, b, c).withBadCopies()).isEqualTo(1);
    cluster.operator().acceptLoss(List.of(a, b, c));
    await(() -> !c.isRunning());
    assertThat(saved(client.get(KEY, true, PATIENT, NOTHING)).value()).isEqualTo(value);
  }

  @Scenario
  void aSlowRebuildDoesNotWaitForARemovedNodeThatHasSinceStopped() {
    put(KEY);
    pass(200);
    removeCBehindItsBack();
    SimNode n = cluster.addNode();
    await(() -> cluster.hasReplaced(c));
    List.of(b, n).forEach(this::emptyData);
    awaitOperator(b, n);
    c.resume();
    pass(3000);
    Gate slow = stop(PeerMessage.OfKeptCopy.class).from(n);
    Gate quick = stop(PeerMessage.OfKeptCopy.class).from(b);
    cluster.operator().acceptLoss(List.of(b, n));
    slow.awaitCatch();
    quick.lift();
    await(() -> !c.isRunning());
    slow.lift();

    pass(10_000);

    assertThat(n.behind()).isEmpty();
  }

  @Scenario
  void aRemovedNodeBringsNoPurgedKeyBackWhileAGoodCopyRemains() {
    put(KEY);
    pass(200);
    removeCBehindItsBack();
    SimNode n = cluster.addNode();
    await(() -> cluster.hasReplaced(c));
    delete(KEY);
    awaitPurge(KEY);
    List.of(b, n).forEach(this::emptyData);
    awaitOperator(b, n);
    c.resume();
    pass(3000);
    assertThat(c.isRunning()).isTrue();
    cluster.operator().acceptLoss(List.of(b, n));
    awaitWhole(a, b, n);

    assertEveryPairReads(KEY, null);
  }

  @Scenario
  void aRemovedNodeGivesAWriteThatTheGoodCopyMissed() {
    stopRepair();
    String value = putMissing(a, KEY);
    Gate noSeal = separate(a, b);
    emptyData(b);
    removeCBehindItsBack();
    c.resume();
    noSeal.lift();
    awaitOperator(b);
    pass(3000);
    cluster.operator().acceptLoss(List.of(b, c));

    assertThat(saved(client.get(KEY, true, PATIENT, NOTHING)).value()).isEqualTo(value);
  }

  @Scenario
  void aCopyIsUsedAlthoughOneSideOfAForkHasRemovedItsNode() {
    String value = put(KEY);
    pass(200);
    List.of(a, b).forEach(this::emptyData);
    awaitOperator(a, b);
    b.showReplicas(map -> withRemoved(map, c));
    stop(Gate.body(Body.Listing.class)).from(c).to(a);
    pass(1000);

    assertThat(costOfLoss(a, b).waitingFor()).containsExactly(c.name());
    assertThat(costOfLoss(a, b, c).keysInBadCopies()).isEqualTo(1);
    cluster.operator().acceptLoss(List.of(a, b, c));
    await(() -> b.behind().isEmpty());
    assertThat(valueOn(b, KEY)).isEqualTo(value);
    b.showReplicas(map -> map);
  }

  @Scenario
  void aSeedThatTheMapHasForgottenGivesItsCopy() {
    String value = put(KEY);
    var old = Stream.of(a, b, c).map(node -> node.disks().getFirst().snapshot()).toList();
    SimNode n = cluster.addNode();
    awaitWhole(n);
    Gate unknown =
        stop(message ->
                message instanceof MapDelta
                    || (message instanceof Control && !(message instanceof Control.Copies)))
            .from(n);
    List<Placement> copying = List.of(placement().copying(c.id(), n.id()));
    n.showReplicas(map -> new ClusterMap(map.clusterId(), map.version(), map.members(), copying));
    await(() -> valueOn(n, KEY) != null);
    cluster.allowForks();
    for (int i = 0; i < 3; i++) {
      SimNode node = List.of(a, b, c).get(i);
      node.crash();
      node.forgetMapsSince(old.get(i));
      dataOf(node).wipeAllBut(SpareMap.FILE);
    }
    List.of(a, b, c).forEach(SimNode::start);
    awaitOperator(a, b, c);
    assertThat(status().nodes()).as("those that the map knows").hasSize(3);
    cluster.operator().acceptLoss(List.of(a, b, c));
    pass(8000);
    unknown.lift();

    await(() -> Stream.of(a, b, c).allMatch(node -> value.equals(valueOn(node, KEY))));
    n.showReplicas(map -> map);
  }

  @Scenario
  void aCopyThatWasCountedIsAwaitedUntilTheOperatorDecidesAgain() {
    put(KEY);
    SimNode n = handOverFromC();
    List.of(a, b, n).forEach(this::emptyData);
    awaitOperator(a, b, n);
    Gate slow = stop(PeerMessage.OfKeptCopy.class);
    cluster.operator().acceptLoss(List.of(a, b, n));
    slow.awaitCatch();
    pass(3000);
    c.crash();
    pass(8000);
    awaitOperator(a, b, n);

    assertThat(costOfLoss(a, b, n).withNothing()).isEqualTo(1);
    assertThat(costOfLoss(a, b, n).unheard()).containsExactly(c.name());
    cluster.history().excuseLoss(KEY);
    cluster.operator().acceptLoss(List.of(a, b, n));
    await(() -> Stream.of(a, b, n).allMatch(node -> node.behind().isEmpty()));
  }

  @Scenario
  void aFormerMemberThatMissedTheCommandKeepsItsCopyUnusedUntilItIsDiscarded() {
    String value = put(KEY);
    SimNode n = handOverFromC();
    loseAllWhileCIsDown(n);
    c.start();
    pass(5000);
    assertThat(c.isRunning()).as("its drain waits").isTrue();
    restart(c);
    pass(5000);

    assertThat(valueOn(c, KEY)).isEqualTo(value);
    assertEveryPairReads(KEY, null);
    assertThat(status().warnings())
        .anyMatch(each -> each.remedy().endsWith("steadytail node discard " + c.name()));
    var _ = cluster.operator().admin().discardSetAside(c.name());
    await(() -> !c.isRunning());
  }

  @Scenario
  void aSecondLossNeitherUsesNorErasesACopyThatIsSetAside() {
    String value = put(KEY);
    SimNode n = handOverFromC();
    loseAllWhileCIsDown(n);
    c.start();
    pass(3000);
    List.of(a, b).forEach(this::emptyData);
    awaitOperator(a, b);
    cluster.operator().acceptLoss(List.of(a, b));
    awaitWhole(a, b, n);
    pass(3000);

    assertThat(valueOn(c, KEY)).isEqualTo(value);
    assertEveryPairReads(KEY, null);
  }

  @Scenario
  void aCopyThatMissedALossIsNotReusedWhenItsNodeIsGivenThePartitionAgain() {
    String value = put(KEY);
    SimNode n = handOverFromC();
    loseAllWhileCIsDown(n);
    // C hears of the move before it hears of the loss.
    Gate noAnswers = stop(PeerMessage.Moved.class).to(c);
    c.start();
    await(c::hasStarted);
    stop(Control.class);
    Placement back = placement().copying(n.id(), c.id());
    showToAll(back, n);
    pass(3000);
    noAnswers.lift();
    showToAll(back.swapped(), n);
    pass(3000);

    assertThat(c.behind()).extracting(copy -> copy.stage()).containsExactly(Stage.SET_ASIDE);
    assertThat(valueOn(c, KEY)).isEqualTo(value);
    c.tellReplicas(ShardReplicas::discardSetAside);
    pass(3000);
    assertThat(c.behind()).noneMatch(copy -> copy.knownBad());
    assertThat(valueOn(c, KEY)).isNull();
    List.of(a, b, c, n).forEach(node -> node.showReplicas(map -> map));
  }

  private void showToAll(Placement shown, SimNode n) {
    for (SimNode node : List.of(a, b, c, n)) {
      node.showReplicas(
          map -> new ClusterMap(map.clusterId(), map.version(), map.members(), List.of(shown)));
    }
  }

  private void loseAllWhileCIsDown(SimNode n) {
    List.of(a, b, c, n).forEach(SimNode::crash);
    // With no disk that remembers the members, they would wait for C.
    SavedStates.keepAndDamage(this, a, KEY);
    a.start();
    List.of(b, n).forEach(this::emptyData);
    awaitOperator(a, b, n);
    // The command leaves a partition out if a second node seems silent.
    awaitStatus(now -> now.nodes().stream().filter(node -> node.serving()).count() == 3);
    cluster.history().excuseLoss(KEY);
    cluster.operator().acceptLoss(List.of(a, b, n));
    awaitWhole(a, b, n);
    unheardOfWhole.lift();
  }

  /** Drains C to a new node, but keeps from C the word that would let it drop its copy. */
  private SimNode handOverFromC() {
    SimNode n = cluster.addNode();
    unheardOfWhole =
        stop(message -> message instanceof PeerMessage.Moved moved && moved.whole() && hasLeft(c))
            .from(n)
            .to(c);
    await(() -> cluster.map().named(n.name()) != null);
    cluster.operator().remove(c);
    await(() -> placement().members().contains(n.id()));
    awaitWhole(a, b, n);
    await(() -> c.behind().stream().anyMatch(kept -> kept.stage() == Stage.MOVING));
    pass(500);
    assertThat(valueOn(c, KEY)).isNotNull();
    return n;
  }

  private static ClusterMap withRemoved(ClusterMap map, SimNode node) {
    var members = new TreeMap<>(map.members());
    members.put(node.id(), map.member(node.id()).withStatus(Member.Status.REMOVED));
    return new ClusterMap(map.clusterId(), map.version(), members, map.placements());
  }

  private boolean hasLeft(SimNode node) {
    return !placement().holders().contains(node.id());
  }

  private void removeCBehindItsBack() {
    c.pause();
    cluster.operator().remove(c);
    await(() -> c.isRetired() && cluster.operator().isIdle());
  }

  private void emptyData(SimNode node) {
    node.crash();
    dataOf(node).wipeAllBut(SpareMap.FILE);
    node.start();
  }

  private LossCost costOfLoss(SimNode... nodes) {
    var cost = cluster.operator().admin().assessLoss(Stream.of(nodes).map(SimNode::name).toList());
    await(cost::isDone);
    return cost.join().cost();
  }

  private void createAfterAFloorThatOnlyCKnowsOf() {
    Gate untold =
        stop(Gate.exchange(call -> call.standing().eras().settled() > 0)).from(c).to(a, b);
    createOnceCHasDiedInAPurge(untold::awaitCatch);
    untold.lift();
  }

  /** Only C purges, since A and B can't finish their proofs without pulling from each other. */
  private void createOnceCHasDiedInAPurge(Runnable untilItDies) {
    Gate apart = stop(Gate.body(Body.ListChanges.class)).from(a, b).to(a, b);
    for (int i = 0; i < 3; i++) {
      put(KEY);
    }
    delete(KEY);
    untilItDies.run();
    pass(20);
    c.crash();
    apart.lift();
    awaitSeal(a, b);
    saved(create("never held"));
    saved(create(KEY));
  }

  private void assertADamagedDiskGivesWhatWasCreated() {
    crashAndDamage(a);
    wipe(b);
    a.start();
    c.start();
    acceptLoss(a, b);

    assertThat(read(a, c, KEY)).isNotNull();
    assertThat(read(a, c, "never held")).isNotNull();
  }

  private Operation create(String key) {
    return client.change(
        key, List.of(new Command.Append(client.newValue(key, 20))), PATIENT, NOTHING);
  }

  private void purgeSomething() {
    for (int i = 0; i < 3; i++) {
      put("deleted");
    }
    delete("deleted");
    awaitPurge("deleted");
    pass(200);
  }

  /** Each loses a key that is written for the purpose, and that no run holds beside other keys. */
  private void crashAndDamage(SimNode... nodes) {
    String key = LAST;
    do {
      key += "!";
      put(key);
      pass(20);
    } while (isInARun(key, nodes));
    List.of(nodes).forEach(SimNode::crash);
    for (SimNode node : nodes) {
      places(node, key).forEach((name, at) -> dataOf(node).flipBit(name, 8L * at));
    }
    cluster.history().excuseLoss(key);
  }

  private boolean isInARun(String key, SimNode... nodes) {
    return Stream.of(nodes)
        .flatMap(node -> places(node, key).keySet().stream())
        .anyMatch(name -> name.startsWith("run-"));
  }

  private Map<String, Integer> places(SimNode node, String text) {
    var places = new TreeMap<String, Integer>();
    dataOf(node)
        .snapshot()
        .files()
        .forEach(
            (name, bytes) ->
                places.put(name, new String(bytes, StandardCharsets.ISO_8859_1).indexOf(text)));
    places.values().removeIf(at -> at < 0);
    return places;
  }

  private void acceptLoss(SimNode... nodes) {
    awaitOperator(nodes);
    cluster.operator().acceptLoss(List.of(nodes));
    awaitWhole(a, b, c);
  }

  private void awaitOperator(SimNode... nodes) {
    for (SimNode node : nodes) {
      await(() -> node.behind().stream().anyMatch(b -> b.stage() == Stage.WAITING_FOR_OPERATOR));
    }
  }
}
