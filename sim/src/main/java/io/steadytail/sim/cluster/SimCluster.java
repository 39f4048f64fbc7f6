package io.steadytail.sim.cluster;

import static java.util.Objects.requireNonNull;

import io.steadytail.client.CoordinatorSettings;
import io.steadytail.client.feed.FeedOptions;
import io.steadytail.cluster.raft.SeatCheck;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Generation;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.server.node.Node;
import io.steadytail.sim.history.History;
import io.steadytail.sim.history.Operation.Result;
import io.steadytail.sim.history.Violation;
import io.steadytail.testkit.SimNetwork;
import io.steadytail.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Production nodes and clients in one {@link SimWorld}, with the record of what clients saw. */
public final class SimCluster {
  private static final Duration LOOK_EVERY = Duration.ofMillis(50);
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  final Clocks clocks = new Clocks();
  final Mishaps mishaps = new Mishaps();
  final Values values = new Values();
  final List<SimClient> clients = new ArrayList<>();
  final List<SimConsumer> consumers = new ArrayList<>();
  final Expiries expiries;

  private final Blueprint blueprint;
  private final SimWorld world;
  private final SimNetwork network;
  private final History history;
  private final Operator operator;
  private final Coverage coverage = new Coverage();
  private final Wiretap wiretap = new Wiretap(coverage);
  private final Intents intents = new Intents(this);
  private final MissingDisks missingDisks = new MissingDisks(this);
  private final Releases releases = new Releases(this);
  private final List<SimNode> nodes = new ArrayList<>();
  private final NavigableMap<Long, ClusterMap> maps = new TreeMap<>();

  private @Nullable ClusterMap newest;
  private boolean mayFork;
  private int zones = 1;

  /** Whether nodes know where a crash left their logs. Otherwise each restart is a reboot. */
  boolean keepsEndMarks;

  /** Whether the nodes have {@code snapshots = never}. */
  boolean hasNoSnapshots;

  public SimCluster(long seed, Blueprint blueprint) {
    this(new SimWorld(seed), blueprint);
  }

  /** It has a network of its own, in a world that another cluster may share. */
  public SimCluster(SimWorld world, Blueprint blueprint) {
    this.blueprint = blueprint;
    this.world = world;
    network = new SimNetwork(world);
    history = new History(world);
    expiries = new Expiries(world, clocks);
    operator = new Operator(this);
    network.addFilter(wiretap);
    network.addFilter(intents);
    network.addFilter(mishaps);
    network.addFilter(new RivalRebuilds(this::allowForks));
    if (blueprint.throughCodecs()) {
      network.useCodecs(Node.codecs());
    }
  }

  /** New nodes go to that many zones in turn. */
  public void spreadOver(int zoneCount) {
    zones = zoneCount;
  }

  /** Creates the cluster, and returns once it is whole. */
  public void found() {
    beginFounding();
    world.await(() -> !maps.isEmpty());
    awaitNo(new Convergence(this)::whatIsNotWhole);
  }

  /** Starts the founders. */
  public void beginFounding() {
    for (int i = 0; i < blueprint.nodes(); i++) {
      newNode();
    }
    nodes.forEach(node -> node.start(node == nodes.getFirst() ? seeds() : List.of()));
  }

  /** Starts a blank node, which asks to join. */
  public SimNode addNode() {
    SimNode node = newNode();
    node.start();
    return node;
  }

  public SimClient newClient(CoordinatorSettings settings) {
    return newClient(settings, true);
  }

  /** One that knows no chains reads before most changes, as release 0.5.0 does. */
  public SimClient newClient(CoordinatorSettings settings, boolean knowsChains) {
    clients.add(new SimClient("client" + (clients.size() + 1), this, settings, knowsChains));
    return clients.getLast();
  }

  /** Starts a consumer of the change feed. */
  public SimConsumer newConsumer(FeedOptions options) {
    consumers.add(new SimConsumer("consumer" + (consumers.size() + 1), this, options));
    consumers.getLast().start();
    return consumers.getLast();
  }

  /**
   * Ends every fault, and then throws a {@link Violation} unless the cluster converges, serves
   * every key, and has kept its promises throughout.
   */
  public void finish() {
    finish(false);
  }

  /**
   * @param mayNeedOperator whether partitions may wait for a loss to be accepted, which it then is
   */
  public void finish(boolean mayNeedOperator) {
    new Aftermath(this, wiretap).run(mayNeedOperator);
    releases.checkAtRest();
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

  Intents intents() {
    return intents;
  }

  public Releases releases() {
    return releases;
  }

  public MissingDisks missingDisks() {
    return missingDisks;
  }

  /** The nodes that are not retired, running or not. */
  public List<SimNode> members() {
    return nodes.stream().filter(node -> !node.isRetired() && !lingers(node)).toList();
  }

  /** Whether its own map has removed it, so that it runs only in case its copies are needed. */
  static boolean lingers(SimNode node) {
    ClusterMap own = node.map();
    return own != null && own.isRemoved(node.id());
  }

  /** Retired ones too. */
  List<SimNode> running() {
    return nodes.stream().filter(SimNode::isRunning).toList();
  }

  public Optional<SimNode> named(String name) {
    return nodes.stream().filter(node -> node.name().equals(name)).findFirst();
  }

  public SimNode withId(int id) {
    return nodes.stream().filter(node -> node.id() == id).findFirst().orElseThrow();
  }

  /** The newest that any node has seen, or after a fork, that a running one holds. */
  public ClusterMap map() {
    return requireNonNull(newest);
  }

  /** Whether the map has removed the node, and every other is whole without it. */
  public boolean hasReplaced(SimNode node) {
    return map().isRemoved(node.id())
        && map().placements().stream().noneMatch(held -> held.holders().contains(node.id()))
        && members().stream().allMatch(SimNode::isWhole);
  }

  /** By the rule that {@code status} applies to the map's Raft group. */
  public Optional<String> whatSeatIsNotHealed() {
    List<SimNode> running = members().stream().filter(SimNode::isRunning).toList();
    return SeatCheck.faults(
            map(),
            running.stream().map(SimNode::id).collect(Collectors.toSet()),
            running.stream().map(SimNode::seat).filter(Objects::nonNull).toList())
        .stream()
        .findFirst();
  }

  public Blueprint blueprint() {
    return blueprint;
  }

  public void keepEndMarks() {
    keepsEndMarks = true;
  }

  public void ruleOutSnapshots() {
    hasNoSnapshots = true;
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
    return newest == null ? null : map().named(name);
  }

  /** Call it when a fault takes a node's data. Only that excuses a wait for an operator. */
  public void noteLoss(SimNode node) {
    mishaps.noteLoss(node);
  }

  /** Call it before a control folder is put back to an old copy. */
  public void allowForks() {
    mayFork = true;
    wiretap.allowForks();
  }

  /** Whether the map may lack a change that was committed. */
  boolean mayHaveForgotten() {
    return mayFork || Generation.of(map().version()) > 0;
  }

  /** After a fork, the newest map may have gone with the one node that held it. */
  void forgetStoppedMaps() {
    mapsInUse().findFirst().ifPresent(this::observe);
  }

  /** Hears every map that any node follows. */
  void observe(ClusterMap map) {
    releases.observe(map);
    ClusterMap known = maps.put(map.version(), map);
    if (!map.equals(known)) {
      List<String> members =
          map.members().values().stream()
              .map(m -> m.id() + "=" + m.name() + " " + m.status())
              .toList();
      history.note("map " + map.version() + ": " + members + " " + map.placements());
      if (known != null && !mayFork) {
        throw new Violation("two maps have one version: " + known + " and " + map);
      }
    }
    map.members()
        .values()
        .forEach(member -> named(member.name()).ifPresent(node -> node.id = member.id()));
    newest =
        !mayFork
            ? maps.lastEntry().getValue()
            : Stream.concat(Stream.of(map), mapsInUse())
                .max(Comparator.comparingLong(ClusterMap::version))
                .orElseThrow();
  }

  /** A node that was given up may be cut off for good, with a map that all others forgot. */
  private Stream<ClusterMap> mapsInUse() {
    return nodes.stream()
        .filter(node -> !lingers(node) && !operator.hasCondemned(node))
        .map(SimNode::map)
        .filter(Objects::nonNull);
  }

  private SimNode newNode() {
    String name = String.valueOf((char) ('A' + nodes.size()));
    String zone = "zone-" + nodes.size() % zones;
    nodes.add(new SimNode(this, name, zone, 1 + world.random().nextInt(blueprint.maxShards())));
    return nodes.getLast();
  }

  void awaitNo(Supplier<Optional<String>> trouble) {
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
