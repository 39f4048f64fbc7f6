package io.steadytail.server.process;

import static java.util.Objects.requireNonNull;

import io.steadytail.client.CoordinatorSettings;
import io.steadytail.engine.EngineSettings;
import io.steadytail.engine.EngineStats;
import io.steadytail.engine.Store;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Rights;
import io.steadytail.redis.RedisFront;
import io.steadytail.redis.command.Instance;
import io.steadytail.redis.route.KeyRouter;
import io.steadytail.redis.script.Workers;
import io.steadytail.redis.topology.DealByShard;
import io.steadytail.replica.Provenance;
import io.steadytail.replica.ReplicaSettings;
import io.steadytail.server.config.NodeConfig;
import io.steadytail.server.config.NodeConfig.Insecure;
import io.steadytail.server.cores.Cores;
import io.steadytail.server.node.Lane;
import io.steadytail.server.node.Node;
import io.steadytail.server.node.NodeListener;
import io.steadytail.server.node.NodeSettings;
import io.steadytail.server.observe.Observer;
import io.steadytail.server.security.Security;
import io.steadytail.transport.Access;
import io.steadytail.transport.ClusterId;
import io.steadytail.transport.Listener;
import io.steadytail.transport.NettyLoop;
import io.steadytail.transport.NettyNetwork;
import io.steadytail.transport.Tls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives a {@link Node} real threads, sockets and files, for the life of this process. */
public final class NodeProcess {
  private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);

  private final NodeConfig config;
  private final Consumer<Throwable> onFatal;
  private final ClusterId clusterId = ClusterId.unknown();
  private final Map<Integer, NettyNetwork> networks = new HashMap<>();
  private final List<KeyRouter.Lane> coordinators;
  private final List<NettyLoop> loops = new ArrayList<>();
  private final List<RedisFront> fronts = new ArrayList<>();
  private final CompletableFuture<Failure> failure = new CompletableFuture<>();
  private final Workers workers = Workers.start(MemoryPlan.slackBytes(MemoryPlan.totalBytes()));
  private final Cores cores;
  private final Security security;
  private final DataFolder folder;
  private final Node node;
  private final Instance redis;
  private final Listener listener;
  private final Observer observer;
  private volatile boolean started;

  /**
   * Why a node can't go on.
   *
   * @param dismissed whether it was removed or replaced, and should not be started again
   */
  public record Failure(String reason, boolean dismissed) {}

  /**
   * Starts the node.
   *
   * @param found whether to found a cluster of the seeds, once they all answer
   * @param onFatal hears of a broken invariant, and must end the process
   */
  public NodeProcess(NodeConfig config, boolean found, Consumer<Throwable> onFatal)
      throws IOException {
    this.config = config;
    this.onFatal = onFatal;
    MemoryPlan memory = MemoryPlan.of(config);
    memory.shortfall(MemoryPlan.askedBy(config), Shards.of(config)).ifPresent(LOG::warn);
    security = loadSecurity(config);
    InetSocketAddress address = address(config, security);
    InetSocketAddress httpAddress = httpAddress(config);
    folder = DataFolder.lock(config.data());
    int shards = Shards.of(config);

    Lane control = lane(Endpoint.CONTROL, DataFolder.CONTROL);
    var lanes = new ArrayList<Lane>();
    for (int shard = 0; shard < shards; shard++) {
      lanes.add(lane(shard, "shard-" + shard));
    }
    cores = Cores.deal(lanes.stream().map(Lane::loop).toList());
    node = new Node(settings(shards, memory, found), control, lanes, new Progress(shards, memory));
    node.noteIndexLimit(memory.indexLimit(MemoryPlan.askedBy(config), shards));
    coordinators =
        IntStream.range(0, shards)
            .mapToObj(i -> new KeyRouter.Lane(lanes.get(i).loop(), node.operations(i)))
            .toList();
    redis = new Instance(workers, node::portsUsedAt);
    var entrances = new ArrayList<Listener.Front>();
    for (int shard = 0; shard < shards; shard++) {
      var loop = (NettyLoop) lanes.get(shard).loop();
      int index = shard;
      var router = KeyRouter.ofShard(coordinators, shard, node.maps(shard));
      var front =
          new RedisFront(
              loop,
              router,
              node.maps(shard),
              security.authenticator(),
              () -> Rights.NODE,
              node::id,
              redis.join(loop, () -> stored(index)),
              node.scheduler().pacer(loop)::reportFull);
      fronts.add(front);
      entrances.add(new Listener.Front(loop, front::install));
    }
    listener =
        Listener.open(
            address, security.tls(), security.authenticator(), networks, entrances, onFatal);
    openShardPorts(address, entrances);
    observer =
        Observer.start(
            httpAddress, node, control, redis::latencies, security, config.experiments());
    folder.watch().start(reason -> failure.complete(new Failure(reason, false)));
    Provenance files = folder.provenance();
    if (files == Provenance.COPIED) {
      LOG.warn(
          "{} is a copy, which may be old, so it counts as a lost disk until it has caught up",
          config.data());
    }
    node.noteProvenance(files);
    node.start();
  }

  /** Waits until the node can't go on, and says why. */
  public Failure awaitFailure() {
    return failure.join();
  }

  /**
   * Waits to be sealed out, finishes the Redis commands at hand and closes the stores. Nothing
   * depends on its success.
   */
  public void stop() throws InterruptedException {
    if (failure.isDone()) {
      if (failure.join().dismissed() && hasHandedOver()) {
        finishRedisCommands();
        closeCoordinators();
      }
      return;
    }
    LOG.info("stopping");
    var left = new CountDownLatch(1);
    node.leave(left::countDown);
    if (!left.await(12, TimeUnit.SECONDS)) {
      // The log has closed by now, in a shutdown hook of its own.
      System.err.println(
          "stopping before the others have sealed: restart no other node until this one is back");
    }
    finishRedisCommands();
    var stopped = new CountDownLatch(1);
    observer.close();
    listener.close();
    node.stop(stopped::countDown);
    if (!stopped.await(13, TimeUnit.SECONDS)) {
      LOG.info("stopped without closing the stores");
      return;
    }
    if (started) {
      // A disk that hangs must not hold the exit up.
      Thread.ofPlatform().daemon().start(folder::markAsClosed).join(Duration.ofSeconds(2));
    }
    LOG.info("stopped");
  }

  private Instance.@Nullable Stored stored(int shard) {
    Store store = node.store(shard);
    if (store == null) {
      return null;
    }
    EngineStats stats = store.stats();
    return new Instance.Stored(
        stats.values(),
        stats.expiringValues(),
        stats.indexBytes(),
        stats.cacheBytes(),
        stats.diskBytes());
  }

  private void finishRedisCommands() {
    fronts.stream().map(RedisFront::drain).toList().forEach(CompletableFuture::join);
  }

  /** They may have releases to send. */
  private void closeCoordinators() throws InterruptedException {
    var closed = new CountDownLatch(coordinators.size());
    for (int shard = 0; shard < coordinators.size(); shard++) {
      var coordinator = node.operations(shard);
      coordinators
          .get(shard)
          .loop()
          .execute(
              () -> {
                coordinator.close();
                closed.countDown();
              });
    }
    var _ = closed.await(1, TimeUnit.SECONDS);
  }

  /** Whether it was removed and is empty. Any other must end at once, since it may still vote. */
  private boolean hasHandedOver() {
    var empty = new CompletableFuture<Boolean>();
    node.report(report -> empty.complete(started && report.isRemovedAndEmpty()));
    return empty.completeOnTimeout(false, 1, TimeUnit.SECONDS).join();
  }

  private void openShardPorts(InetSocketAddress own, List<Listener.Front> entrances)
      throws IOException {
    int step = config.addresses().shardPortStep();
    for (int shard = 0; step > 0 && shard < fronts.size(); shard++) {
      var deal = new DealByShard(shard, step);
      int port = deal.portOf(own.getPort());
      if (port > 65_535) {
        throw new IOException(
            "shard " + shard + " can't have port " + port + "; lower 'shard-port-step'");
      }
      listener.alsoOn(
          new InetSocketAddress(own.getAddress(), port),
          new Listener.Front(entrances.get(shard).loop(), fronts.get(shard).installerFor(deal)));
    }
  }

  /** Fails as a start would for these settings, but takes no port and leaves the folder alone. */
  public static void check(NodeConfig config) throws IOException {
    var _ = address(config, loadSecurity(config));
    var _ = httpAddress(config);
  }

  private static Security loadSecurity(NodeConfig config) throws IOException {
    if (config.security().isEmpty()) {
      return Security.OFF;
    }
    NodeConfig.SecurityFiles files = config.security().get();
    String host = config.addresses().advertise();
    return Security.load(
        Tls.ofNode(files.authority(), files.certificate(), files.key(), host), files.users());
  }

  private static InetSocketAddress address(NodeConfig config, Security security)
      throws IOException {
    NodeConfig.Addresses addresses = config.addresses();
    return security.address(
        addresses.listen(),
        addresses.port(),
        addresses.allowInsecure() == Insecure.YES,
        "set tls-ca, tls-certificate, tls-key and users, or 'allow-insecure = yes'");
  }

  private static InetSocketAddress httpAddress(NodeConfig config) throws IOException {
    NodeConfig.Addresses addresses = config.addresses();
    return Security.OFF.address(
        addresses.httpListen(),
        addresses.httpPort(),
        addresses.allowInsecure() != Insecure.NO,
        "the HTTP port has neither, so set 'allow-insecure = http' to expose its figures");
  }

  private Lane lane(int lane, String name) throws IOException {
    var loop = new NettyLoop(name, onFatal);
    loop.setCold(true);
    loops.add(loop);
    var network =
        new NettyNetwork(loop, Node.codecs(), clusterId, new Access(security.tls(), null));
    networks.put(lane, network);
    boolean direct = config.io() == NodeConfig.Io.DIRECT;
    var files = folder.subfolder(name);
    return new Lane(
        loop, network, EpollReadiness.disk(loop, files, direct), folder.highWaterOf(files));
  }

  private NodeSettings settings(int shards, MemoryPlan memory, boolean found) {
    return new NodeSettings(
        config.name(),
        config.zone(),
        config.addresses().advertise(),
        config.addresses().port(),
        config.seeds(),
        found ? config.seeds() : List.of(),
        EngineSettings.defaults(memory.cacheBytes() / shards, memory.indexBytes() / shards),
        ReplicaSettings.defaults().withInterpreter(workers),
        config.background(),
        CoordinatorSettings.defaults().withInterpreter(workers),
        config.cluster());
  }

  private final class Progress implements NodeListener {
    private final int shards;
    private final MemoryPlan memory;

    Progress(int shards, MemoryPlan memory) {
      this.memory = memory;
      this.shards = shards;
    }

    @Override
    public void identified(UUID cluster, int nodeId) {
      clusterId.set(cluster);
      LOG.info("{} is node {} of cluster {}", config.name(), nodeId, cluster);
    }

    @Override
    public void started() {
      started = true;
      NodeConfig.Addresses addresses = config.addresses();
      int joinedWith = requireNonNull(requireNonNull(node.map()).member(node.id())).shards();
      if (joinedWith < shards) {
        LOG.warn(
            "This node joined with {} shards, and its data stays in those. The other {} of 'shards'"
                + " only serve Redis clients. To use more, replace it with a node of a new name",
            joinedWith,
            shards - joinedWith);
        memory.usableBy(joinedWith).shortfall(memory, joinedWith).ifPresent(LOG::warn);
      }
      Thread.ofPlatform().daemon().start(() -> folder.rememberShards(joinedWith));
      Thread.ofPlatform().daemon().start(folder::markAsOriginal);
      LOG.info("serving on {}:{} with {} shards", addresses.listen(), addresses.port(), joinedWith);
      cores.favourLoops(
          node.scheduler()::hasServed, () -> loops.forEach(loop -> loop.setCold(false)));
    }

    @Override
    public CompletableFuture<List<Integer>> portsUsedBy(String client) {
      return redis.portsUsedBy(client);
    }

    @Override
    public void failed(String reason) {
      failure.complete(new Failure(reason, false));
    }

    @Override
    public void dismissed(String reason) {
      failure.complete(new Failure(reason, true));
    }
  }
}
