package io.steadytail.server.node;

import io.steadytail.engine.EngineStats;
import io.steadytail.protocol.feed.WriteGate;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.replica.ShardStatus;
import io.steadytail.scheduler.SchedulerStats;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/**
 * A node's counters as {@code status} shows them.
 *
 * @param engine by shard
 */
public record Figures(
    long values,
    long tombstones,
    long liveBytes,
    int sealed,
    Map<Event, Long> replica,
    List<EngineStats> engine,
    SchedulerStats scheduler,
    List<Hot> hotKeys,
    List<String> unreadableKeys,
    Map<String, Long> feedLagMillis,
    List<WriteGate> gates) {
  private static final int HOT_KEYS_SHOWN = 5;

  /**
   * A key that is read often.
   *
   * @param key with every byte that is not printable ASCII as {@code \xNN}
   * @param share of its shard's requests
   */
  public record Hot(String key, double share, long perSecond) {}

  static Figures of(NodeReport report) {
    List<ShardStatus> shards = report.shards().stream().map(NodeReport.Shard::status).toList();
    Map<Event, Long> counters = new EnumMap<>(Event.class);
    for (Event event : Event.values()) {
      counters.put(event, shards.stream().mapToLong(shard -> shard.counters().get(event)).sum());
    }
    return new Figures(
        shards.stream().mapToLong(ShardStatus::values).sum(),
        shards.stream().mapToLong(ShardStatus::tombstones).sum(),
        shards.stream().mapToLong(ShardStatus::liveBytes).sum(),
        shards.stream().mapToInt(ShardStatus::sealed).sum(),
        counters,
        report.shards().stream().map(NodeReport.Shard::engine).toList(),
        report.scheduler(),
        report.shards().stream()
            .flatMap(shard -> shard.hotKeys().stream())
            .map(hot -> new Hot(printable(hot.key()), hot.share(), Math.round(hot.perSecond())))
            .sorted(Comparator.comparingLong(hot -> -hot.perSecond()))
            .limit(HOT_KEYS_SHOWN)
            .toList(),
        report.shards().stream()
            .flatMap(shard -> shard.unreadableKeys().stream())
            .map(Figures::printable)
            .toList(),
        ShardStatus.feedLagMillis(shards),
        shards.stream().flatMap(shard -> shard.gates().stream()).distinct().toList());
  }

  /** As `redis-cli` reads it between double quotes. */
  static String printable(byte[] key) {
    StringBuilder text = new StringBuilder();
    for (byte b : key) {
      if (b >= ' ' && b <= '~' && b != '\\' && b != '"') {
        text.append((char) b);
      } else {
        text.append("\\x").append(HexFormat.of().toHexDigits(b));
      }
    }
    return text.toString();
  }
}
