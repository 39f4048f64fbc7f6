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

  /** Of values asked for at once. They take the source's memory until they are read. */
  private static final long BATCH_BYTES = 4 << 20;

  /** The server's buffers take more than the bytes in them. */
  private static final int SHARES_OF_FREE_MEMORY = 4;

  private static final int REPLY_BYTES_PER_KEY = 64;

  private final Jedis redis;
  private final Connection connection;
  private final Sink sink;

  /** Hears of each key at least once. */
  interface Sink {
    void value(byte[] key, ValueType type, byte[] value, Life life);

    void otherType(byte[] key);

    void tooLarge(byte[] key);
  }

  /** What was left of a key's life when Redis answered. No two machines' clocks are compared. */
  record Life(long ttlMillis, long heardNanos) {
    Expiry now() {
      long gone = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - heardNanos);
      return ttlMillis < 0 ? Expiry.NEVER : new Expiry.After(Math.max(1, ttlMillis - gone));
    }
  }

  RedisSource(Jedis redis, Sink sink) {
    this.redis = redis;
    this.connection = redis.getConnection();
    this.sink = sink;
  }

  void readAll(String pattern) {
    var wanted = new ScanParams().count(PAGE_KEYS).match(pattern.getBytes(UTF_8));
    byte[] cursor = ScanParams.SCAN_POINTER_START_BINARY;
    for (boolean more = true; more; ) {
      var page = redis.scan(cursor, wanted);
      read(page.getResult());
      cursor = page.getCursorAsBytes();
      more = !page.isCompleteIteration();
    }
  }

  /** Lengths come first, since a string may be far larger than this process's memory allows. */
  private void read(List<byte[]> keys) {
    keys.forEach(key -> connection.sendCommand(Command.STRLEN, key));
    List<Object> lengths = connection.getMany(keys.size());
    long mostBytes = Math.min(BATCH_BYTES, RedisServers.freeBytes(redis) / SHARES_OF_FREE_MEMORY);
    List<byte[]> others = new ArrayList<>();
    List<byte[]> batch = new ArrayList<>();
    long bytes = 0;
    for (int i = 0; i < keys.size(); i++) {
      byte[] key = keys.get(i);
      if (isWrongType(lengths.get(i))) {
        others.add(key);
      } else if (key.length > Limits.MAX_KEY_BYTES
          || (Long) lengths.get(i) > Limits.MAX_VALUE_BYTES) {
        sink.tooLarge(key);
      } else {
        batch.add(key);
        bytes += (Long) lengths.get(i) + REPLY_BYTES_PER_KEY;
      }
      if (bytes >= mostBytes || i + 1 == keys.size()) {
        fetch(batch);
        batch.clear();
        bytes = 0;
      }
    }
    new RedisCollections(connection, sink).read(others, mostBytes);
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
        sink.otherType(keys.get(i));
      } else if (found.getFirst() instanceof byte[] value && ttlMillis != -2) {
        if (value.length > Limits.MAX_VALUE_BYTES) {
          sink.tooLarge(keys.get(i));
        } else {
          sink.value(keys.get(i), ValueType.STRING, value, new Life(ttlMillis, heardNanos));
        }
      }
    }
  }

  /** Throws any other error. */
  static boolean isWrongType(Object reply) {
    boolean wrong =
        reply instanceof JedisDataException error
            && String.valueOf(error.getMessage()).startsWith("WRONGTYPE");
    if (!wrong) {
      checked(reply);
    }
    return wrong;
  }

  static Object checked(Object reply) {
    if (reply instanceof JedisDataException error) {
      throw error;
    }
    return reply;
  }
}
