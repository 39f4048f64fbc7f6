package io.steadytail.server.node;

import io.steadytail.engine.EngineStats;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.replica.HotKeys.HotKey;
import io.steadytail.replica.ShardStatus;
import io.steadytail.scheduler.SchedulerStats;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node at one moment.
 *
 * @param id {@code Member.NONE}, and the map null, until the node is in a cluster
 * @param shards those whose stores are open
 * @param warming whether a cache is still being filled after the start
 * @param leaseMillis for how long it may vote, unless its lease is renewed
 */
public record NodeReport(
    int id,
    String name,
    @Nullable ClusterMap map,
    SchedulerStats scheduler,
    List<Shard> shards,
    boolean warming,
    long leaseMillis) {

  /** Whether its map has no place for it, and its open shards have no replica. */
  public boolean isRemovedAndEmpty() {
    return map != null
        && (map.member(id) == null || map.isRemoved(id))
        && shards.stream()
            .allMatch(shard -> shard.status().whole() == 0 && shard.status().behind().isEmpty());
  }

  /** One shard's replicas and store. */
  public record Shard(
      ShardStatus status, EngineStats engine, List<HotKey> hotKeys, List<byte[]> unreadableKeys) {}
}
