package io.steadytail.server.node;

import io.steadytail.client.Coordinator;
import io.steadytail.core.Loop;
import io.steadytail.core.disk.Completion;
import io.steadytail.core.pace.Pacer;
import io.steadytail.engine.EngineSettings;
import io.steadytail.engine.LsmStore;
import io.steadytail.engine.MemoryBudget;
import io.steadytail.engine.format.FolderFormat;
import io.steadytail.engine.io.Device;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.LocalMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.map.Slots;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.replica.Provenance;
import io.steadytail.replica.Shard;
import io.steadytail.replica.ShardReplicas.MoveListener;
import io.steadytail.replica.peer.Lease;
import io.steadytail.scheduler.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One shard's store, replicas and coordinator. Once built, it is used on its own loop only. */
final class ShardLane {
  /** A shard whose store is open. */
  record Open(LsmStore store, Shard replicas) {}

  /** A disk that clients keep busy must not hold up a rolling restart for ever. */
  private static final Duration LONGEST_WARMING = Duration.ofMinutes(3);

  private static final Duration LONGEST_SAVING = Duration.ofSeconds(10);

  private static final Duration LONGEST_STANDSTILL = Duration.ofSeconds(20);

  private final int index;
  private final Lane lane;
  private final NodeSettings settings;
  private final Scheduler scheduler;
  private final LocalMap maps = new LocalMap();
  private final PeersAtVersion peers;
  private final Coordinator coordinator;
  private @Nullable Open open;
  private Lease lease = Lease.NONE;
  private long leaseAsOfNanos;
  private boolean closed;
  private volatile boolean warming;
  private volatile boolean openingIsStalled;
  private volatile Provenance files = Provenance.OWN;

  ShardLane(int index, Lane lane, NodeSettings settings, Scheduler scheduler) {
    this.index = index;
    this.lane = lane;
    this.settings = settings;
    this.scheduler = scheduler;
    lane.network().answerTo(settings.name());
    var network =
        new OwnShardNetwork(
            lane.loop(),
            lane.network(),
            new Endpoint(settings.host(), settings.port(), index, settings.name()));
    peers = new PeersAtVersion(network, maps);
    coordinator =
        new Coordinator(lane.loop(), network.forCoordinator(), maps, settings.coordinator())
            .sharingArrays();
  }

  Loop loop() {
    return lane.loop();
  }

  LocalMap maps() {
    return maps;
  }

  Coordinator coordinator() {
    return coordinator;
  }

  /** Whether its cache is still being filled, or its code compiled. Any thread may ask. */
  boolean isWarming() {
    return warming;
  }

  /** Any thread may call it, before the store opens. */
  void noteProvenance(Provenance provenance) {
    files = provenance;
  }

  void onLease(Lease latest, long asOfBootNanos) {
    lease = latest;
    leaseAsOfNanos = asOfBootNanos;
    if (open != null) {
      open.replicas().onLease(latest, asOfBootNanos);
    }
  }

  @Nullable Open open() {
    return open;
  }

  void readFormat(IntConsumer done) {
    FolderFormat.read(
        new Device(loop(), lane.disk(), scheduler.pacer(loop()), settings.engine().sliceBytes()),
        done);
  }

  void open(
      ClusterMap map,
      Member self,
      EngineSettings engine,
      MemoryBudget memory,
      boolean founding,
      MoveListener moves,
      Runnable opened,
      Consumer<String> onFailure) {
    int nodeId = self.id();
    Pacer pacer = scheduler.pacer(loop());
    Completion<LsmStore> serve =
        new Completion<>() {
          @Override
          public void succeeded(LsmStore store) {
            Shard replicas =
                new Shard(
                    nodeId,
                    self.disk(),
                    index,
                    loop(),
                    peers,
                    store,
                    pacer,
                    settings.replica(),
                    moves);
            warmUp(store, nodeId);
            Runnable follow = () -> follow(new Open(store, replicas), opened);
            if (founding) {
              replicas.found(map, follow);
            } else if (files != Provenance.OWN && !map.isRemoved(nodeId)) {
              replicas.recover(map, files, follow);
            } else {
              follow.run();
            }
          }

          @Override
          public void failed(IOException cause) {
            onFailure.accept("can't open shard " + index + ": " + cause.getMessage());
          }
        };
    LongSupplier progress =
        LsmStore.open(
            loop(),
            scheduler.metered(loop(), lane.disk()),
            pacer,
            engine,
            memory,
            lane.highWater(),
            map.clusterId(),
            serve);
    watchOpening(progress);
  }

  /** Any thread may ask. */
  boolean isOpeningStalled() {
    return openingIsStalled;
  }

  /** A large store takes minutes, so only a standstill shows that the opening may never end. */
  private void watchOpening(LongSupplier progress) {
    long before = progress.getAsLong();
    Runnable look =
        () -> {
          if (open == null && !closed) {
            openingIsStalled = progress.getAsLong() == before;
            watchOpening(progress);
          }
        };
    loop().schedule(LONGEST_STANDSTILL.toNanos(), look);
  }

  /** The folder has saved it, so this is where a version's formats and rules are turned on. */
  void onClusterVersion(int version) {
    peers.onClusterVersion(version);
  }

  void leave(Runnable done) {
    if (open == null) {
      done.run();
    } else {
      open.replicas().leave(done);
    }
  }

  /** Whatever was acknowledged is durable already, so only the cache is worth writing. */
  void close(Runnable done) {
    closed = true;
    coordinator.close();
    Open closing = open;
    if (closing == null) {
      done.run();
      return;
    }
    AtomicBoolean ended = new AtomicBoolean();
    Runnable end =
        () -> {
          if (!ended.getAndSet(true)) {
            closing.store().close();
            done.run();
          }
        };
    loop().schedule(LONGEST_SAVING.toNanos(), end);
    closing.store().saveCache(end);
  }

  private void warmUp(LsmStore store, int nodeId) {
    warming = true;
    store.refillCache(
        (partition, key) -> isReadFirst(nodeId, partition, key), () -> warming = false);
    loop().schedule(LONGEST_WARMING.toNanos(), () -> warming = false);
  }

  private boolean isReadFirst(int nodeId, int partition, byte[] key) {
    ClusterMap map = maps.current();
    List<Integer> members = map == null ? List.of() : map.placements().get(partition).members();
    return members.indexOf(nodeId) == Placement.firstToRead(Slots.of(key), 3);
  }

  private void follow(Open shard, Runnable opened) {
    if (closed) {
      shard.store().close();
      return;
    }
    open = shard;
    openingIsStalled = false;
    shard.replicas().onLease(lease, leaseAsOfNanos);
    maps.subscribe(shard.replicas()::onMap);
    opened.run();
  }
}
