package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.feed.FeedEvent;
import io.steadytail.client.feed.FeedOptions;
import io.steadytail.protocol.feed.WriteGate.Role;
import io.steadytail.replica.LossOrder;
import io.steadytail.replica.ShardReplicas;
import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.sim.cluster.Regions.Job;
import io.steadytail.sim.cluster.SimConsumer;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.standby.Roles;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** East goes on from folders that have forgotten its last losses and roles (R15, R16). */
class RestoredSourceScenariosTest extends StandbyScene {
  private static final String STOPPED = "a loss was accepted at the source";

  @Scenario
  void aMirrorStopsAtALossThatRepeatsAMark() {
    Runnable putBack = copyEastAndHaveALoss();
    Job mirror = markAndMirror();

    goOnByAcceptLoss(putBack);

    assertThat(mirror.refusal()).contains(STOPPED);
    assertNoMirrorCopies();
  }

  @Scenario
  void aMirrorStopsThoughLossesHaveNoNamesYet() {
    foundInRounds();

    aMirrorStopsAtALossThatRepeatsAMark();
  }

  @Scenario
  void aMirrorWithoutACursorStopsAtALowerMark() {
    Runnable putBack = copyEastAndHaveALoss();
    markAndMirror().kill();
    regions.start(east, west, Roles::resync).await();

    goOnByForce(putBack);

    assertNoMirrorCopies();
  }

  @Scenario
  void aMirrorWithoutACursorStopsAtALossThatSeemsEarlier() {
    Runnable putBack = copyEastAndHaveALoss();
    markAndMirror().kill();
    regions.start(east, west, Roles::resync).await();

    east.members().forEach(node -> node.setClockErrorMillis(-Duration.ofDays(1).toMillis()));
    goOnByForce(putBack);
    east.members().forEach(node -> node.setClockErrorMillis(0));

    assertNoMirrorCopies();
  }

  @Scenario
  void aConsumerListsAgainAtALossThatRepeatsAMark() {
    done(inEast.put(KEY, 1));
    pass(500);
    Runnable putBack = copy(east.members());
    goOnWithTheFirstMark(putBack);
    done(inEast.put(KEY, 2));
    east.history().excuseLoss(KEY);
    SimConsumer consumer = east.newConsumer(FeedOptions.all());
    consumer.start();
    consumer.catchUp();
    consumer.save();
    consumer.crash();
    consumer.events().clear();

    goOnWithTheFirstMark(putBack);
    consumer.start();
    consumer.catchUp();

    assertThat(consumer.events()).contains(new FeedEvent.Relist(0, FeedEvent.Cause.LOSS));
  }

  @Scenario
  void aDiskThatWasGivenUpDoesNotBringBackItsRole() {
    done(inEast.put(KEY, 1));
    Runnable putBack = copy(east.members());
    Job mirror = markAndMirror();
    swap(east, west).await();
    mirror.kill();
    pass(1000);
    SimNode returning = east.withId(1);
    Runnable bringBack = copy(List.of(returning));
    goOnByForce(putBack);

    bringBack.run();
    returning.start();
    regions.world.await(() -> isAt(returning, Stage.SET_ASIDE));
    pass(1000);
    returning.tellReplicas(ShardReplicas::discardSetAside);
    awaitEast();

    assertThat(survey(east).gate().role()).isEqualTo(Role.PRIMARY);
  }

  private void assertNoMirrorCopies() {
    assertThat(regions.mirror(east, west).refusal()).contains(STOPPED);
    assertThat(done(inWest.get(KEY))).isEqualTo(2);

    regions.start(east, west, Roles::resync).await();
    mirror();
    assertThat(done(inWest.get(KEY))).isEqualTo(1);
  }

  /** The copies hold 1, and east then 2. */
  private Runnable copyEastAndHaveALoss() {
    done(inEast.put(KEY, 1));
    pass(500);
    Runnable putBack = copy(east.members());
    lose(east, east.members().subList(0, 2));
    openEast();
    done(inEast.put(KEY, 2));
    return putBack;
  }

  private void goOnByForce(Runnable putBack) {
    restart(putBack, SimNode::vouchForFiles);
    openEast();
  }

  private void goOnByAcceptLoss(Runnable putBack) {
    restartAsCopies(putBack);
    east.operator().acceptLoss(east.members());
    openEast();
  }

  /** An order that the map has not counted has no random token, so its mark is always the same. */
  private void goOnWithTheFirstMark(Runnable putBack) {
    restartAsCopies(putBack);
    var order = new LossOrder(1, Set.of(1, 2, 3), Map.of(0, List.of(1, 2, 3)));
    east.members().forEach(node -> node.tellReplicas(replicas -> replicas.acceptLoss(order)));
    awaitEast();
  }

  private void restartAsCopies(Runnable putBack) {
    restart(putBack, SimNode::noteCopiedFiles);
    regions.world.await(
        () -> east.members().stream().allMatch(node -> isAt(node, Stage.WAITING_FOR_OPERATOR)));
  }

  private void restart(Runnable putBack, Consumer<SimNode> how) {
    east.allowForks();
    putBack.run();
    east.members().forEach(how.andThen(SimNode::start));
  }

  private void openEast() {
    awaitEast();
    regions.start(east, Roles::open).await();
  }

  private void awaitEast() {
    regions.world.await(
        () -> east.members().stream().allMatch(SimNode::isWhole) && east.operator().isIdle());
  }

  /** Returns what stops the nodes, and puts the copies back. */
  private static Runnable copy(List<SimNode> nodes) {
    var copies =
        nodes.stream()
            .flatMap(node -> node.disks().stream())
            .map(disk -> Map.entry(disk, disk.snapshot()))
            .toList();
    return () -> {
      nodes.forEach(SimNode::crash);
      copies.forEach(copy -> copy.getKey().rollBack(copy.getValue()));
    };
  }

  private static boolean isAt(SimNode node, Stage stage) {
    return node.behind().stream().anyMatch(copy -> copy.stage() == stage);
  }
}
