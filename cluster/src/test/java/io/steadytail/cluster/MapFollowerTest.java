package io.steadytail.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.plan.FirstMap;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Follow;
import io.steadytail.protocol.map.MapCodec;
import io.steadytail.protocol.map.MapDelta;
import io.steadytail.protocol.map.MapFeed;
import io.steadytail.protocol.map.MapFollower;
import io.steadytail.protocol.map.Member;
import io.steadytail.testkit.SimLoop;
import io.steadytail.testkit.SimNetwork;
import io.steadytail.testkit.SimWorld;
import io.steadytail.testkit.Weather;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Many clients that all start from one seed follow six nodes' feeds. */
class MapFollowerTest {
  private static final int CLIENTS = 120;

  private final SimWorld world = new SimWorld(1);
  private final SimNetwork network = new SimNetwork(world);
  private final List<Member> members =
      IntStream.rangeClosed(1, 6)
          .mapToObj(id -> new Member(id, "n" + id, "z", "h" + id, 1, 1, Member.Status.ACTIVE))
          .toList();
  private final List<SimLoop> loops = new ArrayList<>();
  private final List<MapFeed> feeds = new ArrayList<>();
  private final List<MapFollower> clients = new ArrayList<>();
  private ClusterMap map = FirstMap.of(new UUID(1, 2), members, 64);

  @BeforeEach
  void start() {
    network.useCodecs(List.of(new MapCodec()));
    for (Member member : members) {
      SimLoop loop = world.newLoop();
      MapFeed feed = new MapFeed(loop);
      network.attach(loop, member.control()).listen((link, ask) -> feed.follow(link, (Follow) ask));
      feed.publish(map);
      loops.add(loop);
      feeds.add(feed);
    }
    for (int i = 0; i < CLIENTS; i++) {
      SimLoop loop = world.newLoop();
      clients.add(
          new MapFollower(
              loop, network.attach(loop, "c" + i), List.of(members.getFirst().control())));
    }
    world.runFor(Duration.ofSeconds(3));
  }

  @Test
  void clientsLeaveTheirSeedAndSpreadOverTheNodes() {
    assertThat(members).allMatch(member -> network.connections(member.host()) < CLIENTS / 3);
  }

  @Test
  void aChangeIsPushedOnceToEachClientAsADelta() {
    List<MapDelta> sent = new ArrayList<>();
    network.addFilter(
        (_, _, message, _) -> !(message instanceof MapDelta delta) || sent.add(delta));
    change(feeds);
    assertFollowedWithin(Duration.ofMillis(1));
    assertThat(sent).hasSize(CLIENTS).allMatch(delta -> delta.placements().size() == 1);
  }

  @Test
  void suspicionOnEveryRequestCausesNoStampede() {
    long before = network.messagesSent();
    for (int millis = 0; millis < 10_000; millis++) {
      clients.forEach(MapFollower::suspectStale);
      world.runFor(Duration.ofMillis(1));
    }
    assertThat((network.messagesSent() - before) / (10 * CLIENTS)).isLessThanOrEqualTo(4);
  }

  @Test
  void followersOutliveSourcesThatDieOrFreeze() {
    loops.get(0).kill();
    network.reset("h1");
    loops.get(1).pause();
    change(feeds.subList(2, 6));
    assertFollowedWithin(Duration.ofSeconds(4));
  }

  @Test
  void aSourceThatIsCutOffFromTheClusterIsLeftOnSuspicion() {
    change(feeds.subList(1, 6));
    for (int i = 0; i < 50; i++) {
      clients.stream()
          .filter(client -> !map.equals(client.current()))
          .forEach(MapFollower::suspectStale);
      world.runFor(Duration.ofMillis(100));
    }
    assertFollowedWithin(Duration.ZERO);
  }

  @Test
  void lostAndReorderedDeltasAreMadeUpFor() {
    network.setWeather(Weather.CALM.withLoss(.2).withReordering(.2, 500_000_000));
    for (int i = 0; i < 40; i++) {
      change(feeds);
      world.runFor(Duration.ofMillis(50));
    }
    network.setWeather(Weather.CALM);
    assertFollowedWithin(Duration.ofSeconds(2));
  }

  private void change(List<MapFeed> reached) {
    var next = map.placements().getFirst().aborted();
    map = MapDelta.next(map, List.of(), new TreeMap<>(Map.of(0, next))).applyTo(map);
    reached.forEach(feed -> feed.publish(map));
  }

  private void assertFollowedWithin(Duration time) {
    world.runFor(time);
    assertThat(clients.stream().filter(client -> !map.equals(client.current())).count()).isZero();
  }
}
