package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.join.SpareMap;
import io.steadytail.cluster.wire.Control;
import io.steadytail.protocol.map.MapDelta;
import io.steadytail.protocol.map.Placement.Phase;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.LossOrder;
import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import io.steadytail.testkit.SimDisk.Snapshot;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;

/** Changes of membership (R6). C leaves, and the newcomer N takes its place. */
class MoveScenariosTest extends Scene {
  private SimNode n;

  @BeforeEach
  void addASpareNode() {
    n = cluster.addNode();
    awaitWhole(n);
    await(() -> cluster.map().named(n.name()) != null);
    assertThat(placement().holders()).doesNotContain(n.id());
  }

  @Scenario("model: moves,no_epoch")
  void acknowledgementsFromTheLeaverAndTheNewcomerAreNoQuorum() {
    stopRepair();
    Gate lastPage = holdTheEndOfTheBulkCopy();
    Gate copies = stop(Request.Write.class).to(a, b, n);
    Gate acknowledgement = stop(Reply.Stored.class);
    Operation put = startPut(client, KEY);
    acknowledgement.awaitCatch().deliver();
    lastPage.deliver();
    awaitPromotion();
    copies.to(a, b);
    await(() -> valueOn(n, KEY) != null);
    pass(200);

    assertThat(read(a, b, KEY)).isNull();
    assertThat(put.hasEnded()).isFalse();
    copies.lift();
    assertEveryPairReads(KEY, saved(put).value());
  }

  @Scenario
  void aClientWithAnOldMapDoesNotCountARemovedNodesAcknowledgement() {
    stopRepair();
    Gate maps = stop(MapDelta.class).to(client);
    Gate copies = stop(Request.Write.class).to(a, b);
    Gate acknowledgement = stop(Reply.Stored.class);
    Operation put = startPut(client, KEY);
    acknowledgement.awaitCatch().deliver();
    pass(5);
    giveUpOn(c);
    awaitPromotion();
    copies.to(b);
    await(() -> valueOn(a, KEY) != null);
    pass(200);

    assertThat(read(b, n, KEY)).isNull();
    assertThat(put.hasEnded()).isFalse();
    maps.lift();
    copies.lift();
  }

  @Scenario("model: all,leaver_votes")
  void theLeaverHasNoVoteOnceItIsSwappedOut() {
    stopRepair();
    putOnlyOn(c, KEY);
    Gate finalPull =
        stop(Gate.exchange(call -> call.body() instanceof Body.Listing && isSwapped(call))).to(n);
    cluster.operator().remove(c);
    finalPull.awaitCatch();

    assertRefused(tryRead(c, n, KEY));
    assertRefused(tryRead(c, a, KEY));
    assertThat(read(a, b, KEY)).isNull();
    finalPull.lift();
    awaitPromotion();
  }

  @Scenario("model: wipe,moves,move_any_source")
  void aNewcomerDoesNotTakeAnEmptyLeaverForASource() {
    stopRepair();
    Gate lastPage = holdTheEndOfTheBulkCopy();
    String value = putMissing(a, KEY);
    Gate fromB = stop(PeerMessage.class).from(b).to(c, n);
    c.crash();
    dataOf(c).wipeAllBut(SpareMap.FILE);
    c.start();
    lastPage.deliver();
    pass(5000);

    assertThat(placement().members()).doesNotContain(n.id());
    assertRefused(tryRead(a, n, KEY));
    fromB.lift();
    awaitPromotion();
    assertThat(read(a, n, KEY)).isEqualTo(value);
  }

  @Scenario("model: wipe,moves,move_new_peers")
  void aMemberThatStartsMidMovePullsFromTheOldSet() {
    stopRepair();
    Gate lastPage = holdTheEndOfTheBulkCopy();
    String value = putMissing(b, KEY);
    Gate finalPull =
        stop(Gate.exchange(call -> call.body() instanceof Body.ListChanges && isSwapped(call)))
            .from(n);
    lastPage.deliver();
    finalPull.awaitCatch();
    // With Raft silent, the leader can't call the swap off.
    stop(Control.Envelope.class);
    Gate apart = separate(a, c);
    a.crash();
    dataOf(a).wipeAllBut(SpareMap.FILE);
    a.start();
    pass(3000);

    assertRefused(tryRead(a, b, KEY));
    apart.lift();
    assertThat(read(a, b, KEY)).isEqualTo(value);
    finalPull.lift();
  }

  @Scenario("model: rollback,moves,move_no_r5")
  void aSourceThatIsRolledBackMidMoveVoidsItsEarlierVotes() {
    stopRepair();
    Snapshot old = dataOf(a).snapshot();
    Gate fromB =
        stop(Gate.exchange(call -> call.body() instanceof Body.Listing && isSwapped(call)))
            .from(b)
            .to(n);
    cluster.operator().remove(c);
    fromB.awaitCatch();
    Gate copies = stop(Request.Write.class).to(b, c);
    Gate acknowledgement = stop(Reply.Stored.class).from(a);
    Operation put = startPut(client, KEY);
    acknowledgement.awaitCatch().deliver();
    copies.to(a, b, c);
    rollBack(a, old);
    await(() -> a.hasStarted() && a.behind().isEmpty());
    fromB.deliver();
    awaitPromotion();
    await(() -> valueOn(n, KEY) != null);
    pass(200);

    assertThat(read(a, b, KEY)).isNull();
    assertThat(put.hasEnded()).isFalse();
    copies.lift();
    assertEveryPairReads(KEY, saved(put).value());
  }

  @Scenario("model: rollback,moves,ready_any_inc")
  void aNewcomerThatComesBackFromBeforeItsPromotionCatchesUpLikeAnyMember() {
    stopRepair();
    Gate finalPull =
        stop(Gate.exchange(call -> call.body() instanceof Body.Listing && isSwapped(call))).to(n);
    cluster.operator().remove(c);
    finalPull.awaitCatch();
    List<Snapshot> midMove = n.disks().stream().map(disk -> disk.snapshot()).toList();
    finalPull.deliver();
    awaitPromotion();
    String value = putMissing(a, KEY);
    Gate apart = separate(b, n);
    n.crash();
    for (int i = 0; i < midMove.size(); i++) {
      n.disks().get(i).rollBack(midMove.get(i));
    }
    n.start();
    pass(3000);

    assertRefused(tryRead(a, n, KEY));
    apart.lift();
    assertThat(read(a, n, KEY)).isEqualTo(value);
  }

  /**
   * The map has moved on, but the members that stay can't vote until they have fenced the leaver.
   */
  @Scenario
  void aLeaverThatIsEmptiedBeforeThePledgesStillTakesPart() {
    String value = put(KEY);
    Gate pledges =
        stop(message -> message instanceof PeerMessage.Moved moved && moved.tenure().pledged())
            .to(a, c, n);
    cluster.operator().remove(c);
    pledges.awaitCatch();
    // A dispute would give the leaver its place back.
    stop(Control.Present.class);
    pass(1500);
    List.of(a, c).forEach(SimNode::crash);
    dataOf(c).wipeAllBut(SpareMap.FILE);
    List.of(a, c).forEach(SimNode::start);
    pledges.lift();
    await(
        () ->
            Stream.of(a, c)
                .allMatch(
                    node ->
                        node.behind().stream()
                            .anyMatch(copy -> copy.stage() == Stage.WAITING_FOR_OPERATOR)));
    // A restarted beside a lost disk. The whole command would take long enough for a dispute.
    var order = new LossOrder(1, Set.of(a.id(), c.id()), Map.of(0, List.of()));
    cluster.members().forEach(node -> node.tellReplicas(replicas -> replicas.acceptLoss(order)));

    assertThat(read(a, n, KEY)).isEqualTo(value);
  }

  @Scenario("pitfall 8: a replacement copies from one stale survivor")
  void aReplacementHoldsWhatEitherSurvivorHeld() {
    stopRepair();
    String first = putMissing(a, KEY);
    String second = putMissing(b, "other");
    giveUpOn(c);
    awaitPromotion();

    assertThat(read(a, n, KEY)).isEqualTo(first);
    assertThat(read(b, n, "other")).isEqualTo(second);
  }

  @Scenario("pitfall 9: a rebuild uses whichever peers answer")
  void aReplacementWaitsForASurvivorThatIsCutOff() {
    stopRepair();
    String value = putMissing(a, KEY);
    Gate apart = separate(b, n);
    giveUpOn(c);
    pass(10_000);

    assertThat(placement().members()).doesNotContain(n.id());
    assertRefused(tryRead(a, n, KEY));
    apart.lift();
    awaitPromotion();
    assertThat(read(a, n, KEY)).isEqualTo(value);
  }

  @Scenario("pitfall 14: an old value returns with its range")
  void aNodeThatGetsAPartitionBackDoesNotBringOldValuesWithIt() {
    put(KEY);
    Gate finalPull =
        stop(Gate.exchange(call -> call.body() instanceof Body.Listing && isSwapped(call))).to(n);
    cluster.operator().remove(c);
    finalPull.awaitCatch();
    assertThat(valueOn(n, KEY)).isNotNull();
    n.crash();
    await(() -> placement().phase() == Phase.STABLE);
    assertThat(placement().members()).doesNotContain(n.id());
    finalPull.lift();
    delete(KEY);
    await(() -> List.of(a, b, c).stream().allMatch(node -> entryOn(node, KEY) == null));
    n.start();
    awaitPromotion();
    restart(n);

    assertEveryPairReads(KEY, null);
  }

  @Scenario
  void aRemovedNodeThatComesBackSpreadsNothing() {
    put(KEY);
    giveUpOn(c);
    awaitPromotion();
    delete(KEY);
    awaitPurge(KEY);
    c.start();
    pass(3000);

    assertThat(c.isRunning()).isFalse();
    assertEveryPairReads(KEY, null);
  }

  /** Starts the move, and holds the last answer that the newcomer needs for its bulk copy. */
  private Gate holdTheEndOfTheBulkCopy() {
    Set<Integer> sources = new HashSet<>();
    Gate lastPage =
        stop(Gate.exchange(
                call -> {
                  if (call.body() instanceof Body.Listing listing && listing.last()) {
                    sources.add(call.from());
                    return sources.size() == 3;
                  }
                  return false;
                }))
            .to(n);
    cluster.operator().remove(c);
    return lastPage.awaitCatch();
  }

  private void giveUpOn(SimNode node) {
    node.crash();
    cluster.operator().remove(node);
  }

  private void awaitPromotion() {
    await(
        () -> placement().members().contains(n.id()) && n.mapVersion() == cluster.map().version());
    awaitWhole(n);
  }

  private static boolean isSwapped(PeerMessage.Exchange call) {
    return call.standing().placement().phase() == Phase.SWAPPED;
  }
}
