package io.steadytail.compat;

import io.lettuce.core.AbstractRedisClient;
import io.lettuce.core.KeyScanArgs;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisFuture;
import io.lettuce.core.RedisURI;
import io.lettuce.core.ScanIterator;
import io.lettuce.core.cluster.ClusterClientOptions;
import io.lettuce.core.cluster.ClusterTopologyRefreshOptions;
import io.lettuce.core.cluster.RedisClusterClient;
import io.lettuce.core.cluster.api.async.RedisClusterAsyncCommands;
import io.lettuce.core.cluster.api.sync.RedisClusterCommands;
import io.steadytail.testkit.process.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

record LettuceDriver(
    AbstractRedisClient client,
    RedisClusterCommands<String, String> sync,
    RedisClusterAsyncCommands<String, String> async)
    implements Driver {

  static Driver open(boolean cluster, int port) {
    if (cluster) {
      return connect(RedisClusterClient.create(uri(port)));
    }
    var client = RedisClient.create(uri(port));
    var connection = client.connect();
    return new LettuceDriver(client, connection.sync(), connection.async());
  }

  static Driver openRefreshing(int port, Duration period) {
    var client = RedisClusterClient.create(uri(port));
    var refresh = ClusterTopologyRefreshOptions.builder().enablePeriodicRefresh(period).build();
    client.setOptions(ClusterClientOptions.builder().topologyRefreshOptions(refresh).build());
    return connect(client);
  }

  private static Driver connect(RedisClusterClient client) {
    var connection = client.connect();
    return new LettuceDriver(client, connection.sync(), connection.async());
  }

  private static RedisURI uri(int port) {
    return RedisURI.Builder.redis(TestCluster.HOST, port)
        .withTimeout(Duration.ofSeconds(5))
        .build();
  }

  @Override
  @SuppressWarnings("deprecation") // Older applications still call setex.
  public Object call(String name, List<String> args) {
    String[] all = args.toArray(String[]::new);
    return switch (name) {
      case "get" -> sync.get(all[0]);
      case "set" -> sync.set(all[0], all[1]);
      case "setex" -> sync.setex(all[0], Long.parseLong(all[1]), all[2]);
      case "ttl" -> sync.ttl(all[0]);
      case "strlen" -> sync.strlen(all[0]);
      case "incr" -> sync.incr(all[0]);
      case "mget" -> sync.mget(all).stream().map(each -> each.getValueOrElse(null)).toList();
      case "mset" -> sync.mset(pairs(all));
      case "del" -> sync.del(all);
      case "exists" -> sync.exists(all);
      case "scan" ->
          ScanIterator.scan(sync, KeyScanArgs.Builder.matches(all[0]).limit(100)).stream().toList();
      case "pipeline" -> pipeline(all[0], args.subList(1, all.length));
      case "churn" -> churn(args);
      case "nodes" -> (long) ((RedisClusterClient) client).getPartitions().size();
      default -> throw new IllegalArgumentException(name);
    };
  }

  private List<String> pipeline(String key, List<String> values) {
    List<RedisFuture<String>> replies = new ArrayList<>();
    for (String value : values) {
      replies.add(async.set(key, value));
      replies.add(async.get(key));
    }
    return replies.stream().map(reply -> reply.toCompletableFuture().join()).toList();
  }

  private List<String> churn(List<String> keys) {
    var _ = keys.stream().map(key -> async.set(key, "open")).toList();
    var deletes = keys.stream().map(key -> async.del(key).toCompletableFuture()).toList();
    return IntStream.range(0, keys.size())
        .filter(i -> deletes.get(i).handle((_, error) -> error == null).join())
        .mapToObj(keys::get)
        .toList();
  }

  private static Map<String, String> pairs(String[] words) {
    Map<String, String> pairs = new LinkedHashMap<>();
    for (int i = 0; i < words.length; i += 2) {
      pairs.put(words[i], words[i + 1]);
    }
    return pairs;
  }

  @Override
  public void close() {
    client.shutdown();
  }
}
