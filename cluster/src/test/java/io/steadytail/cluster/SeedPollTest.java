package io.steadytail.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.cluster.admin.AdminClient;
import io.steadytail.cluster.plan.FirstMap;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Follow;
import io.steadytail.protocol.map.MapFeed;
import io.steadytail.protocol.map.MapFollower;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.testkit.SimLoop;
import io.steadytail.testkit.SimNetwork;
import io.steadytail.testkit.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The address c has passed from our cluster to another (R10). */
class SeedPollTest {
  private final SimWorld world = new SimWorld(1);
  private final SimNetwork network = new SimNetwork(world);
  private final ClusterMap ours = mapOf(1, "a", "b", "c");
  private final ClusterMap stray = mapOf(2, "c", "y", "z");

  @Test
  void aStraySeedNeverWinsTheRace() {
    serve(ours, "a");
    serve(ours, "b");
    serve(stray, "c");
    List<MapFollower> clients = Stream.generate(() -> follow("a", "b", "c")).limit(50).toList();
    world.runFor(Duration.ofMillis(100));

    assertThat(clients).allMatch(client -> ours.equals(client.current()));
  }

  @Test
  void aStraySeedIsNotServedWhileOursAreDownOrFrozen() {
    serve(ours, "a").pause();
    serve(stray, "c");
    MapFollower client = follow("a", "b", "c");
    world.runFor(Duration.ofSeconds(30));
    assertThat(client.current()).isNull();
    assertThat(client.doubt()).contains("too few seeds", "a:1 is silent", "c:1 is in");
    assertThat(client.awaitsSeeds()).isTrue();

    serve(ours, "b");
    world.runFor(Duration.ofSeconds(1));
    assertThat(client.current()).isEqualTo(ours);
  }

  @Test
  void oneSeedIsEnoughIfItsMapListsTheOthers() {
    serve(ours, "a");
    MapFollower client = follow("a", "b", "c");
    world.runFor(Duration.ofMillis(100));

    assertThat(client.current()).isEqualTo(ours);
  }

  @Test
  void seedsThatHaveYetToJoinDoNotHoldAClientUp() {
    serve(ours, "a");
    MapFollower client = follow("a", "b", "c", "d", "e", "f", "g");
    world.runFor(Duration.ofMillis(100));

    assertThat(client.current()).isEqualTo(ours);
  }

  @Test
  void mostSeedsAreEnoughUnderOtherNames() {
    serve(ours, "alias1");
    serve(ours, "alias2");
    MapFollower client = follow("alias1", "alias2", "alias3");
    world.runFor(Duration.ofMillis(100));

    assertThat(client.current()).isEqualTo(ours);
  }

  @Test
  void seedsThatAreSplitEvenlyAreNamedAndNeitherClusterIsUsed() {
    serve(ours, "a");
    serve(stray, "y");
    MapFollower client = follow("a", "y");
    SimLoop loop = world.newLoop();
    var status = new AdminClient(loop, network.attach(loop, "admin"), seeds("a", "y")).status();
    world.runFor(Duration.ofSeconds(10));

    assertThat(client.current()).isNull();
    assertThat(client.doubt())
        .contains("different clusters", "a:1 is in " + ours.clusterId())
        .contains("y:1 is in " + stray.clusterId());
    assertThatThrownBy(() -> status.getNow(null)).hasMessageContaining("different clusters");
  }

  private SimLoop serve(ClusterMap map, String host) {
    SimLoop loop = world.newLoop();
    MapFeed feed = new MapFeed(loop);
    network
        .attach(loop, seeds(host).getFirst())
        .listen(
            (link, ask) -> {
              if (ask instanceof Follow follow) {
                feed.follow(link, follow);
              }
            });
    feed.publish(map);
    return loop;
  }

  private MapFollower follow(String... hosts) {
    SimLoop loop = world.newLoop();
    return new MapFollower(loop, network.attach(loop, "client"), seeds(hosts));
  }

  private static List<Endpoint> seeds(String... hosts) {
    return Stream.of(hosts).map(host -> new Endpoint(host, 1, Endpoint.CONTROL)).toList();
  }

  private static ClusterMap mapOf(int cluster, String... hosts) {
    List<Member> members =
        IntStream.range(0, hosts.length)
            .mapToObj(i -> new Member(i + 1, "n" + i, "z", hosts[i], 1, 1, Member.Status.ACTIVE))
            .toList();
    return FirstMap.of(new UUID(1, cluster), members, 4);
  }
}
