package io.steadytail.server.process;

import static java.util.Objects.requireNonNull;

import io.steadytail.client.CoordinatorSettings;
import io.steadytail.engine.EngineSettings;
import io.steadytail.redis.script.Workers;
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
import io.steadytail.transport.ClusterId;
import io.steadytail.transport.Sockets;
import io.steadytail.transport.Tls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The node that this process exists for, with its folder, memory, cores and HTTP port. */
public final class NodeProcess {
  private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);

  private final NodeConfig config;
  private final ClusterId clusterId = ClusterId.unknown();
  private final CompletableFuture<Failure> failure = new CompletableFuture<>();
  private final Workers workers = Workers.start(MemoryPlan.slackBytes(MemoryPlan.totalBytes()));
  private final Cores cores;
  private final Security security;
  private final DataFolder folder;
  private final Node node;
  private final LiveNode live;
  private final Observer observer;
  private final boolean isWarm;
  private volatile boolean started;

  /** What runs once the folder is locked, and before any port is open. */
  public interface WarmUp {
    /** Returns whether the code is compiled by now. */
    boolean run(@Nullable Tls tls) throws IOException;
  }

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
  public NodeProcess(NodeConfig config, boolean found, WarmUp warmUp, Consumer<Throwable> onFatal)
      throws IOException {
    this.config = config;
    MemoryPlan memory = MemoryPlan.of(config);
    memory.shortfall(MemoryPlan.askedBy(config), Shards.of(config)).ifPresent(LOG::warn);
    security = loadSecurity(config);
    InetSocketAddress address = address(config, security);
    InetSocketAddress httpAddress = httpAddress(config);
    folder = DataFolder.lock(config.data());
    int shards = Shards.of(config);

    // A taken port should not be found only after the wait.
    Sockets.requireFree(
        address, "can't listen on %s:%d".formatted(address.getHostString(), address.getPort()));
    Sockets.requireFree(httpAddress, "cannot listen on HTTP port " + httpAddress.getPort());
    isWarm = warmUp.run(security.tls());

    LiveNode.Folder control = subfolder(DataFolder.CONTROL);
    var stores = new ArrayList<LiveNode.Folder>();
    for (int shard = 0; shard < shards; shard++) {
      stores.add(subfolder("shard-" + shard));
    }
    boolean direct = config.io() == NodeConfig.Io.DIRECT;
    live =
        new LiveNode(
            settings(shards, memory, found),
            new LiveNode.Means(
                control, stores, direct, security.tls(), security.authenticator(), onFatal),
            clusterId,
            new Progress(shards, memory));
    node = live.node();
    List<Lane> lanes = live.lanes();
    cores = Cores.deal(lanes.stream().map(Lane::loop).toList());
    node.noteIndexLimit(memory.indexLimit(MemoryPlan.askedBy(config), shards));
    live.listen(address, config.addresses().shardPortStep());
    observer = live.observe(httpAddress, security, config.experiments());
    folder.watch().start(reason -> failure.complete(new Failure(reason, false)));
    Provenance files = folder.provenance();
    if (files == Provenance.COPIED) {
      LOG.warn(
          "{} is a copy, which may be old, so it counts as a lost disk until it has caught up",
          config.data());
    }
    for (int shard = 0; shard < shards; shard++) {
      int index = shard;
      var loop = lanes.get(shard).loop();
      var turns = new BeatTurns(loop, node.scheduler().pacer(loop));
      Thread.ofPlatform()
          .daemon()
          .name("beat-" + shard)
          .start(() -> folder.keepMarks(index, turns::await));
    }
    boolean isPromised =
        files == Provenance.OWN && config.snapshots() == NodeConfig.Snapshots.NEVER;
    node.noteProvenance(isPromised ? Provenance.CURRENT : files);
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
        live.finishRedisCommands();
        live.closeCoordinators();
      }
      return;
    }
    LOG.info("stopping");
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(25);
    var left = new CountDownLatch(1);
    node.leave(left::countDown);
    if (!left.await(12, TimeUnit.SECONDS)) {
      // The log has closed by now, in a shutdown hook of its own.
      System.err.println(
          "stopping before the others have sealed: restart no other node until this one is back");
    }
    live.finishRedisCommands();
    var stopped = new CountDownLatch(1);
    observer.close();
    live.stopListening();
    node.stop(stopped::countDown);
    if (!stopped.await(13, TimeUnit.SECONDS)) {
      LOG.info("stopped without closing the stores");
      return;
    }
    // A slow disk gets all the time that is left, but one that hangs must not hold the exit up.
    long waitNanos = Math.max(deadlineNanos - System.nanoTime(), TimeUnit.SECONDS.toNanos(2));
    Thread.ofPlatform().daemon().start(folder::markAsClosed).join(Duration.ofNanos(waitNanos));
    LOG.info("stopped");
  }

  /** Whether it was removed and is empty. Any other must end at once, since it may still vote. */
  private boolean hasHandedOver() {
    var empty = new CompletableFuture<Boolean>();
    node.report(report -> empty.complete(started && report.isRemovedAndEmpty()));
    return empty.completeOnTimeout(false, 1, TimeUnit.SECONDS).join();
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

  private LiveNode.Folder subfolder(String name) throws IOException {
    Path files = folder.subfolder(name);
    return new LiveNode.Folder(files, folder.highWaterOf(files));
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
      cores.favourLoops(node.scheduler()::hasServed, isWarm);
    }

    @Override
    public CompletableFuture<List<Integer>> portsUsedBy(String client) {
      return live.redis().portsUsedBy(client);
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
