package io.steadytail.cli.migrate;

import java.util.List;
import java.util.stream.Stream;
import redis.clients.jedis.Jedis;

/**
 * What changes when a running Redis drops keys wholesale: by copying another server, or by a
 * command.
 *
 * @param id of its history of replication
 * @param wipes how often each such command has run
 */
record RedisHistory(String id, List<String> wipes) {
  static RedisHistory of(Jedis redis) {
    var calls = RedisInfo.of(redis, "commandstats");
    return new RedisHistory(
        RedisInfo.of(redis, "replication").text("master_replid").orElse(""),
        Stream.of("flushall", "flushdb", "swapdb").map(calls::callsOf).toList());
  }
}
