package io.steadytail.cli.rehearsal;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.steadytail.client.CoordinatorSettings;
import io.steadytail.cluster.ClusterSettings;
import io.steadytail.cluster.join.ClusterName;
import io.steadytail.engine.EngineSettings;
import io.steadytail.engine.log.HighWater;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Placement.Phase;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.replica.ReplicaSettings;
import io.steadytail.replica.ShardStatus;
import io.steadytail.scheduler.SchedulerSettings;
import io.steadytail.server.node.NodeListener;
import io.steadytail.server.node.NodeReport;
import io.steadytail.server.node.NodeSettings;
import io.steadytail.server.observe.Observer;
import io.steadytail.server.process.LiveNode;
import io.steadytail.server.security.Security;
import io.steadytail.transport.ClusterId;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Small, quick nodes inside this process, on loopback ports and in a folder of their own. Its name
 * is random, so no other node or client can take it for theirs (R10). One thread uses it.
 */
final class ScratchCluster implements AutoCloseable {
  static final String HOST = "127.0.0.1";
  private static final int FOUNDERS = 3;
  private static final int KIB = 1 << 10;
  private static final int MIB = 1 << 20;

  private static final ReplicaSettings REPLICAS =
      new ReplicaSettings(
          Duration.ofMillis(100),
          Duration.ofMillis(250),
          Duration.ofMillis(500),
          Duration.ofMillis(500),
          Duration.ofSeconds(2),
          Duration.ofSeconds(5),
          256,
          100_000,
          0.8,
          1024);

  private final Path folder;
  private final Cast cast;
  private final ScratchSecurity security;
  private final Consumer<Throwable> onFatal;
  private final ClusterName name = new ClusterName("rehearsal-" + UUID.randomUUID(), true);
  private final List<Endpoint> addresses = new ArrayList<>();
  private final Map<Integer, LiveNode> running = new TreeMap<>();

  ScratchCluster(Path folder, Cast cast, ScratchSecurity security, Consumer<Throwable> onFatal) {
    this.folder = folder;
    this.cast = cast;
    this.security = security;
    this.onFatal = onFatal;
  }

  static InetSocketAddress loopback(int port) {
    return new InetSocketAddress(InetAddress.ofLiteral(HOST), port);
  }

  void found() throws IOException {
    for (int node = 0; node < FOUNDERS; node++) {
      addresses.add(freeAddress());
    }
    for (int node = FOUNDERS - 1; node >= 0; node--) {
      start(node, node == 0 ? seeds() : List.of());
    }
  }

  List<Endpoint> seeds() {
    return List.copyOf(addresses);
  }

  void crash(int node) {
    LiveNode gone = running.remove(node);
    if (gone != null) {
      gone.discard();
    }
  }

  void restart(int node) throws IOException {
    start(node, List.of());
  }

  void addNode() throws IOException {
    addresses.add(freeAddress());
    start(addresses.size() - 1, List.of());
  }

  /** Asks a node for what monitoring does, since the first answers load hundreds of classes. */
  void monitor() throws IOException {
    try (Observer observer =
        requireNonNull(running.get(0)).observe(loopback(0), Security.OFF, false)) {
      for (String path : List.of("/metrics", "/stats", "/ready")) {
        try (var http = new Socket(Proxy.NO_PROXY)) {
          http.connect(loopback(observer.port()));
          http.getOutputStream().write(("GET " + path + " HTTP/1.0\r\n\r\n").getBytes(US_ASCII));
          var _ = http.getInputStream().readAllBytes();
        }
      }
    }
  }

  /** Whether every running node holds its partitions in full. */
  boolean isSettled() {
    return running.values().stream().allMatch(ScratchCluster::isSettled);
  }

  /** The rest would follow slowly, since a leader spaces moves out while nodes are strained. */
  boolean hasMovedAPartition() {
    ClusterMap map = requireNonNull(running.get(0)).node().map();
    int newcomer = requireNonNull(running.get(FOUNDERS)).node().id();
    return requireNonNull(map).placements().stream()
        .anyMatch(each -> each.phase() == Phase.STABLE && each.members().contains(newcomer));
  }

  boolean isSealed() {
    return running.values().stream()
        .allMatch(node -> statusOf(node).stream().allMatch(shard -> shard.sealed() > 0));
  }

  @Override
  public void close() {
    List.copyOf(running.keySet()).forEach(this::crash);
  }

  private static boolean isSettled(LiveNode node) {
    List<ShardStatus> shards = statusOf(node);
    return !shards.isEmpty()
        && shards.stream().allMatch(shard -> shard.whole() > 0 && shard.behind().isEmpty());
  }

  private static List<ShardStatus> statusOf(LiveNode node) {
    var status = new CompletableFuture<List<ShardStatus>>();
    node.node()
        .report(
            report ->
                status.complete(report.shards().stream().map(NodeReport.Shard::status).toList()));
    return status.completeOnTimeout(List.of(), 1, TimeUnit.SECONDS).join();
  }

  private void start(int node, List<Endpoint> founders) throws IOException {
    String nodeName = "rehearsal-" + node;
    var shards = new ArrayList<LiveNode.Folder>();
    for (int shard = 0; shard < cast.shards(); shard++) {
      shards.add(subfolder(nodeName, "scratch-" + shard));
    }
    int port = addresses.get(node).port();
    var id = ClusterId.unknown();
    var live =
        new LiveNode(
            new NodeSettings(
                nodeName,
                "zone-" + node,
                HOST,
                port,
                seeds(),
                founders,
                engine(),
                REPLICAS,
                SchedulerSettings.defaults(),
                CoordinatorSettings.defaults(),
                ClusterSettings.defaults().withName(name).withPartitions(16)),
            new LiveNode.Means(
                subfolder(nodeName, "scratch-control"),
                shards,
                cast.direct(),
                security.tls(),
                security.authenticator(),
                onFatal),
            id,
            new Progress(id));
    running.put(node, live);
    live.listen(loopback(port), 0);
    live.node().start();
  }

  private LiveNode.Folder subfolder(String node, String lane) throws IOException {
    return new LiveNode.Folder(
        Files.createDirectories(folder.resolve(node).resolve(lane)), new HighWater());
  }

  /** So small that values are read from the disk, and the log is cleaned, within seconds. */
  private static EngineSettings engine() {
    EngineSettings usual = EngineSettings.defaults(MIB, 16 * MIB);
    return new EngineSettings(
        usual.cacheBytes(),
        usual.indexBytes(),
        usual.offHeap(),
        64 * KIB,
        usual.sliceBytes(),
        usual.minSegmentBytes(),
        512 * KIB,
        usual.maxPendingBytes(),
        usual.commitIntervalNanos(),
        MIB,
        usual.spaceRatio(),
        usual.tickNanos() / 5,
        usual.scrubPauseNanos() / 60,
        usual.scrubBytesPerSecond());
  }

  private static Endpoint freeAddress() throws IOException {
    try (var socket = new ServerSocket()) {
      socket.bind(loopback(0));
      return new Endpoint(HOST, socket.getLocalPort(), Endpoint.CONTROL);
    }
  }

  private final class Progress implements NodeListener {
    private final ClusterId id;

    Progress(ClusterId id) {
      this.id = id;
    }

    @Override
    public void identified(UUID cluster, int nodeId) {
      id.set(cluster);
    }

    @Override
    public void failed(String reason) {
      onFatal.accept(new IOException(reason));
    }
  }
}
