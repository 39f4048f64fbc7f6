package io.steadytail.replica;

import static java.util.Objects.requireNonNull;

import io.steadytail.core.ClusterVersion;
import io.steadytail.engine.Records;
import io.steadytail.engine.Store;
import io.steadytail.protocol.feed.WriteGate;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.net.Link;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.PartitionState;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.peer.Acceptance;
import io.steadytail.replica.peer.AcceptedLoss;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.replica.peer.PeerMessage.Exchange;
import io.steadytail.replica.peer.PeerMessage.Moved;
import io.steadytail.replica.peer.Watermarks;
import io.steadytail.replica.serve.Desk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The partitions that one shard holds or once held. Maps and peers' messages reach them here. */
final class Holdings implements Holding.Register, Desk.Partitions {
  private final ShardContext shard;
  private final Store store;
  private final int shardIndex;
  private final int shardCount;
  private final @Nullable Replica[] byPartition;

  /** The same, which spares each request a cache miss. */
  private final @Nullable Partition[] partitions;

  private final List<Replica> all = new ArrayList<>();
  private final Map<Integer, Holding> holdings = new HashMap<>();

  /** Nearly all are settled nearly always, and visiting them would hold up reads. */
  private final Set<Integer> watched = new TreeSet<>();

  /** By partition, for the replicas that open later. */
  private final Map<Integer, Acceptance> accepted = new HashMap<>();

  /** The cluster's at the last accepted loss, which may have taken a partition's own (R16). */
  private Watermarks gateAtLoss = Watermarks.FIRST;

  private ClusterMap map;

  Holdings(ShardContext shard, int shardIndex, int shardCount, ClusterMap map, Provenance files) {
    this.shard = shard;
    this.store = shard.store();
    this.shardIndex = shardIndex;
    this.shardCount = shardCount;
    this.map = map;
    this.byPartition = new Replica[map.placements().size()];
    this.partitions = new Partition[byPartition.length];
    recover(files);
  }

  static boolean hasItems(Store store, int partition) {
    Store.PartitionSize size = store.size(partition);
    return size.values() + size.tombstones() + store.size(Records.of(partition)).values() > 0;
  }

  @Nullable Replica of(int partition) {
    return partition >= 0 && partition < byPartition.length ? byPartition[partition] : null;
  }

  @Override
  public @Nullable Partition partitionOf(byte[] key) {
    return partitionAt(map.partitionOf(key));
  }

  @Override
  public @Nullable Partition partitionAt(int id) {
    return id >= 0 && id < partitions.length ? partitions[id] : null;
  }

  long sumOf(int id) {
    Partition partition = partitionAt(id);
    return partition == null || !partition.isWhole() ? PeerMessage.Sums.NONE : partition.sum();
  }

  int shardCount() {
    return shardCount;
  }

  List<Replica> all() {
    return all;
  }

  boolean isOfThisShard(int partition) {
    return partition < byPartition.length && partition % shardCount == shardIndex;
  }

  /** Creates the first copies, which are the only empty ones that are not known bad. */
  void found() {
    for (int partition = shardIndex; partition < byPartition.length; partition += shardCount) {
      Placement placement = map.placements().get(partition);
      if (!holdings.containsKey(partition) && placement.members().contains(shard.self())) {
        add(partition, new PartitionState(placement, false)).save();
      }
    }
  }

  void onMap(ClusterMap next) {
    ClusterMap last = map;
    map = next;
    for (int partition = shardIndex; partition < byPartition.length; partition += shardCount) {
      Placement placement = next.placements().get(partition);
      Holding holding = holdings.get(partition);
      if (holding == null) {
        takeUp(partition, placement);
      } else if (!placement.equals(last.placements().get(partition))) {
        holding.onMap(placement);
      }
    }
  }

  void acceptLoss(LossOrder order) {
    long mark = AcceptedLoss.markOf(order.number(), map.header().lastLossToken());
    WriteGate own = gates().reduce(gateAtLoss.gate(), WriteGate::orLater);
    gateAtLoss = Watermarks.of(order.gate() == null ? own.afterLoss() : own.orLater(order.gate()));
    boolean namesSelf = order.nodes().contains(shard.self());
    order
        .keepers()
        .forEach(
            (partition, keepers) -> {
              Replica replica = of(partition);
              var word = new Acceptance(mark, namesSelf, removedOf(order), keepers);
              if (replica != null) {
                replica.recall(order.earlier().getOrDefault(partition, AcceptedLoss.NONE));
                replica.partition.inherit(gateAtLoss);
                replica.partition.accepted.accept(word, order.nodes());
                watch(partition);
              }
              accepted.put(partition, word);
            });
  }

  /** A copy that is set aside is from a history that the cluster has left. */
  Stream<WriteGate> gates() {
    return all.stream()
        .map(replica -> replica.partition)
        .filter(partition -> !partition.state.isSetAside())
        .map(Partition::gate);
  }

  private List<Integer> removedOf(LossOrder order) {
    return order.nodes().stream().filter(shard.peers()::isRemoved).sorted().toList();
  }

  @Nullable PartitionState stateOf(int partition) {
    Holding holding = holdings.get(partition);
    return holding == null ? null : holding.state();
  }

  void discardSetAside() {
    holdings.values().forEach(Holding::discardIfSetAside);
  }

  void tick() {
    watched.removeIf(partition -> requireNonNull(holdings.get(partition)).isSettled());
    unsettled().forEach(Holding::tick);
  }

  /** The waits of copies that are on their way out, or of promotions that need an operator. */
  List<ShardStatus.Behind> waits() {
    return unsettled().map(Holding::describe).filter(Objects::nonNull).toList();
  }

  List<Dispute> disputes() {
    return unsettled().map(Holding::dispute).filter(Objects::nonNull).toList();
  }

  Map<Integer, Placement> newestPlacements() {
    Map<Integer, Placement> placements = new TreeMap<>();
    holdings.forEach((id, holding) -> placements.put(id, holding.tenure().placement()));
    return placements;
  }

  /** Takes in what a peer's message shows. Returns the replica, if both of us hold one. */
  @Nullable Replica learn(PeerMessage message) {
    if (message instanceof Moved moved
        && isOfThisShard(moved.partition())
        && shareHistory(moved.partition(), Member.NONE, moved.loss())) {
      show(moved.partition(), Member.NONE, moved.tenure().placement());
    } else if (message instanceof Exchange exchange
        && isOfThisShard(exchange.partition())
        && !shard.peers().isRemoved(exchange.from())
        && shareHistory(
            exchange.partition(), exchange.from(), exchange.standing().watermarks().loss())) {
      show(exchange.partition(), exchange.from(), exchange.standing().placement());
      Replica replica = byPartition[exchange.partition()];
      if (replica != null
          && replica.partition.state.placement().holders().contains(exchange.from())
          && !replica.partition.state.doubt().ofMembers
          && !replica.partition.contradicts(exchange.standing().placement())) {
        replica.learn(exchange.from(), exchange.standing());
        if (replica.partition.state.isSetAside()) {
          watch(exchange.partition());
        }
        return replica.partition.isClosed() ? null : replica;
      }
    }
    return null;
  }

  private boolean shareHistory(int partition, int from, AcceptedLoss shown) {
    Holding holding = holdings.get(partition);
    return holding == null || holding.sharesHistoryWith(from, shown);
  }

  void onInquiry(Link link, PeerMessage.Inquire inquiry) {
    tellTenure(link, inquiry.partition(), inquiry.call());
    Holding holding = holdings.get(inquiry.partition());
    if (holding != null && inquiry.news()) {
      holding.onNews(inquiry.from());
    }
  }

  void tellTenure(Link link, int partition, long call) {
    Holding holding = holdings.get(partition);
    Acceptance order = accepted.getOrDefault(partition, Acceptance.NONE);
    if (holding == null) {
      link.send(Moved.byHearsay(partition, call, map.placements().get(partition), order));
    } else {
      holding.whenSaved(() -> link.send(holding.answer(call, order)));
    }
  }

  @Override
  public Replica open(int partition, PartitionState state) {
    Replica replica = new Replica(new Partition(partition, state, shard, this::learn));
    byPartition[partition] = replica;
    partitions[partition] = replica.partition;
    all.add(replica);
    if (accepted.containsKey(partition)) {
      replica.partition.inherit(gateAtLoss);
    }
    replica.partition.accepted.inherit(accepted.getOrDefault(partition, Acceptance.NONE));
    return replica;
  }

  @Override
  public void close(Replica replica) {
    byPartition[replica.partition.id] = null;
    partitions[replica.partition.id] = null;
    all.remove(replica);
    replica.close();
  }

  @Override
  public List<Integer> cluster() {
    return map.present().stream().map(Member::id).toList();
  }

  @Override
  public void watch(int partition) {
    watched.add(partition);
  }

  private Stream<Holding> unsettled() {
    return watched.stream().map(holdings::get);
  }

  private void show(int partition, int from, Placement shown) {
    Holding holding = holdings.get(partition);
    if (holding != null) {
      holding.onShown(from, shown);
    } else if (Holding.mayBeCurrent(shown, map.placements().get(partition), shard.self())) {
      takeUp(partition, shown);
    }
  }

  private void takeUp(int partition, Placement placement) {
    if (placement.holders().contains(shard.self())) {
      Holding holding = add(partition, new PartitionState(placement, true));
      holding.save();
      holding.tick();
    }
  }

  private void recover(Provenance files) {
    boolean damaged = store.integrity().hasLostKeys();
    boolean isCurrent =
        files == Provenance.CURRENT
            && !damaged
            && map.clusterVersion() >= ClusterVersion.RELEASE_0_6;
    for (int partition = shardIndex; partition < byPartition.length; partition += shardCount) {
      byte[] saved = store.replication().recoveredStates().get(partition);
      if (damaged && store.size(Records.of(partition)).values() > 0) {
        // A record may have outlived the item that it must come with (C7).
        store.replication().drop(Records.of(partition));
      }
      Placement mapped = map.placements().get(partition);
      if (saved != null) {
        PartitionState state = PartitionState.decode(saved);
        state.noteStart(store.replication(), isCurrent);
        if (damaged) {
          state.markLostKeys();
        }
        boolean isCopy = files.isCopy();
        boolean isVouchedFor =
            files == Provenance.FORCED || (files == Provenance.VOUCHED_FOR && state.isOnlyCopied());
        if (isCopy) {
          // The peers whose cursors would show how old it is may be lost too.
          state.markCopied();
        }
        if (isVouchedFor) {
          state.vouchFor(shard.loop().wallMillis());
        }
        Holding holding = add(partition, state);
        if (damaged || isCopy || isVouchedFor) {
          holding.save();
        }
        holding.onMap(mapped);
      } else if (hasItems(store, partition)) {
        // Damage took the state, and these may be the last copies of the items.
        var state = new PartitionState(mapped, true);
        state.markLostKeys();
        add(partition, state).save();
      }
    }
    if (damaged) {
      store.integrity().acknowledgeLostKeys();
    }
  }

  private Holding add(int partition, PartitionState state) {
    Holding holding = new Holding(partition, state, map.placements().get(partition), shard, this);
    holdings.put(partition, holding);
    return holding;
  }
}
