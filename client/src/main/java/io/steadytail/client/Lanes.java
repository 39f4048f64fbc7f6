package io.steadytail.client;

import io.steadytail.client.latency.Latencies;
import io.steadytail.protocol.feed.FeedCodec;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.LocalMap;
import io.steadytail.protocol.map.MapCodec;
import io.steadytail.protocol.map.MapFollower;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.net.Codec;
import io.steadytail.protocol.pubsub.Envelope;
import io.steadytail.protocol.quorum.QuorumCodec;
import io.steadytail.transport.ClusterId;
import io.steadytail.transport.NettyLoop;
import io.steadytail.transport.NettyNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A client's loops. The first follows the map, and passes it to the others. */
final class Lanes {
  private static final Logger LOG = LoggerFactory.getLogger(SteadytailClient.class);

  /** A refusal by one seed may be that seed's fault, so the others get this long to accept. */
  private static final long REFUSAL_PATIENCE_NANOS = 1_500_000_000;

  private final ClientSettings settings;
  private final ClusterId cluster;
  private final @Nullable NettyLoop[] loops;
  private final List<Lane> lanes;
  private final List<LocalMap> maps = new ArrayList<>();
  private final NettyNetwork firstNetwork;
  private final MapFollower follower;
  private final CountDownLatch awaitingMap;
  private final AtomicBoolean suspicious = new AtomicBoolean();
  private volatile @Nullable Throwable fault;
  private volatile @Nullable Thread keeper;
  private volatile @Nullable ClusterMap map;
  private volatile CoordinatorStats uncounted = CoordinatorStats.ZERO;
  private volatile Latencies untimed = Latencies.NONE;
  private volatile KeyLanes deal = new KeyLanes(1, 1, 1);

  private Lanes(ClientSettings settings, ClusterId cluster, @Nullable ClusterMap known) {
    this.settings = settings;
    this.cluster = cluster;
    loops = new NettyLoop[settings.loops()];
    try {
      List<Codec> codecs =
          List.of(new QuorumCodec(), new MapCodec(), new FeedCodec(), Envelope.CODEC);
      List<NettyNetwork> networks = new ArrayList<>();
      for (int i = 0; i < loops.length; i++) {
        NettyLoop loop = NettyLoop.forCallers("steadytail-client-" + i, this::onThrown);
        loops[i] = loop;
        networks.add(new NettyNetwork(loop, codecs, cluster, settings.security()));
      }
      firstNetwork = networks.getFirst();
      follower = new MapFollower(firstNetwork.loop(), firstNetwork, settings.seeds(), known);
      awaitingMap = new CountDownLatch(networks.size());
      List<Lane> made = new ArrayList<>();
      for (NettyNetwork network : networks) {
        maps.add(new LocalMap(this::suspectStale));
        made.add(new Lane(network, settings.loops(), maps.getLast(), settings.coordinator()));
      }
      lanes = List.copyOf(made);
      if (known != null) {
        share(known);
      }
      firstNetwork.loop().execute(() -> follower.subscribe(this::share));
    } catch (RuntimeException | Error failure) {
      abandon(failure);
      stopLoops();
      throw failure;
    }
  }

  /** Returns once every lane has a map. */
  static Lanes connect(ClientSettings settings) {
    Lanes lanes = new Lanes(settings, ClusterId.unknown(), null);
    try {
      lanes.awaitMap();
      lanes.warnOfUnknownZone();
      return lanes;
    } catch (RuntimeException failure) {
      lanes.close();
      throw failure;
    }
  }

  /** New lanes for the same cluster, which take over only the map and the counts. */
  Lanes successor() {
    CoordinatorStats inherited = CoordinatorStats.ZERO.minus(stats());
    Lanes next = new Lanes(settings, cluster, map());
    next.uncounted = inherited;
    next.untimed = Latencies.NONE.minus(latencies());
    return next;
  }

  /** Gives up on every loop's state. It allocates nothing, since the heap may be full. */
  void abandon(Throwable cause) {
    for (NettyLoop loop : loops) {
      if (loop != null) {
        loop.abandon();
      }
    }
    if (fault == null) {
      fault = cause;
      LockSupport.unpark(keeper);
    }
  }

  boolean isAbandoned() {
    return fault != null;
  }

  /** Why they were abandoned, if they were. */
  @Nullable Throwable fault() {
    return fault;
  }

  String whyAbandoned() {
    return "the client had to restart its loops: " + fault;
  }

  /** Returns whether nothing is left of abandoned lanes. */
  boolean endDirectCalls() {
    boolean all = true;
    for (Lane lane : lanes) {
      all &= lane.endDirectCalls(whyAbandoned());
    }
    return all;
  }

  void wakeIfAbandoned(Thread thread) {
    keeper = thread;
  }

  /** Closes the loops without waiting for them, since one may be stuck. */
  void stopLoops() {
    for (NettyLoop loop : loops) {
      if (loop != null) {
        Future<?> unused = loop.eventLoop().shutdownGracefully(0, 2, TimeUnit.SECONDS);
      }
    }
  }

  /** For a thread that must go on whatever happens. */
  static void log(String what, Throwable cause) {
    try {
      LOG.error(what, cause);
    } catch (Throwable ignored) {
      // There is nowhere else to say it.
    }
  }

  /** An exception may be that of an application's code on a lane, but an error strikes anywhere. */
  private void onThrown(Throwable cause) {
    if (cause instanceof Error) {
      abandon(cause);
    } else {
      log("a callback failed", cause);
    }
  }

  List<Lane> all() {
    return lanes;
  }

  ClusterMap map() {
    return Objects.requireNonNull(map);
  }

  CoordinatorStats stats() {
    return lanes.stream()
        .map(lane -> lane.coordinator().stats())
        .reduce(CoordinatorStats.ZERO, CoordinatorStats::plus)
        .minus(uncounted);
  }

  Latencies latencies() {
    return lanes.stream()
        .map(lane -> lane.latencies().snapshot())
        .reduce(Latencies.NONE, Latencies::plus)
        .minus(untimed);
  }

  void countFromNow() {
    untimed = untimed.plus(latencies());
    uncounted = uncounted.plus(stats());
  }

  /** For calls on many keys. Those that one thread makes together go to one lane. */
  Lane next(long deadlineNanos) {
    return lanes.get(
        Math.floorMod(Thread.currentThread().threadId() + (deadlineNanos >> 18), lanes.size()));
  }

  Lane of(byte[] key) {
    return lanes.get(indexOf(key));
  }

  int indexOf(byte[] key) {
    return deal.laneOf(key);
  }

  boolean inLoop() {
    for (Lane lane : lanes) {
      if (lane.loop().inLoop()) {
        return true;
      }
    }
    return false;
  }

  void close() {
    if (isAbandoned()) {
      stopLoops();
      return;
    }
    lanes.forEach(Lane::close);
    if (lanes.stream().noneMatch(lane -> lane.loop().needsThisThread())) {
      lanes.forEach(
          lane ->
              lane.loop()
                  .eventLoop()
                  .terminationFuture()
                  .awaitUninterruptibly(5, TimeUnit.SECONDS));
    }
  }

  private void share(ClusterMap map) {
    this.map = map;
    deal = KeyLanes.of(lanes.size(), map);
    for (int i = 0; i < lanes.size(); i++) {
      LocalMap local = maps.get(i);
      lanes
          .get(i)
          .loop()
          .execute(
              () -> {
                boolean first = local.current() == null;
                local.offer(map);
                if (first) {
                  awaitingMap.countDown();
                }
              });
    }
  }

  private void suspectStale() {
    if (suspicious.compareAndSet(false, true)) {
      firstNetwork
          .loop()
          .execute(
              () -> {
                suspicious.set(false);
                follower.suspectStale();
              });
    }
  }

  /** It is no error, since a client must start while its zone has lost its nodes. */
  private void warnOfUnknownZone() {
    String zone = settings.coordinator().zone();
    List<String> zones = map().present().stream().map(Member::zone).distinct().sorted().toList();
    if (!zone.isEmpty() && !zones.contains(zone)) {
      LOG.warn("No node is in this client's zone, {}. The cluster's zones are {}", zone, zones);
    }
  }

  private void awaitMap() {
    long start = System.nanoTime();
    try {
      while (!awaitingMap.await(20, TimeUnit.MILLISECONDS)) {
        long waited = System.nanoTime() - start;
        boolean timedOut = waited >= settings.connectTimeout().toNanos();
        String refusal = firstNetwork.lastRefusal();
        String doubt = follower.doubt();
        if (doubt != null && timedOut) {
          throw new RefusedException(doubt);
        }
        if (refusal != null && doubt == null && (timedOut || waited >= REFUSAL_PATIENCE_NANOS)) {
          throw new RefusedException(refusal);
        }
        if (timedOut) {
          String seeds =
              settings.seeds().stream()
                  .map(seed -> seed.host() + ":" + seed.port())
                  .collect(Collectors.joining(", "));
          throw new RefusedException(
              "no cluster answered at "
                  + seeds
                  + " in "
                  + settings.connectTimeout().toMillis()
                  + " ms");
        }
      }
    } catch (InterruptedException ignored) {
      Thread.currentThread().interrupt();
      throw new RefusedException("interrupted while connecting");
    }
  }
}
