package io.steadytail.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.ClusterSettings;
import io.steadytail.cluster.admin.AdminClient;
import io.steadytail.cluster.admin.ClusterStatus;
import io.steadytail.cluster.admin.ClusterStatus.NodeStatus;
import io.steadytail.cluster.wire.Links;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Generation;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Message;
import io.steadytail.server.node.Node;
import io.steadytail.sim.cluster.RivalRebuilds;
import io.steadytail.testkit.SimLoop;
import io.steadytail.testkit.SimNetwork;
import io.steadytail.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Simulated machines in three zones, and an operator. Until the map may fork, it checks that no two
 * maps share a version, and that no two placements of a partition share an epoch in one generation.
 */
final class Datacentre {
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  final SimWorld world;
  final SimNetwork network;
  final ClusterSettings settings;
  final List<Machine> machines = new ArrayList<>();
  private final NavigableMap<Long, ClusterMap> maps = new TreeMap<>();
  private final Map<List<Integer>, Placement> placementsByEpoch = new HashMap<>();
  private int operators;

  /** Set it before a control folder is put back to an old copy. */
  boolean mayFork;

  /** Set it before machines are built. */
  int zones = 3;

  /** The nodes that commands can't reach. */
  List<Machine> hiddenFromOperator = List.of();

  Datacentre(long seed, ClusterSettings settings) {
    this.settings = settings;
    world = new SimWorld(seed);
    network = new SimNetwork(world);
    network.addFilter(new RivalRebuilds(() -> mayFork = true));
  }

  /** A healthy cluster whose messages all pass through their codecs. */
  static Datacentre of(long seed, int nodes, ClusterSettings settings) {
    Datacentre centre = new Datacentre(seed, settings);
    centre.network.useCodecs(Node.codecs());
    return centre.found(nodes);
  }

  static Datacentre of(int nodes) {
    return of(1, nodes, ClusterSettings.defaults().withPartitions(32));
  }

  Datacentre found(int nodes) {
    return found(build(nodes));
  }

  Datacentre found(List<Machine> founders) {
    List<Endpoint> all = founders.stream().map(Machine::control).toList();
    founders.forEach(m -> m.start(seeds(), m.equals(founders.getFirst()) ? all : List.of()));
    world.runFor(Duration.ofSeconds(1));
    awaitBalanced();
    return this;
  }

  /** Adds machines without starting them. */
  List<Machine> build(int count) {
    return IntStream.range(0, count).mapToObj(_ -> add("zone-" + machines.size() % zones)).toList();
  }

  /** The same, with a letter for the zone of each. */
  List<Machine> buildIn(String zoneLetters) {
    return zoneLetters.chars().mapToObj(Character::toString).map(this::add).toList();
  }

  private Machine add(String zone) {
    machines.add(new Machine(this, "node-" + machines.size(), zone));
    return machines.getLast();
  }

  void grow(int count) {
    build(count).forEach(Machine::start);
    await(status -> status.balanced() && status.nodes().size() == machines.size());
  }

  Machine node(int index) {
    return machines.get(index);
  }

  Machine named(String name) {
    return machines.stream().filter(m -> m.name.equals(name)).findFirst().orElseThrow();
  }

  List<Machine> membersOf(int partition) {
    return map().placements().get(partition).members().stream()
        .map(id -> named(map().member(id).name()))
        .toList();
  }

  List<Machine> allBut(Machine one) {
    return machines.stream().filter(machine -> !machine.equals(one)).toList();
  }

  List<Machine> running() {
    return machines.stream().filter(machine -> machine.node != null).toList();
  }

  List<Machine> seated() {
    return status().nodes().stream().filter(NodeStatus::seat).map(n -> named(n.name())).toList();
  }

  Machine leader() {
    return named(await(status -> status.leader() != null).leader());
  }

  List<Endpoint> seeds() {
    return machines.stream().limit(12).map(Machine::control).toList();
  }

  ClusterMap map() {
    return maps.lastEntry().getValue();
  }

  Collection<ClusterMap> everyMap() {
    return maps.values();
  }

  void split(List<Machine> side, List<Machine> otherSide) {
    for (Machine machine : side) {
      for (Machine other : otherSide) {
        network.cut(machine.host, other.host);
        network.cut(other.host, machine.host);
      }
    }
  }

  void runFor(int seconds) {
    world.runFor(Duration.ofSeconds(seconds));
  }

  /** Runs one command from a machine that no earlier fault has touched. */
  <T> T command(Function<AdminClient, CompletableFuture<T>> command) {
    SimLoop loop = world.newLoop();
    String host = "operator-" + operators++;
    hiddenFromOperator.forEach(machine -> network.cut(host, machine.host));
    CompletableFuture<T> result =
        command.apply(new AdminClient(loop, network.attach(loop, host), seeds()));
    world.runUntil(result::isDone, PATIENCE);
    loop.kill();
    network.reset(host);
    assertThat(result).isDone();
    return result.join();
  }

  /** Starts a command, and doesn't wait for it. */
  void begin(Function<AdminClient, CompletableFuture<?>> command) {
    SimLoop loop = world.newLoop();
    var _ =
        command.apply(
            new AdminClient(loop, network.attach(loop, "operator-" + operators++), seeds()));
  }

  void tellAll(Message message) {
    SimLoop loop = world.newLoop();
    Links links = new Links(loop, network.attach(loop, "operator-" + operators++), (_, _) -> {});
    machines.forEach(machine -> links.send(machine.control(), message));
  }

  void remove(Machine... nodes) {
    command(admin -> admin.remove(List.of(nodes).stream().map(node -> node.name).toList()));
  }

  /** Nodes have restarted beside a lost disk. Gives the command that must then lose nothing. */
  void vouchForRestarts() {
    String advice = "this loses nothing: steadytail accept-loss ";
    await(now -> now.problems().stream().anyMatch(each -> each.remedy().contains(advice)));
    runFor(5); // Partitions come to ask at different moments.
    String remedy = status().problems().getFirst().remedy();
    assertThat(remedy).contains(advice);
    String names = remedy.substring(remedy.indexOf(advice) + advice.length());
    command(admin -> admin.acceptLoss(List.of(names.split(" "))));
  }

  ClusterStatus status() {
    return command(AdminClient::status);
  }

  ClusterStatus awaitHealthy() {
    return await(ClusterStatus::healthy);
  }

  ClusterStatus awaitBalanced() {
    return await(ClusterStatus::balanced);
  }

  ClusterStatus await(Predicate<ClusterStatus> wanted) {
    long endNanos = world.nowNanos() + PATIENCE.toNanos();
    while (true) {
      runFor(1);
      ClusterStatus status = status();
      if (wanted.test(status)) {
        return status;
      }
      if (world.nowNanos() > endNanos) {
        throw new AssertionError(
            "still %s %s, leader %s, %s moves left, map %s"
                .formatted(
                    status.problems(),
                    status.warnings(),
                    status.leader(),
                    status.movesLeft(),
                    map()));
      }
    }
  }

  void observe(ClusterMap map) {
    if (!maps.isEmpty() && !map.clusterId().equals(map().clusterId())) {
      return;
    }
    if (mayFork) {
      maps.put(map.version(), map);
      return;
    }
    ClusterMap known = maps.putIfAbsent(map.version(), map);
    if (known != null) {
      assertThat(map.equals(known)).as("one map has version %d", map.version()).isTrue();
      return;
    }
    for (int partition = 0; partition < map.placements().size(); partition++) {
      Placement placement = map.placements().get(partition);
      List<Integer> key = List.of(Generation.of(map.version()), partition, placement.epoch());
      assertThat(placementsByEpoch.computeIfAbsent(key, _ -> placement)).isEqualTo(placement);
    }
  }
}
