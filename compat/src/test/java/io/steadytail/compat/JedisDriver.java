package io.steadytail.compat;

import static org.assertj.core.api.Assertions.catchThrowable;

import io.steadytail.testkit.process.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisClient;
import redis.clients.jedis.RedisClusterClient;
import redis.clients.jedis.Response;
import redis.clients.jedis.UnifiedJedis;
import redis.clients.jedis.exceptions.JedisConnectionException;

record JedisDriver(UnifiedJedis jedis) implements Driver {
  static Driver open(boolean cluster, int port) {
    var node = new HostAndPort(TestCluster.HOST, port);
    return new JedisDriver(cluster ? RedisClusterClient.create(node) : RedisClient.create(node));
  }

  static Driver openRefreshing(int port, Duration period) {
    var nodes = Set.of(new HostAndPort(TestCluster.HOST, port));
    return new JedisDriver(
        RedisClusterClient.builder().nodes(nodes).topologyRefreshPeriod(period).build());
  }

  @Override
  @SuppressWarnings("deprecation") // Older applications still call setex.
  public Object call(String name, List<String> args) {
    String[] all = args.toArray(String[]::new);
    return switch (name) {
      case "get" -> jedis.get(all[0]);
      case "set" -> jedis.set(all[0], all[1]);
      case "setex" -> jedis.setex(all[0], Long.parseLong(all[1]), all[2]);
      case "ttl" -> jedis.ttl(all[0]);
      case "strlen" -> jedis.strlen(all[0]);
      case "incr" -> jedis.incr(all[0]);
      case "mget" -> jedis.mget(all);
      case "mset" -> jedis.mset(all);
      case "del" -> jedis.del(all);
      case "exists" -> jedis.exists(all);
      case "scan" -> List.copyOf(jedis.scanIteration(100, all[0]).collect(new ArrayList<>()));
      case "pipeline" -> pipeline(all[0], args.subList(1, all.length));
      case "churn" -> churn(args);
      case "nodes" -> (long) ((RedisClusterClient) jedis).getClusterNodes().size();
      default -> throw new IllegalArgumentException(name);
    };
  }

  private List<String> pipeline(String key, List<String> values) {
    List<Response<String>> replies = new ArrayList<>();
    try (var batch = jedis.pipelined()) {
      for (String value : values) {
        replies.add(batch.set(key, value));
        replies.add(batch.get(key));
      }
    }
    return replies.stream().map(Response::get).toList();
  }

  private List<String> churn(List<String> keys) {
    Map<String, Response<Long>> deletes = new HashMap<>();
    try (var batch = jedis.pipelined()) {
      keys.forEach(key -> batch.set(key, "open"));
      keys.forEach(key -> deletes.put(key, batch.del(key)));
    } catch (JedisConnectionException _) {
      // After its timeout of 2 s, the replies that it has read still count.
    }
    return keys.stream()
        .filter(key -> deletes.containsKey(key) && catchThrowable(deletes.get(key)::get) == null)
        .toList();
  }

  @Override
  public void close() {
    jedis.close();
  }
}
