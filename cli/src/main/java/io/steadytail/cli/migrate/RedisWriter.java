package io.steadytail.cli.migrate;

import io.steadytail.client.feed.FeedEvent;
import io.steadytail.core.Item;
import io.steadytail.core.ValueType;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import redis.clients.jedis.Connection;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Protocol;

/** Writes to one Redis server. Each call is safe to repeat. */
final class RedisWriter {
  /** Replies take the server's memory until they are read. */
  private static final int KEYS_AT_ONCE = 1000;

  private RedisWriter() {}

  /** A transaction for each key, so that none is seen half made, or without its expiry. */
  static void put(Jedis redis, List<FeedEvent.Put> puts) {
    Connection connection = redis.getConnection();
    for (List<FeedEvent.Put> batch :
        puts.stream().gather(Gatherers.windowFixed(KEYS_AT_ONCE)).toList()) {
      int replies = 0;
      for (FeedEvent.Put put : batch) {
        replies += send(connection, put);
      }
      for (Object reply : connection.getMany(replies)) {
        if (RedisSource.checked(reply) instanceof List<?> results) {
          results.forEach(RedisSource::checked);
        }
      }
    }
  }

  /** A key that could never have been imported stays, since Redis has the only copy. */
  static void deleteThoseThatFit(Jedis redis, List<byte[]> keys) {
    Set<KeyName> doomed = keys.stream().map(KeyName::new).collect(Collectors.toSet());
    var sparing =
        new RedisSource.Sink() {
          @Override
          public boolean wantsStrings() {
            return false;
          }

          @Override
          public void value(byte[] key, ValueType type, byte[] value, RedisSource.Life life) {}

          @Override
          public void leftOut(byte[] key, Omission why) {
            doomed.remove(new KeyName(key));
          }
        };
    new RedisSource(redis, sparing, true).read(keys);
    Connection connection = redis.getConnection();
    doomed.forEach(key -> connection.sendCommand(Protocol.Command.UNLINK, key.bytes()));
    connection.getMany(doomed.size()).forEach(RedisSource::checked);
  }

  /** Returns how many replies will come. */
  private static int send(Connection connection, FeedEvent.Put put) {
    Protocol.Command command =
        switch (put.type()) {
          case STRING -> Protocol.Command.SET;
          case HASH -> Protocol.Command.HSET;
          case SET -> Protocol.Command.SADD;
          case SORTED_SET -> Protocol.Command.ZADD;
          default -> throw new IllegalArgumentException("no key has the type " + put.type());
        };
    Stream<byte[]> words = RedisWords.of(put.type(), put.value()).stream().flatMap(List::stream);
    boolean expires = put.expiresAtMillis() != Item.NEVER;
    connection.sendCommand(Protocol.Command.MULTI);
    connection.sendCommand(Protocol.Command.UNLINK, put.key());
    connection.sendCommand(
        command, Stream.concat(Stream.of(put.key()), words).toArray(byte[][]::new));
    if (expires) {
      connection.sendCommand(
          Protocol.Command.PEXPIREAT, put.key(), Protocol.toByteArray(put.expiresAtMillis()));
    }
    connection.sendCommand(Protocol.Command.EXEC);
    return expires ? 5 : 4;
  }
}
