package io.steadytail.server.process;

import io.steadytail.client.pubsub.Messenger;
import io.steadytail.engine.EngineStats;
import io.steadytail.engine.LsmStore;
import io.steadytail.engine.Store;
import io.steadytail.engine.files.FileDisk;
import io.steadytail.engine.log.HighWater;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Rights;
import io.steadytail.protocol.pubsub.Broker;
import io.steadytail.protocol.pubsub.Envelope;
import io.steadytail.redis.RedisFront;
import io.steadytail.redis.command.Instance;
import io.steadytail.redis.route.KeyRouter;
import io.steadytail.redis.topology.DealByShard;
import io.steadytail.server.node.Lane;
import io.steadytail.server.node.Node;
import io.steadytail.server.node.NodeListener;
import io.steadytail.server.node.NodeSettings;
import io.steadytail.server.observe.Observer;
import io.steadytail.server.security.Security;
import io.steadytail.transport.Access;
import io.steadytail.transport.Authenticator;
import io.steadytail.transport.ClusterId;
import io.steadytail.transport.Listener;
import io.steadytail.transport.NettyLoop;
import io.steadytail.transport.NettyNetwork;
import io.steadytail.transport.Tls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives a {@link Node} real threads, sockets and files. A rehearsal's nodes are made here too,
 * since code that was compiled for other classes would be thrown away at the first real request.
 */
public final class LiveNode {
  /** The folder of one loop, which must exist. */
  public record Folder(Path path, HighWater highWater) {}

  /**
   * What the machine gives a node.
   *
   * @param direct whether files bypass the page cache
   * @param onFatal hears of a broken invariant
   */
  public record Means(
      Folder control,
      List<Folder> shards,
      boolean direct,
      @Nullable Tls tls,
      Authenticator authenticator,
      Consumer<Throwable> onFatal) {}

  /** Nothing listens there. It is a lane so that the sockets that it dials are counted. */
  private static final int MESSENGER_LANE = Integer.MIN_VALUE;

  private final Means means;
  private final ClusterId clusterId;
  private final Map<Integer, NettyNetwork> networks = new HashMap<>();
  private final List<FileDisk> disks = new ArrayList<>();
  private final List<RedisFront> fronts = new ArrayList<>();
  private final List<Listener.Front> entrances = new ArrayList<>();
  private final Lane control;
  private final List<Lane> lanes;
  private final Node node;
  private final Instance redis;
  private @Nullable Listener listener;

  /** It neither listens nor runs yet. {@code progress} must set {@code clusterId}. */
  public LiveNode(NodeSettings settings, Means means, ClusterId clusterId, NodeListener progress) {
    this.means = means;
    this.clusterId = clusterId;
    control = lane(Endpoint.CONTROL, means.control());
    int shards = means.shards().size();
    lanes = IntStream.range(0, shards).mapToObj(i -> lane(i, means.shards().get(i))).toList();
    node = new Node(settings, control, lanes, progress);
    redis = new Instance(settings.coordinator().interpreter(), node::portsUsedAt);
    List<KeyRouter.Lane> coordinators =
        IntStream.range(0, shards)
            .mapToObj(i -> new KeyRouter.Lane(lanes.get(i).loop(), node.operations(i)))
            .toList();
    Messenger messenger = startPubSub(settings.name());
    for (int shard = 0; shard < shards; shard++) {
      addFront(shard, KeyRouter.ofShard(coordinators, shard, node.maps(shard)), messenger);
    }
  }

  /** Each has its own loop, or the broker's queues to slow subscribers would take all buffers. */
  private Messenger startPubSub(String name) {
    NettyNetwork serving = pubSubNetwork(Endpoint.BROKER, "broker", name);
    serving.listen(new Broker(serving.loop()));
    NettyNetwork dialling = pubSubNetwork(MESSENGER_LANE, PubSubLoop.NAME, name);
    return PubSubLoop.start(dialling, lanes.getFirst().loop(), node.maps(0));
  }

  private NettyNetwork pubSubNetwork(int lane, String thread, String name) {
    var loop = new NettyLoop(thread, means.onFatal());
    var access = new Access(means.tls(), null);
    var network = new NettyNetwork(loop, List.of(Envelope.CODEC), clusterId, access);
    network.answerTo(name);
    networks.put(lane, network);
    return network;
  }

  public Node node() {
    return node;
  }

  List<Lane> lanes() {
    return lanes;
  }

  Instance redis() {
    return redis;
  }

  /**
   * @param shardPortStep zero if shards have no ports of their own
   */
  public void listen(InetSocketAddress own, int shardPortStep) throws IOException {
    fronts.forEach(RedisFront::beforePortOpens);
    Listener opened =
        Listener.open(
            own, means.tls(), means.authenticator(), networks, entrances, means.onFatal());
    listener = opened;
    for (int shard = 0; shardPortStep > 0 && shard < fronts.size(); shard++) {
      var deal = new DealByShard(shard, shardPortStep);
      int port = deal.portOf(own.getPort());
      if (port > 65_535) {
        throw new IOException(
            "shard " + shard + " can't have port " + port + "; lower 'shard-port-step'");
      }
      opened.alsoOn(
          new InetSocketAddress(own.getAddress(), port),
          new Listener.Front(entrances.get(shard).loop(), fronts.get(shard).installerFor(deal)));
    }
  }

  /** Opens its HTTP port. */
  public Observer observe(InetSocketAddress address, Security security, boolean experiments)
      throws IOException {
    return Observer.start(address, node, control, redis::latencies, security, experiments);
  }

  void stopListening() {
    if (listener != null) {
      listener.close();
    }
  }

  void finishRedisCommands() {
    fronts.stream().map(RedisFront::drain).toList().forEach(CompletableFuture::join);
  }

  /** They may have releases to send. */
  void closeCoordinators() throws InterruptedException {
    var closed = new CountDownLatch(lanes.size());
    for (int shard = 0; shard < lanes.size(); shard++) {
      var coordinator = node.operations(shard);
      lanes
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

  /** Frees its threads, sockets and files. To its peers that is a crash. */
  public void discard() {
    stopListening();
    for (int shard = 0; shard < lanes.size(); shard++) {
      int index = shard;
      lanes.get(shard).loop().execute(() -> closeStore(index));
    }
    disks.forEach(FileDisk::close);
    networks.values().forEach(network -> network.loop().close());
  }

  private void closeStore(int shard) {
    if (node.store(shard) instanceof LsmStore store) {
      store.close();
    }
  }

  private Lane lane(int lane, Folder folder) {
    var loop = new NettyLoop(String.valueOf(folder.path().getFileName()), means.onFatal());
    var network = new NettyNetwork(loop, Node.codecs(), clusterId, new Access(means.tls(), null));
    networks.put(lane, network);
    disks.add(EpollReadiness.disk(loop, folder.path(), means.direct()));
    return new Lane(loop, network, disks.getLast(), folder.highWater());
  }

  private void addFront(int shard, KeyRouter router, Messenger messenger) {
    var loop = (NettyLoop) lanes.get(shard).loop();
    var front =
        new RedisFront(
            loop,
            router,
            node.maps(shard),
            means.authenticator(),
            () -> Rights.NODE,
            node::id,
            redis.join(loop, () -> stored(shard)).publishingBy(messenger),
            node.scheduler().pacer(loop)::reportFull);
    fronts.add(front);
    entrances.add(new Listener.Front(loop, front::install));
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
}
