package io.steadytail.replica;

import io.steadytail.engine.Store;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.replica.peer.PeerMessage.Exchange;
import io.steadytail.replica.peer.PeerMessage.Moved;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The partitions that one shard holds. They come and go with the newest placement seen, whether it
 * came from the map or from a peer.
 */
final class Holdings {
  private final ShardContext shard;
  private final Store store;
  private final int shardIndex;
  private final int shardCount;
  private final @Nullable Replica[] byPartition;
  private final List<Replica> all = new ArrayList<>();

  /** Placements without this node that are newer than the map's. */
  private final Map<Integer, Placement> aheadOfMap = new TreeMap<>();

  private ClusterMap map;

  Holdings(ShardContext shard, int shardIndex, int shardCount, ClusterMap map) {
    this.shard = shard;
    this.store = shard.store();
    this.shardIndex = shardIndex;
    this.shardCount = shardCount;
    this.map = map;
    this.byPartition = new Replica[map.placements().size()];
    recover();
  }

  @Nullable Replica of(int partition) {
    return partition >= 0 && partition < byPartition.length ? byPartition[partition] : null;
  }

  @Nullable Replica of(byte[] key) {
    return byPartition[map.partitionOf(key)];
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

  Placement newestPlacement(int partition) {
    Replica replica = byPartition[partition];
    return replica != null
        ? replica.partition.state.placement
        : aheadOfMap.getOrDefault(partition, map.placements().get(partition));
  }

  Map<Integer, Placement> newestPlacements() {
    Map<Integer, Placement> placements = new TreeMap<>();
    for (int partition = shardIndex; partition < byPartition.length; partition += shardCount) {
      placements.put(partition, newestPlacement(partition));
    }
    return placements;
  }

  /** Creates the first copies, which are the only empty ones that are not known bad. */
  void found() {
    for (int partition = shardIndex; partition < byPartition.length; partition += shardCount) {
      Placement placement = map.placements().get(partition);
      if (byPartition[partition] == null && placement.members().contains(shard.self())) {
        add(partition, new PartitionState(placement, false)).partition.save();
      }
    }
  }

  void onMap(ClusterMap next) {
    map = next;
    aheadOfMap
        .entrySet()
        .removeIf(
            ahead -> ahead.getValue().epoch() <= next.placements().get(ahead.getKey()).epoch());
    for (int partition = shardIndex; partition < byPartition.length; partition += shardCount) {
      follow(partition, next.placements().get(partition));
    }
  }

  /** Takes in what a peer's message shows. Returns the replica, if both of us hold one. */
  @Nullable Replica learn(PeerMessage message) {
    if (message instanceof Moved moved && isOfThisShard(moved.partition())) {
      follow(moved.partition(), moved.placement());
    } else if (message instanceof Exchange exchange
        && isOfThisShard(exchange.partition())
        && !shard.peers().isRemoved(exchange.from())) {
      follow(exchange.partition(), exchange.standing().placement());
      Replica replica = byPartition[exchange.partition()];
      if (replica != null
          && replica.partition.state.placement.holders().contains(exchange.from())
          && !replica.partition.contradicts(exchange.standing().placement())) {
        replica.learn(exchange.from(), exchange.standing());
        return replica;
      }
    }
    return null;
  }

  private void follow(int partition, Placement next) {
    Replica replica = byPartition[partition];
    int known = newestPlacement(partition).epoch();
    if (next.epoch() < known || (next.epoch() == known && replica != null)) {
      return;
    }
    if (!next.holders().contains(shard.self())) {
      if (next.epoch() > map.placements().get(partition).epoch()) {
        aheadOfMap.put(partition, next);
      }
      if (replica != null) {
        byPartition[partition] = null;
        all.remove(replica);
        replica.close();
      }
    } else if (replica == null) {
      aheadOfMap.remove(partition);
      add(partition, new PartitionState(next, true)).partition.save();
    } else {
      replica.moveTo(next);
    }
  }

  private void recover() {
    boolean damaged = store.hasLostKeys();
    store
        .recoveredStates()
        .forEach(
            (partition, bytes) -> {
              PartitionState state = PartitionState.decode(bytes);
              Replica replica = add(partition, state);
              if (damaged) {
                state.markDamaged();
                // A lost tombstone may have uncovered an old value, just as a rollback would (R8).
                state.eras = state.eras.withClean(0);
                replica.partition.save();
              }
            });
    for (int partition = shardIndex; partition < byPartition.length; partition += shardCount) {
      Store.PartitionSize size = store.size(partition);
      if (byPartition[partition] == null && size.values() + size.tombstones() > 0) {
        store.drop(partition);
      }
    }
    if (damaged) {
      store.acknowledgeLostKeys();
    }
  }

  private Replica add(int partition, PartitionState state) {
    Replica replica = new Replica(new Partition(partition, state, shard, this::learn));
    byPartition[partition] = replica;
    all.add(replica);
    return replica;
  }
}
