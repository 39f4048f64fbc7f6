package io.steadytail.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.cluster.ClusterSettings;
import io.steadytail.cluster.join.ClusterName;
import io.steadytail.cluster.join.Founder;
import io.steadytail.cluster.wire.Control;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.testkit.SimLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A node's settings, not its seeds, say which cluster it is in (R10). */
class ClusterNameTest {
  private static final ClusterName LIVE = new ClusterName("live", true);
  private static final ClusterName STAGING = new ClusterName("staging", true);
  private static final ClusterName MISSING = new ClusterName("", true);

  private final Datacentre centre = new Datacentre(1, ClusterSettings.defaults().withPartitions(8));

  @Test
  void twoStaleSeedsDoNotTakeInANodeThatWaitsForInit() {
    List<Machine> live = build(3, LIVE);
    Machine node = live.get(2);
    centre.allBut(node).forEach(Machine::start);

    assertTwoStaleSeedsLeaveAlone(node, STAGING);

    init(live).join();
    assertThat(node.node.map().name()).isEqualTo("live");
  }

  @Test
  void norANewNodeWhoseClusterIsSilent() {
    List<Machine> live = found(LIVE);
    live.forEach(Machine::freeze);
    Machine node = build(1, LIVE).getFirst();

    assertTwoStaleSeedsLeaveAlone(node, STAGING);

    live.forEach(Machine::thaw);
    centre.runFor(30);
    assertThat(node.started).isTrue();
    assertThat(node.node.map().name()).isEqualTo("live");
  }

  @Test
  void norDoThoseOfAClusterWithoutAName() {
    found(LIVE).forEach(Machine::freeze);

    assertTwoStaleSeedsLeaveAlone(build(1, LIVE).getFirst(), ClusterName.NONE);
  }

  @Test
  void aNodeJoinsItsClusterThoughMostOfItsSeedsAreInAnother() {
    List<Machine> live = found(LIVE);
    List<Machine> seeds = new ArrayList<>(otherCluster(STAGING));
    seeds.add(live.get(0));
    seeds.add(live.get(1));
    Machine node = build(1, LIVE).getFirst();

    node.start(controls(seeds), List.of());
    centre.runFor(10);

    assertThat(node.started).isTrue();
    assertThat(node.node.map().name()).isEqualTo("live");
  }

  @Test
  void aMemberRestartsThoughAllItsSeedsHavePassedToAnotherCluster() {
    Machine node = found(LIVE).getFirst();
    List<Endpoint> stale = controls(otherCluster(STAGING));
    node.kill();

    node.start(stale, List.of());
    centre.runFor(60);

    assertThat(node.failure).isNull();
    assertThat(node.started).isTrue();
  }

  @Test
  void aHelloForAnotherClusterMakesNoMember() {
    found(LIVE);
    var stray = new Member(Member.NONE, "stray", "zone", "stray", 1, 1, Member.Status.ACTIVE);

    centre.tellAll(new Control.Hello(stray, STAGING, 1, false));
    centre.runFor(5);
    assertThat(centre.map().named("stray")).isNull();

    centre.tellAll(new Control.Hello(stray, LIVE, 1, false));
    centre.runFor(5);
    assertThat(centre.map().named("stray")).isNotNull();
  }

  @Test
  void aFolderFromAnotherClusterIsRefusedWithoutAnySeedsWord() {
    Machine node = found(LIVE).getFirst();
    centre.machines.forEach(Machine::kill);
    node.cluster = STAGING;

    node.start();
    centre.runFor(1);

    assertThat(node.failure)
        .isEqualTo("this folder belongs to the cluster 'live', not to 'staging'");
  }

  @Test
  void onlyAnEmptyNodeBeyondLoopbackNeedsTheName() {
    Machine member = found(LIVE).getFirst();
    member.kill();
    member.cluster = MISSING;
    Machine exposed = build(1, MISSING).getFirst();
    Machine local = build(1, ClusterName.NONE).getFirst();

    List.of(member, exposed, local).forEach(Machine::start);
    centre.runFor(10);

    assertThat(member.started).isTrue();
    assertThat(local.started).isTrue();
    assertThat(exposed.failure).contains("set 'cluster = live'");
    assertThat(centre.map().named(exposed.name)).isNull();
  }

  @Test
  void initNeedsOneNameOnEveryNode() {
    List<Machine> nodes = build(3, LIVE);
    Machine odd = nodes.getLast();
    odd.cluster = MISSING;
    nodes.forEach(Machine::start);
    assertThatThrownBy(init(nodes)::join).hasMessageContaining("node-2 listens beyond loopback");

    restart(odd, STAGING);
    assertThatThrownBy(init(nodes)::join)
        .hasMessageContaining("node-0 has 'live', and node-2 has 'staging'");
  }

  @Test
  void aClusterFromBeforeNamesTakesEmptyNodesUntilMostOfItsNodesGiveItOne() {
    List<Machine> nodes = found(ClusterName.NONE);
    Machine added = build(1, MISSING).getFirst();
    added.start();
    centre.runFor(10);
    assertThat(added.started).isTrue();
    centre.awaitBalanced();

    restart(added, new ClusterName("lvie", true));
    restart(nodes.get(0), LIVE);
    restart(nodes.get(1), LIVE);
    assertThat(centre.map().name()).isEmpty();

    nodes.get(2).kill();
    nodes.get(2).wipe();
    restart(nodes.get(2), LIVE);
    centre.awaitHealthy();
    assertThat(centre.status().clusterName()).isEqualTo("live");
  }

  private void assertTwoStaleSeedsLeaveAlone(Machine node, ClusterName theirs) {
    List<Machine> stale = otherCluster(theirs).subList(0, 2);
    List<Endpoint> seeds = new ArrayList<>(centre.seeds());
    seeds.addAll(controls(stale));

    node.start(seeds, List.of());
    centre.runFor(20);

    assertThat(stale.getFirst().node.map().named(node.name)).isNull();
    assertThat(node.failure).isNull();
  }

  private void restart(Machine node, ClusterName name) {
    node.kill();
    node.cluster = name;
    node.start();
    centre.runFor(10);
  }

  private List<Machine> build(int count, ClusterName name) {
    List<Machine> nodes = centre.build(count);
    nodes.forEach(node -> node.cluster = name);
    return nodes;
  }

  private List<Machine> found(ClusterName name) {
    List<Machine> nodes = build(3, name);
    nodes.forEach(Machine::start);
    init(nodes).join();
    centre.awaitHealthy();
    return nodes;
  }

  private List<Machine> otherCluster(ClusterName name) {
    List<Machine> others = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      others.add(new Machine(centre, "other-" + i, "zone-" + i));
      others.getLast().cluster = name;
    }
    others.forEach(machine -> machine.start(controls(others), List.of()));
    init(others).join();
    return others;
  }

  private CompletableFuture<ClusterMap> init(List<Machine> nodes) {
    SimLoop loop = centre.world.newLoop();
    CompletableFuture<ClusterMap> result =
        new Founder(loop, centre.network.attach(loop, "init"))
            .found(controls(nodes), 8, Duration.ofSeconds(5));
    centre.runFor(6);
    assertThat(result).isDone();
    return result;
  }

  private static List<Endpoint> controls(List<Machine> nodes) {
    return nodes.stream().map(Machine::control).toList();
  }
}
