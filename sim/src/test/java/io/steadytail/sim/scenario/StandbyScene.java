package io.steadytail.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.client.feed.FeedEvent;
import io.steadytail.cluster.join.SpareMap;
import io.steadytail.protocol.feed.FeedMessage;
import io.steadytail.protocol.feed.Mirrored;
import io.steadytail.protocol.feed.WriteGate.Role;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.ShardStatus;
import io.steadytail.sim.cluster.Blueprint;
import io.steadytail.sim.cluster.Regions;
import io.steadytail.sim.cluster.Regions.App;
import io.steadytail.sim.cluster.Regions.Job;
import io.steadytail.sim.cluster.Releases;
import io.steadytail.sim.cluster.SimCluster;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.standby.Roles;
import io.steadytail.standby.Survey;
import io.steadytail.standby.Switchover;
import io.steadytail.testkit.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepetitionInfo;

/** East is the primary, and west its standby. Each has one partition. */
abstract class StandbyScene {
  static final String KEY = "fare";

  Regions regions;
  SimCluster east;
  SimCluster west;
  App inEast;
  App inWest;

  @BeforeEach
  void found(RepetitionInfo repetition) {
    foundWithPartitions(new SimWorld(repetition.getCurrentRepetition()), 1, 1);
  }

  void foundWithPartitions(SimWorld world, int ofEast, int ofWest) {
    Blueprint one = Blueprint.onePartition();
    use(
        new Regions(
            world,
            one.withCluster(one.cluster().withPartitions(ofEast)),
            one.withCluster(one.cluster().withPartitions(ofWest))));
  }

  /** Both clusters are then of the release before. */
  void foundInRounds() {
    Blueprint one = Blueprint.onePartition();
    var world = new SimWorld(regions.world.random().nextLong());
    use(new Regions(world, one, one, Releases.PREVIOUS, Releases.PREVIOUS));
  }

  void foundWithAStandbyIndexOf(long bytes) {
    Blueprint one = Blueprint.onePartition();
    var world = new SimWorld(regions.world.random().nextLong());
    use(new Regions(world, one, one.withIndexBytes(bytes)));
  }

  private void use(Regions founded) {
    regions = founded;
    east = regions.east;
    west = regions.west;
    inEast = regions.app(east);
    inWest = regions.app(west);
  }

  Survey survey(SimCluster cluster) {
    return (Survey) regions.start(cluster, site -> site.gates.look()).await();
  }

  Job markAndMirror() {
    regions.start(east, west, Roles::mark).await();
    return mirror();
  }

  Job mirror() {
    Job mirror = regions.mirror(east, west);
    regions.awaitCaughtUp(west);
    return mirror;
  }

  Job promote() {
    return regions.start(west, site -> Roles.promote(site, false));
  }

  Job swap(SimCluster old, SimCluster next) {
    return regions.start(
        old, next, (from, to) -> new Switchover(from, to, Duration.ofSeconds(2)).run());
  }

  Job rejoin(List<FeedEvent> saved) {
    return regions.start(west, east, (from, to) -> Roles.rejoin(from, to, saved::add, () -> {}));
  }

  void lose(SimCluster cluster, List<SimNode> nodes) {
    for (SimNode node : nodes) {
      node.crash();
      node.disks().stream().skip(1).forEach(disk -> disk.wipeAllBut(SpareMap.FILE));
      node.start();
    }
    regions.world.await(() -> nodes.stream().allMatch(StandbyScene::waitsForOperator));
    cluster.operator().acceptLoss(nodes);
    regions.world.await(() -> cluster.members().stream().allMatch(SimNode::isWhole));
  }

  private static boolean waitsForOperator(SimNode node) {
    return node.behind().stream()
        .anyMatch(copy -> copy.stage() == ShardStatus.Stage.WAITING_FOR_OPERATOR);
  }

  void awaitPurge(SimCluster cluster) {
    regions.world.await(
        () ->
            cluster.members().stream()
                .allMatch(node -> node.storeOf(0).get(0, KEY.getBytes(UTF_8)) == null));
  }

  void assertRefusesWrites(App app) {
    for (var write : List.of(app.put(KEY, 9), app.putHash(KEY, 9), app.delete(KEY))) {
      assertThatThrownBy(() -> done(write)).hasMessageContainingAll("REFUSED", "read-only");
    }
  }

  Gate stopRaising(Role role) {
    return stopRaising(east, role);
  }

  static Gate stopRaising(SimCluster cluster, Role role) {
    return new Gate(
        cluster,
        message -> message instanceof FeedMessage.RaiseGates raise && raise.gate().role() == role);
  }

  static Gate stop(SimCluster cluster, Class<? extends Message> kind) {
    return new Gate(cluster, kind::isInstance);
  }

  static Predicate<Message> mirrored(Class<? extends Request> kind) {
    return message -> message instanceof Mirrored mirrored && kind.isInstance(mirrored.request());
  }

  <T> T done(CompletableFuture<T> call) {
    return regions.await(call);
  }

  void pass(int millis) {
    regions.world.runFor(Duration.ofMillis(millis));
  }
}
