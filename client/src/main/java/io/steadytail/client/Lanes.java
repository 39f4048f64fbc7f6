package io.steadytail.client;

import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.LocalMap;
import io.steadytail.protocol.map.MapCodec;
import io.steadytail.protocol.map.MapFollower;
import io.steadytail.protocol.net.Codec;
import io.steadytail.protocol.quorum.QuorumCodec;
import io.steadytail.transport.ClusterId;
import io.steadytail.transport.NettyLoop;
import io.steadytail.transport.NettyNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A client's loops. The first follows the map, and passes it to the others. */
final class Lanes {
  private static final Logger LOG = LoggerFactory.getLogger(SteadytailClient.class);

  /** A refusal by one seed may be that seed's fault, so the others get this long to accept. */
  private static final long REFUSAL_PATIENCE_NANOS = 1_500_000_000;

  private final List<Lane> lanes;
  private final List<LocalMap> maps = new ArrayList<>();
  private final NettyNetwork firstNetwork;
  private final MapFollower follower;
  private final CountDownLatch awaitingMap;
  private final AtomicBoolean suspicious = new AtomicBoolean();
  private volatile @Nullable ClusterMap map;
  private volatile CoordinatorStats uncounted = CoordinatorStats.ZERO;
  private volatile KeyLanes deal = new KeyLanes(1, 1, 1);

  private Lanes(ClientSettings settings) {
    List<Codec> codecs = List.of(new QuorumCodec(), new MapCodec());
    ClusterId cluster = ClusterId.unknown();
    List<NettyNetwork> networks = new ArrayList<>();
    for (int i = 0; i < settings.loops(); i++) {
      var loop =
          NettyLoop.forCallers(
              "steadytail-client-" + i, cause -> LOG.error("a callback failed", cause));
      networks.add(new NettyNetwork(loop, codecs, cluster, settings.security()));
    }
    firstNetwork = networks.getFirst();
    follower = new MapFollower(firstNetwork.loop(), firstNetwork, settings.seeds());
    awaitingMap = new CountDownLatch(networks.size());
    List<Lane> made = new ArrayList<>();
    for (NettyNetwork network : networks) {
      maps.add(new LocalMap(this::suspectStale));
      made.add(new Lane(network, settings.loops(), maps.getLast(), settings.coordinator()));
    }
    lanes = List.copyOf(made);
  }

  /** Returns once every lane has a map. */
  static Lanes connect(ClientSettings settings) {
    Lanes lanes = new Lanes(settings);
    lanes.firstNetwork.loop().execute(() -> lanes.follower.subscribe(lanes::share));
    try {
      lanes.awaitMap(settings);
      return lanes;
    } catch (RuntimeException failure) {
      lanes.close();
      throw failure;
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

  void countFromNow() {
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

  private void awaitMap(ClientSettings settings) {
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
