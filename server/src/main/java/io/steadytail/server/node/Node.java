package io.steadytail.server.node;

import static java.util.Objects.requireNonNull;

import io.steadytail.client.Coordinator;
import io.steadytail.cluster.ControlLane;
import io.steadytail.cluster.LocalNode;
import io.steadytail.cluster.join.SpareMap;
import io.steadytail.cluster.lease.RenewalCodec;
import io.steadytail.cluster.wire.ClientSearch;
import io.steadytail.cluster.wire.ControlCodec;
import io.steadytail.cluster.wire.IndexLimit;
import io.steadytail.cluster.wire.SeatState;
import io.steadytail.core.Loop;
import io.steadytail.core.pace.Strain;
import io.steadytail.engine.EngineSettings;
import io.steadytail.engine.MemoryBudget;
import io.steadytail.engine.Store;
import io.steadytail.protocol.feed.FeedCodec;
import io.steadytail.protocol.feed.MirroredCodec;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.MapCodec;
import io.steadytail.protocol.map.MapSource;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.net.Codec;
import io.steadytail.protocol.quorum.QuorumCodec;
import io.steadytail.replica.Inventory;
import io.steadytail.replica.LossOrder;
import io.steadytail.replica.Provenance;
import io.steadytail.replica.ShardReplicas;
import io.steadytail.replica.ShardStatus;
import io.steadytail.replica.peer.AcceptedLoss;
import io.steadytail.replica.peer.Lease;
import io.steadytail.replica.peer.PeerCodec;
import io.steadytail.scheduler.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A whole node. Its methods may be called from any thread unless they say otherwise. */
public final class Node {
  private final NodeSettings settings;
  private final Member self;
  private final Lane control;
  private final Lane firstShard;
  private final NodeListener listener;
  private final Scheduler scheduler;
  private final ClientSearch clientSearch;
  private final List<ShardLane> shards = new ArrayList<>();
  private @Nullable ControlLane controlLane;
  private Lease lease = Lease.NONE;
  private volatile boolean copied;
  private volatile IndexLimit indexLimit = IndexLimit.SETTING;
  private volatile int id = Member.NONE;
  private volatile @Nullable ClusterMap map;

  /** Each lane has a folder of its own, and a disk that is not metered yet. */
  public Node(NodeSettings settings, Lane control, List<Lane> lanes, NodeListener listener) {
    this.settings = settings;
    this.control = control;
    firstShard = lanes.getFirst();
    this.listener = listener;
    clientSearch = new ClientSearch(control.loop(), control.network());
    self =
        new Member(
            Member.NONE,
            settings.name(),
            settings.zone(),
            settings.host(),
            settings.port(),
            lanes.size(),
            Member.Status.ACTIVE);
    scheduler = new Scheduler(settings.scheduler());
    lanes.forEach(lane -> shards.add(new ShardLane(shards.size(), lane, settings, scheduler)));
  }

  /** What every lane's network must speak. */
  public static List<Codec> codecs() {
    return List.of(
        new QuorumCodec(),
        new PeerCodec(),
        new MapCodec(),
        new ControlCodec(),
        new RenewalCodec(),
        new FeedCodec(),
        new MirroredCodec());
  }

  /** Call it before the start, to say whether the shards' folders may be old copies (R4). */
  public void noteProvenance(Provenance files) {
    copied = files.isCopy();
    shards.forEach(shard -> shard.noteProvenance(files));
  }

  /** For the advice of {@code status}. */
  public void noteIndexLimit(IndexLimit limit) {
    indexLimit = limit;
  }

  public void start() {
    scheduler.remember(control.loop(), control.disk());
    control.loop().execute(this::startControlLane);
  }

  /**
   * Has the node sealed out while it still serves, so that its peers can each restart without it
   * from the moment that it stops (R4). Runs {@code done} on the control loop. That is not certain
   * to come, so the caller sets a limit.
   */
  public void leave(Runnable done) {
    onEveryShard(ShardLane::leave, done);
  }

  /** Runs {@code done} on the control loop, after which the loops may be ended. */
  public void stop(Runnable done) {
    control
        .loop()
        .execute(
            () -> requireNonNull(controlLane).stop(() -> onEveryShard(ShardLane::close, done)));
  }

  /** {@link Member#NONE} until the node is in a cluster. */
  public int id() {
    return id;
  }

  public @Nullable ClusterMap map() {
    return map;
  }

  /** The ports of another node that a Redis client is connected to. */
  public CompletableFuture<List<Integer>> portsUsedAt(Member other, String client) {
    return CompletableFuture.completedFuture(other.control())
        .thenComposeAsync(endpoint -> clientSearch.ask(endpoint, client), control.loop()::execute);
  }

  public Scheduler scheduler() {
    return scheduler;
  }

  /** For use on that shard's loop. */
  public Coordinator operations(int shard) {
    return shards.get(shard).coordinator();
  }

  /** For use on that shard's loop. */
  public MapSource maps(int shard) {
    return shards.get(shard).maps();
  }

  /** On that shard's loop only. Null until it is open. */
  public @Nullable Store store(int shard) {
    ShardLane.Open open = shards.get(shard).open();
    return open == null ? null : open.store();
  }

  /** On that shard's loop only. Null until it is open. */
  public @Nullable ShardReplicas replicas(int shard) {
    ShardLane.Open open = shards.get(shard).open();
    return open == null ? null : open.replicas();
  }

  /** On the control loop only. Null unless it has a seat in the map's Raft group. */
  public @Nullable SeatState seat() {
    return controlLane == null ? null : controlLane.seat();
  }

  /** On the control loop only. For how long it may vote, unless its lease is renewed. */
  public long leaseMillis() {
    return lease.millisLeft(control.loop());
  }

  /** Answers on the control loop, once every loop has had its turn. */
  public void report(Consumer<NodeReport> done) {
    this.<NodeReport.Shard>gatherOpen(
        (open, answer) ->
            open.replicas()
                .statusGently(
                    status ->
                        answer.accept(
                            new NodeReport.Shard(
                                status,
                                open.store().stats(),
                                open.replicas().hotKeys(),
                                open.replicas().unreadableKeys()))),
        all ->
            done.accept(
                new NodeReport(
                    id, settings.name(), map, scheduler.stats(), all, isWarming(), leaseMillis())));
  }

  private boolean isWarming() {
    return shards.stream().anyMatch(ShardLane::isWarming);
  }

  private void startControlLane() {
    controlLane =
        new ControlLane(
            control.loop(),
            control.network(),
            control.disk(),
            new SpareMap(
                control.loop(),
                firstShard.loop(),
                firstShard.disk(),
                shards.getFirst()::readFormat,
                copied),
            self,
            settings.seeds(),
            settings.cluster(),
            new Local());
    controlLane.start(settings.founders());
  }

  /** Runs a step on each shard's loop, and once all have ended, a task on the control loop. */
  private void onEveryShard(BiConsumer<ShardLane, Runnable> step, Runnable done) {
    int[] left = {shards.size()};
    Runnable countOne =
        () -> {
          if (--left[0] == 0) {
            done.run();
          }
        };
    for (ShardLane shard : shards) {
      shard.loop().execute(() -> step.accept(shard, () -> control.loop().execute(countOne)));
    }
  }

  /** Asks each open shard on its loop, and hands the answers, in order, to the control loop. */
  private <T> void gatherOpen(
      BiConsumer<ShardLane.Open, Consumer<T>> question, Consumer<List<T>> done) {
    Map<Integer, Optional<T>> answers = new TreeMap<>();
    for (int i = 0; i < shards.size(); i++) {
      int index = i;
      ShardLane shard = shards.get(i);
      Consumer<Optional<T>> collect =
          answer -> {
            answers.put(index, answer);
            if (answers.size() == shards.size()) {
              done.accept(answers.values().stream().flatMap(Optional::stream).toList());
            }
          };
      Consumer<Optional<T>> reply = answer -> control.loop().execute(() -> collect.accept(answer));
      shard
          .loop()
          .execute(
              () -> {
                ShardLane.Open open = shard.open();
                if (open == null) {
                  reply.accept(Optional.empty());
                } else {
                  question.accept(open, answer -> reply.accept(Optional.of(answer)));
                }
              });
    }
  }

  /** The shards as the control lane sees them, and the control lane as they do. */
  private final class Local implements LocalNode, ShardReplicas.MoveListener {
    private final Loop loop = control.loop();
    private int unopened;
    private boolean failed;

    @Override
    public void open(ClusterMap first, Member member, boolean founding, Runnable opened) {
      id = member.id();
      listener.identified(first.clusterId(), id);
      onMap(first);
      unopened = member.shards();
      Runnable countOne =
          () -> {
            if (--unopened == 0) {
              opened.run();
              listener.started();
            }
          };
      Consumer<String> onFailure = reason -> loop.execute(() -> fail(reason));
      // Lanes beyond the number that it joined with only coordinate, so the others have their
      // memory.
      EngineSettings each = settings.engine();
      EngineSettings engine =
          each.withMemory(
              each.cacheBytes() * shards.size() / member.shards(),
              each.indexBytes() * shards.size() / member.shards());
      var memory = new MemoryBudget(engine, member.shards());
      for (ShardLane shard : shards.subList(0, member.shards())) {
        shard
            .loop()
            .execute(
                () ->
                    shard.open(
                        first,
                        member,
                        engine,
                        memory,
                        founding,
                        this,
                        () -> loop.execute(countOne),
                        onFailure));
      }
    }

    @Override
    public void onMap(ClusterMap newer) {
      map = newer;
      shards.forEach(shard -> shard.loop().execute(() -> shard.maps().offer(newer)));
    }

    @Override
    public void onLease(Lease latest) {
      lease = latest;
      long now = loop.bootNanos();
      shards.forEach(shard -> shard.loop().execute(() -> shard.onLease(latest, now)));
    }

    @Override
    public void onClusterVersion(int version) {
      shards.forEach(shard -> shard.loop().execute(() -> shard.onClusterVersion(version)));
    }

    @Override
    public void acceptLoss(LossOrder order) {
      gatherOpen(
          (open, answer) -> {
            open.replicas().acceptLoss(order);
            answer.accept(true);
          },
          _ -> {});
    }

    @Override
    public void discardSetAside() {
      gatherOpen(
          (open, answer) -> {
            open.replicas().discardSetAside();
            answer.accept(true);
          },
          _ -> {});
    }

    @Override
    public void copies(Map<Integer, AcceptedLoss> losses, Consumer<Inventory> done) {
      Node.this.<Inventory>gatherOpen(
          (open, answer) -> answer.accept(open.replicas().copies(losses)),
          byShard -> {
            Inventory all = Inventory.empty();
            byShard.forEach(all::addAll);
            done.accept(all);
          });
    }

    @Override
    public void inspect(Consumer<List<ShardStatus>> done) {
      gatherOpen((open, answer) -> open.replicas().statusGently(answer), done);
    }

    @Override
    public boolean isWarming() {
      return Node.this.isWarming();
    }

    @Override
    public boolean isOpeningStalled() {
      return shards.stream().anyMatch(ShardLane::isOpeningStalled);
    }

    @Override
    public boolean lacksLua() {
      return settings.replica().interpreter().isBroken();
    }

    @Override
    public IndexLimit indexLimit() {
      return indexLimit;
    }

    @Override
    public void portsUsedBy(String client, Consumer<List<Integer>> done) {
      var _ = listener.portsUsedBy(client).thenAcceptAsync(done, loop::execute);
    }

    @Override
    public Strain strain() {
      return scheduler.strain();
    }

    @Override
    public void figures(Consumer<Record> done) {
      report(report -> done.accept(Figures.of(report)));
    }

    @Override
    public void fail(String reason) {
      endOnce(() -> listener.failed(reason));
    }

    @Override
    public void dismiss(String reason) {
      endOnce(() -> listener.dismissed(reason));
    }

    private void endOnce(Runnable tell) {
      if (!failed) {
        failed = true;
        tell.run();
      }
    }

    @Override
    public void copied(int partition, int epoch) {
      loop.execute(() -> requireNonNull(controlLane).onMoveDone(partition, epoch));
    }

    @Override
    public void ready(int partition, int epoch) {
      copied(partition, epoch);
    }

    @Override
    public void superseded(long disk) {
      loop.execute(() -> requireNonNull(controlLane).onSuperseded(disk));
    }
  }
}
