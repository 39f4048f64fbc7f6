package io.steadytail.sim.cluster;

import static java.util.Objects.requireNonNull;

import io.steadytail.client.CoordinatorSettings;
import io.steadytail.cluster.join.Doorman;
import io.steadytail.cluster.lease.LeaseTerms;
import io.steadytail.cluster.wire.SeatState;
import io.steadytail.core.Invariant;
import io.steadytail.engine.EngineStats;
import io.steadytail.engine.LsmStore;
import io.steadytail.engine.Store;
import io.steadytail.engine.log.HighWater;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.replica.Provenance;
import io.steadytail.replica.ReplicaCounters;
import io.steadytail.replica.ReplicaSettings;
import io.steadytail.replica.ShardReplicas;
import io.steadytail.replica.ShardStatus;
import io.steadytail.server.node.Lane;
import io.steadytail.server.node.Node;
import io.steadytail.server.node.NodeListener;
import io.steadytail.server.node.NodeSettings;
import io.steadytail.testkit.SimDisk;
import io.steadytail.testkit.SimLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One machine: its folders and its clock, and the production node that runs on it, if any. */
public final class SimNode {
  private static final int PORT = 7000;
  private static final Duration SUPERVISOR_DELAY = Duration.ofMillis(200);

  private final SimCluster cluster;
  private final String name;
  private final String zone;
  private List<SimDisk> disks;
  private final List<SimLoop> loops = new ArrayList<>();

  /** By disk, while it runs. */
  private final List<HighWater> logs = new ArrayList<>();

  /** Those of an earlier process, which has been replaced but not killed. */
  private final List<SimLoop> twinLoops = new ArrayList<>();

  private List<Map.Entry<Integer, Placement>> heldAtStop = List.of();
  private @Nullable Node node;
  private boolean started;
  private boolean stopping;
  private boolean destroyed;
  private Provenance files = Provenance.OWN;
  private long clockErrorMillis;
  private int starts;
  private List<Endpoint> seeds = List.of();
  int id = Member.NONE;

  SimNode(SimCluster cluster, String name, String zone, int shards) {
    this.cluster = cluster;
    this.name = name;
    this.zone = zone;
    disks = emptyDisks(1 + shards);
    setClockErrorMillis(0);
  }

  public String name() {
    return name;
  }

  /** {@link Member#NONE} until the map names it. */
  public int id() {
    return id;
  }

  /** The control folder, and then one for each shard. */
  public List<SimDisk> disks() {
    return disks;
  }

  /** The last rollback was by copying files, which a node can tell, and not by a snapshot. */
  public void noteCopiedFiles() {
    files = Provenance.COPIED;
  }

  /** Puts the control folder back, and with it the spare map that would correct it. */
  public void forgetMapsSince(SimDisk.Snapshot controlFolder) {
    disks.getFirst().rollBack(controlFolder);
    OldSpareMap.put(controlFolder, disks.get(1));
  }

  /** An operator says, before the next start, that copied files lack nothing. */
  public void vouchForFiles() {
    files = Provenance.FORCED;
    cluster.operator().openAfterLoss();
  }

  /** Does nothing if it runs already, or is destroyed. */
  public void start() {
    start(List.of());
  }

  void start(List<Endpoint> founders) {
    if (node != null || destroyed) {
      return;
    }
    cluster.history().note(name + " starts");
    starts++;
    seeds = cluster.seeds();
    cluster.mishaps.noteStart(this);
    List<Lane> lanes = new ArrayList<>();
    for (SimDisk disk : disks) {
      SimLoop loop = cluster.world().newLoop();
      loop.setClockErrorMillis(clockErrorMillis);
      Endpoint endpoint = new Endpoint(name, PORT, Endpoint.CONTROL + loops.size());
      loops.add(loop);
      HighWater log = EndMark.take(disk);
      logs.add(log);
      lanes.add(new Lane(loop, cluster.network().attach(loop, endpoint), disk.mount(loop), log));
    }
    Blueprint plan = cluster.blueprint();
    NodeSettings settings =
        new NodeSettings(
            name,
            zone,
            name,
            PORT,
            seeds,
            founders,
            plan.engine(),
            plan.replica(),
            plan.scheduler(),
            CoordinatorSettings.defaults(),
            plan.cluster().withLease(leaseTerms(plan.replica())));
    node = new Node(settings, lanes.getFirst(), lanes.subList(1, lanes.size()), new Supervisor());
    node.maps(0).subscribe(cluster::observe);
    node.noteProvenance(
        files == Provenance.OWN && cluster.hasNoSnapshots ? Provenance.CURRENT : files);
    node.start();
  }

  /** The lease keeps pace with the replicas, but is short enough for a run to wait it out. */
  private static LeaseTerms leaseTerms(ReplicaSettings replica) {
    Duration length = Duration.ofMillis(Math.min(40 * replica.sealAfter().toMillis(), 20_000));
    return new LeaseTerms(length, replica.pingInterval(), replica.sealAfter());
  }

  /** Like {@code kill}: it ends once its peers have sealed, can't, or take too long. */
  public void stop() {
    if (node != null && !stopping) {
      stopping = true;
      cluster.history().note(name + " begins to stop");
      Node leaving = node;
      node.leave(() -> leaving.stop(this::crash));
      Duration patience = cluster.blueprint().replica().sealAfter().multipliedBy(4);
      loops.getFirst().schedule(patience.toNanos(), this::crash);
    }
  }

  /** An orderly stop whose process never ends by itself. */
  public void leaveAndLinger() {
    if (node != null && !stopping) {
      stopping = true;
      cluster.history().note(name + " begins to stop, and lingers");
      node.leave(() -> {});
    }
  }

  public boolean isStopping() {
    return stopping;
  }

  /** Like {@code kill -9}: the page cache survives, and peers see their connections end. */
  public void crash() {
    List<HighWater> ended = cluster.keepsEndMarks ? List.copyOf(logs) : List.of();
    halt();
    for (int i = 0; i < ended.size(); i++) {
      EndMark.leave(disks.get(i), ended.get(i));
    }
    cluster.network().reset(name);
  }

  /** Unsynced writes are torn or lost, and peers hear nothing. */
  public void cutPower() {
    halt();
    disks.forEach(SimDisk::powerLoss);
  }

  /** It never starts again. */
  public void destroy() {
    cutPower();
    destroyed = true;
  }

  /** See {@link SimLoop#assumeNoQueue}. It holds until the node next starts. */
  public void assumeNoQueue() {
    loops.forEach(SimLoop::assumeNoQueue);
  }

  public void pause() {
    loops.forEach(SimLoop::pause);
  }

  /** See {@link SimLoop#holdComputations}. */
  public Runnable holdComputations() {
    List<Runnable> releases = loops.stream().map(SimLoop::holdComputations).toList();
    return () -> releases.forEach(Runnable::run);
  }

  /** See {@link SimLoop#suspend}. */
  public void suspend(boolean bootClockCounts) {
    loops.forEach(loop -> loop.suspend(bootClockCounts));
  }

  public void resume() {
    loops.forEach(SimLoop::resume);
  }

  /**
   * Freezes the process, and gives its name and its address to a machine with empty disks, which is
   * yet to be started. The process keeps its own disks, and its connections.
   */
  public void freezeAsTwin() {
    Invariant.check(isRunning() && !hasTwin(), "one running process becomes the twin");
    pause();
    twinLoops.addAll(loops);
    forgetProcess();
    disks = emptyDisks(disks.size());
  }

  public void thawTwin() {
    twinLoops.forEach(SimLoop::resume);
  }

  public void killTwin() {
    twinLoops.forEach(SimLoop::kill);
    twinLoops.clear();
  }

  public boolean hasTwin() {
    return !twinLoops.isEmpty();
  }

  public void setClockErrorMillis(long errorMillis) {
    clockErrorMillis = errorMillis;
    twinLoops.forEach(loop -> loop.setClockErrorMillis(errorMillis));
    loops.forEach(loop -> loop.setClockErrorMillis(errorMillis));
    cluster.clocks.jumped(name, cluster.world().nowNanos(), errorMillis);
  }

  /**
   * Moves its wall and monotonic clocks ahead together, as a source of time that runs fast does.
   */
  public void leap(Duration ahead) {
    loops.forEach(loop -> loop.leap(ahead.toNanos()));
    cluster.clocks.leapt(name, cluster.world().nowNanos(), ahead.toMillis());
    setClockErrorMillis(clockErrorMillis + ahead.toMillis());
  }

  /** By its own monotonic clock. It must be running. */
  long nowNanos() {
    return loops.getFirst().nowNanos();
  }

  /** Hands its replicas a changed map, which they keep until the next real one. */
  public void showReplicas(UnaryOperator<ClusterMap> change) {
    onEachShard((replicas, map) -> replicas.onMap(change.apply(map)));
  }

  /** Passes the control lane by. */
  public void tellReplicas(Consumer<ShardReplicas> task) {
    onEachShard((replicas, _) -> task.accept(replicas));
  }

  private void onEachShard(BiConsumer<ShardReplicas, ClusterMap> task) {
    Node running = node;
    if (running != null) {
      for (int i = 0; i < disks.size() - 1; i++) {
        int shard = i;
        loops
            .get(1 + shard)
            .execute(
                () -> {
                  ShardReplicas replicas = running.replicas(shard);
                  ClusterMap map = running.maps(shard).current();
                  if (replicas != null && map != null) {
                    task.accept(replicas, map);
                  }
                });
      }
    }
  }

  /** Whether each of its replicas holds the placement that the newest map gives. */
  boolean followsMap() {
    return placements()
        .allMatch(
            held ->
                !held.getValue().holders().contains(id())
                    || held.getValue().equals(cluster.map().placements().get(held.getKey())));
  }

  /**
   * Whether its replicas count a node as a member where the map doesn't, unknown to that node. If
   * the map may have gone back, what they held when they stopped counts too.
   */
  public boolean countsOnUnmapped(SimNode other) {
    return (!started && cluster.mayHaveForgotten() ? heldAtStop.stream() : placements())
        .anyMatch(
            held ->
                held.getValue().members().containsAll(List.of(id, other.id))
                    && !cluster.map().placements().get(held.getKey()).members().contains(other.id));
  }

  public boolean isRunning() {
    return node != null;
  }

  /** Whether its stores are open. */
  public boolean hasStarted() {
    return started;
  }

  /** Whether it is new, and a seed of its is gone and unlisted, and so could be anyone's. */
  boolean awaitsAStaleSeed() {
    return !started
        && cluster.memberNamed(name) == null
        && seeds.stream()
            .filter(seed -> !cluster.seeds().contains(seed))
            .anyMatch(seed -> cluster.memberNamed(seed.host()) == null);
  }

  public int starts() {
    return starts;
  }

  boolean isDestroyed() {
    return destroyed;
  }

  /** Whether it is destroyed, or the map has removed it. */
  public boolean isRetired() {
    return destroyed || (id != Member.NONE && cluster.map().isRemoved(id));
  }

  /** Whether it follows the newest map, and has every value that the map gives it. */
  public boolean isWhole() {
    return started
        && mapVersion() == cluster.map().version()
        && cluster.map().equals(map())
        && behind().isEmpty()
        && followsMap();
  }

  @Nullable SeatState seat() {
    return node == null ? null : node.seat();
  }

  boolean isFull() {
    return engines().anyMatch(EngineStats::diskFull);
  }

  public boolean isSealed() {
    return statuses().anyMatch(status -> status.sealed() > 0);
  }

  public int wholePartitions() {
    return statuses().mapToInt(ShardStatus::whole).sum();
  }

  public int partitionsAlone() {
    return statuses().mapToInt(ShardStatus::alone).sum();
  }

  public List<ShardStatus.Behind> behind() {
    return statuses().flatMap(status -> status.behind().stream()).toList();
  }

  /** The oldest among its shards'. */
  public long mapVersion() {
    return shards()
        .mapToObj(shard -> requireNonNull(node).maps(shard).current())
        .mapToLong(map -> map == null ? 0 : map.version())
        .min()
        .orElse(0);
  }

  @Nullable ClusterMap map() {
    return node == null ? null : node.map();
  }

  /** It must have started. */
  public Store storeOf(int partition) {
    return requireNonNull(requireNonNull(node).store(partition % (disks.size() - 1)));
  }

  /** Since it last started. */
  public long count(ReplicaCounters.Event event) {
    return statuses().mapToLong(status -> status.counters().get(event)).sum();
  }

  /** Since it last started. */
  public long cleanedBytes() {
    return engines().mapToLong(EngineStats::cleanedBytes).sum();
  }

  Endpoint control() {
    return new Endpoint(name, PORT, Endpoint.CONTROL);
  }

  /** Adds this life's counters to the coverage. Call it once a life. */
  void tally() {
    Coverage coverage = cluster.coverage();
    statuses()
        .flatMap(status -> status.counters().toMap().entrySet().stream())
        .forEach(count -> coverage.count("replica: " + words(count.getKey()), count.getValue()));
    engines()
        .forEach(
            engine -> {
              coverage.count("engine: bytes flushed", engine.flushedBytes());
              coverage.count("engine: bytes merged", engine.mergedBytes());
              coverage.count("engine: bytes of log cleaned", engine.cleanedBytes());
              coverage.count("engine: damaged values found", engine.damagedValues());
              coverage.count("engine: disk errors", engine.diskErrors());
            });
  }

  @Override
  public String toString() {
    return name;
  }

  private List<SimDisk> emptyDisks(int count) {
    return Stream.generate(() -> new SimDisk(cluster.world().random().nextLong()))
        .limit(count)
        .toList();
  }

  private void halt() {
    loops.forEach(SimLoop::kill);
    forgetProcess();
    disks.forEach(SimDisk::killProcess);
  }

  private void forgetProcess() {
    tally();
    if (started) {
      heldAtStop = placements().toList();
    }
    node = null;
    started = false;
    stopping = false;
    loops.clear();
    logs.clear();
  }

  private IntStream shards() {
    return IntStream.range(0, started ? disks.size() - 1 : 0);
  }

  private Stream<Map.Entry<Integer, Placement>> placements() {
    return shards()
        .mapToObj(shard -> requireNonNull(requireNonNull(node).replicas(shard)).placements())
        .flatMap(held -> held.entrySet().stream());
  }

  private Stream<ShardStatus> statuses() {
    return shards()
        .mapToObj(shard -> requireNonNull(requireNonNull(node).replicas(shard)).status());
  }

  private Stream<EngineStats> engines() {
    return shards().mapToObj(shard -> ((LsmStore) storeOf(shard)).stats());
  }

  private static String words(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  /** Starts a node again when it gives up, as a service manager would. */
  private final class Supervisor implements NodeListener {
    private final SimLoop control = loops.getFirst();

    @Override
    public void started() {
      started |= !twinLoops.contains(control);
      files = started ? Provenance.OWN : files;
    }

    @Override
    public void failed(String reason) {
      if (twinLoops.contains(control)) {
        cluster.history().note(name + "'s twin stops itself: " + reason);
        cluster.coverage().count("node: replaced, and stopped itself");
        killTwin();
        return;
      }
      cluster.history().note(name + " stops itself: " + reason);
      cluster.releases().onFailure(SimNode.this, reason);
      crash();
      // The map may forget the removal, but the node won't.
      destroyed |= reason.equals(Doorman.removedMessage(name));
      if (!isRetired()) {
        cluster.coverage().count("node: stopped itself, and was started again");
        cluster.world().schedule(SUPERVISOR_DELAY.toNanos(), SimNode.this::start);
      }
    }
  }
}
