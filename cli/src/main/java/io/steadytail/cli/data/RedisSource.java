package io.steadytail.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.client.Expiry;
import io.steadytail.core.Limits;
import io.steadytail.core.ValueType;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import redis.clients.jedis.Connection;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Protocol.Command;
import redis.clients.jedis.exceptions.JedisDataException;
import redis.clients.jedis.params.ScanParams;

/** Reads the keys of one running Redis server, and changes nothing there. */
final class RedisSource {
  private static final int PAGE_KEYS = 1000;
  private static final int FEWEST_PAGE_KEYS = 16;

  static final int REPLY_BYTES_PER_KEY = 64;

  private final Jedis redis;
  private final Connection connection;
  private final Sink sink;
  private final boolean mayEvict;

  private record Key(byte[] name, long replyBytes) {}

  /** Hears of each key at least once. */
  interface Sink {
    void value(byte[] key, ValueType type, byte[] value, Life life);

    void leftOut(byte[] key, Omission why);
  }

  /** What was left of a key's life when Redis answered. No two machines' clocks are compared. */
  record Life(long ttlMillis, long heardNanos) {
    Expiry now() {
      long gone = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - heardNanos);
      return ttlMillis < 0 ? Expiry.NEVER : new Expiry.After(Math.max(1, ttlMillis - gone));
    }
  }

  RedisSource(Jedis redis, Sink sink, boolean mayEvict) {
    this.redis = redis;
    this.connection = redis.getConnection();
    this.sink = sink;
    this.mayEvict = mayEvict;
  }

  void readAll(String pattern) {
    var wanted = new ScanParams().match(pattern.getBytes(UTF_8));
    byte[] cursor = ScanParams.SCAN_POINTER_START_BINARY;
    for (boolean more = true; more; ) {
      SourceRoom room = RedisServers.roomOf(redis, mayEvict);
      int count = Math.clamp(room.batchBytes() / Limits.MAX_KEY_BYTES, FEWEST_PAGE_KEYS, PAGE_KEYS);
      var page = redis.scan(cursor, wanted.count(count));
      read(page.getResult(), room);
      cursor = page.getCursorAsBytes();
      more = !page.isCompleteIteration();
    }
  }

  /** Lengths come first, since a string may be far larger than this process's memory allows. */
  private void read(List<byte[]> keys, SourceRoom room) {
    keys.forEach(key -> connection.sendCommand(Command.STRLEN, key));
    List<Object> lengths = connection.getMany(keys.size());
    List<byte[]> others = new ArrayList<>();
    List<Key> strings = new ArrayList<>();
    for (int i = 0; i < keys.size(); i++) {
      byte[] key = keys.get(i);
      if (isWrongType(lengths.get(i))) {
        others.add(key);
      } else if (key.length > Limits.MAX_KEY_BYTES
          || (Long) lengths.get(i) > Limits.MAX_VALUE_BYTES) {
        sink.leftOut(key, Omission.TOO_LARGE);
      } else if (room.takes((Long) lengths.get(i))) {
        strings.add(new Key(key, (Long) lengths.get(i) + REPLY_BYTES_PER_KEY));
      } else {
        sink.leftOut(key, Omission.NO_ROOM);
      }
    }
    for (List<Key> batch : room.batches(strings, Key::replyBytes)) {
      fetch(batch.stream().map(Key::name).toList());
    }
    new RedisCollections(connection, sink, room).read(others);
  }

  /** A transaction for each key, so that a value never gets the expiry of another. */
  private void fetch(List<byte[]> keys) {
    for (byte[] key : keys) {
      connection.sendCommand(Command.MULTI);
      connection.sendCommand(Command.GET, key);
      connection.sendCommand(Command.PTTL, key);
      connection.sendCommand(Command.EXEC);
    }
    List<Object> replies = connection.getMany(4 * keys.size());
    // Redis has already taken off the time that it kept the commands waiting.
    long heardNanos = System.nanoTime();
    replies.forEach(RedisSource::checked);
    for (int i = 0; i < keys.size(); i++) {
      List<?> found = (List<?>) replies.get(4 * i + 3);
      long ttlMillis = (Long) checked(found.getLast());
      if (isWrongType(found.getFirst())) {
        sink.leftOut(keys.get(i), Omission.OTHER_TYPE);
      } else if (found.getFirst() instanceof byte[] value && ttlMillis != -2) {
        if (value.length > Limits.MAX_VALUE_BYTES) {
          sink.leftOut(keys.get(i), Omission.TOO_LARGE);
        } else {
          sink.value(keys.get(i), ValueType.STRING, value, new Life(ttlMillis, heardNanos));
        }
      }
    }
  }

  static boolean isWrongType(Object reply) {
    return isError(reply, "WRONGTYPE");
  }

  /** Throws any other error. */
  static boolean isError(Object reply, String start) {
    boolean matches =
        reply instanceof JedisDataException error
            && String.valueOf(error.getMessage()).startsWith(start);
    if (!matches) {
      checked(reply);
    }
    return matches;
  }

  static Object checked(Object reply) {
    if (reply instanceof JedisDataException error) {
      throw error;
    }
    return reply;
  }
}
