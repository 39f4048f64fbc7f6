package io.steadytail.sim.cluster;

import static java.util.Objects.requireNonNull;

import io.steadytail.client.CoordinatorSettings;
import io.steadytail.client.Expiry;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Generation;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.server.node.Node;
import io.steadytail.sim.history.History;
import io.steadytail.sim.history.Operation;
import io.steadytail.sim.history.Operation.Result;
import io.steadytail.sim.history.Violation;
import io.steadytail.testkit.SimDisk;
import io.steadytail.testkit.SimNetwork;
import io.steadytail.testkit.SimWorld;
import io.steadytail.testkit.Weather;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Production nodes and clients in one {@link SimWorld}, with the record of what clients saw. */
public final class SimCluster {
  private static final Duration LOOK_EVERY = Duration.ofMillis(50);
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Duration CALM_TIMEOUT = Duration.ofSeconds(2);

  final Clocks clocks = new Clocks();
  final Values values = new Values();
  final Expiries expiries;

  private final Blueprint blueprint;
  private final SimWorld world;
  private final SimNetwork network;
  private final History history;
  private final Operator operator;
  private final Coverage coverage = new Coverage();
  private final Wiretap wiretap = new Wiretap(coverage);
  private final List<SimNode> nodes = new ArrayList<>();
  private final List<SimClient> clients = new ArrayList<>();
  private final NavigableMap<Long, ClusterMap> maps = new TreeMap<>();

  public SimCluster(long seed, Blueprint blueprint) {
    this.blueprint = blueprint;
    world = new SimWorld(seed);
    network = new SimNetwork(world);
    history = new History(world);
    expiries = new Expiries(world, clocks);
    operator = new Operator(this);
    network.addFilter(wiretap);
    if (blueprint.throughCodecs()) {
      network.useCodecs(Node.codecs());
    }
  }

  /** Creates the cluster, and returns once it is whole. */
  public void found() {
    for (int i = 0; i < blueprint.nodes(); i++) {
      newNode();
    }
    nodes.forEach(node -> node.start(node == nodes.getFirst() ? seeds() : List.of()));
    world.await(() -> !maps.isEmpty());
    awaitNo(new Convergence(this)::whatIsNotWhole);
  }

  /** Starts a blank node, which asks to join. */
  public SimNode addNode() {
    SimNode node = newNode();
    node.start();
    return node;
  }

  public SimClient newClient(CoordinatorSettings settings) {
    clients.add(new SimClient("client" + (clients.size() + 1), this, settings));
    return clients.getLast();
  }

  /**
   * Ends every fault, and then throws a {@link Violation} unless the cluster converges, serves
   * every key, and has kept its promises throughout.
   */
  public void finish() {
    heal();
    expiries.resolve();
    history.check();
    Convergence convergence = new Convergence(this);
    awaitNo(() -> operator.isIdle() ? Optional.empty() : Optional.of("a command never works"));
    awaitNo(
        () ->
            clients.stream()
                .filter(client -> !client.isIdle())
                .map(client -> client.name() + " never gets its answer")
                .findFirst());
    replenish();
    awaitNo(convergence::whatIsNotWhole);
    readAndWrite(false);
    awaitNo(() -> convergence.whatIsNotSettled().or(convergence::whatIsUnreadable));
    readAndWrite(true);
    nodes.forEach(SimNode::tally);
    for (Result result : Result.values()) {
      coverage.count("client: operations " + result, history.count(result));
    }
    coverage.count(
        "map: rebuilt after losing Raft",
        Generation.of(map().version()) - Generation.of(maps.firstKey()));
    coverage.count("run: events", world.eventsRun());
    coverage.count("run: virtual milliseconds", world.nowNanos() / 1_000_000);
  }

  /** The nodes that are not retired, running or not. */
  public List<SimNode> members() {
    return nodes.stream().filter(node -> !node.isRetired()).toList();
  }

  public Optional<SimNode> named(String name) {
    return nodes.stream().filter(node -> node.name().equals(name)).findFirst();
  }

  public SimNode withId(int id) {
    return named(requireNonNull(map().member(id)).name()).orElseThrow();
  }

  /** The newest that any node has seen. */
  public ClusterMap map() {
    return maps.lastEntry().getValue();
  }

  /** Whether the map has removed the node, and every other is whole without it. */
  public boolean hasReplaced(SimNode node) {
    return map().isRemoved(node.id())
        && map().placements().stream().noneMatch(held -> held.holders().contains(node.id()))
        && members().stream().allMatch(SimNode::isWhole);
  }

  public Blueprint blueprint() {
    return blueprint;
  }

  public SimWorld world() {
    return world;
  }

  public SimNetwork network() {
    return network;
  }

  public History history() {
    return history;
  }

  public Operator operator() {
    return operator;
  }

  public Coverage coverage() {
    return coverage;
  }

  List<Endpoint> seeds() {
    return members().stream().map(SimNode::control).toList();
  }

  @Nullable Member memberNamed(String name) {
    return maps.isEmpty() ? null : map().named(name);
  }

  /** Hears every map that any node follows. */
  void observe(ClusterMap map) {
    ClusterMap known = maps.putIfAbsent(map.version(), map);
    if (known == null) {
      List<String> members =
          map.members().values().stream()
              .map(m -> m.id() + "=" + m.name() + " " + m.status())
              .toList();
      history.note("map " + map.version() + ": " + members + " " + map.placements());
    } else if (!known.equals(map) && !Generation.isProvisional(map.version())) {
      throw new Violation("two maps have one version: " + known + " and " + map);
    }
  }

  private SimNode newNode() {
    String name = String.valueOf((char) ('A' + nodes.size()));
    nodes.add(new SimNode(this, name, 1 + world.random().nextInt(blueprint.maxShards())));
    return nodes.getLast();
  }

  private void heal() {
    network.heal();
    network.setWeather(Weather.CALM);
    for (SimNode node : members()) {
      node.disks().forEach(SimDisk::heal);
      node.setClockErrorMillis(0);
      node.resume();
      node.start();
    }
    // Stores look at their free space only once a tick.
    world.runFor(Duration.ofNanos(blueprint.engine().tickNanos()));
  }

  /** Giving up on a node while another drains can leave too few to take the partitions over. */
  private void replenish() {
    long staying =
        members().stream()
            .map(node -> memberNamed(node.name()))
            .filter(member -> member == null || member.status() == Member.Status.ACTIVE)
            .count();
    for (; staying < 3; staying++) {
      addNode();
    }
  }

  /** Reads every key, perhaps writes one too, and checks the history so far. */
  private void readAndWrite(boolean settled) {
    SimClient client = newClient(CoordinatorSettings.defaults());
    world.await(client::hasMap);
    Duration timeout = settled ? CALM_TIMEOUT : PATIENCE;
    List<Operation> operations = new ArrayList<>();
    for (String key : List.copyOf(history.keys())) {
      operations.add(client.get(key, true, timeout, () -> {}));
    }
    if (settled) {
      operations.add(client.put("last", 10, Expiry.NEVER, timeout, () -> {}));
    }
    world.runUntil(client::isIdle, timeout.plus(LOOK_EVERY));
    client.crash();
    history.check();
    for (Operation operation : operations) {
      if (operation.result() != Result.OK) {
        throw new Violation(operation.key(), "fails although the faults have ended: " + operation);
      }
    }
  }

  private void awaitNo(Supplier<Optional<String>> trouble) {
    long endNanos = world.nowNanos() + PATIENCE.toNanos();
    for (Optional<String> found = trouble.get(); found.isPresent(); found = trouble.get()) {
      if (world.nowNanos() > endNanos) {
        wiretap.noteLastStandings(history);
        throw new Violation("does not converge: " + found.get());
      }
      world.runFor(LOOK_EVERY);
    }
  }
}
