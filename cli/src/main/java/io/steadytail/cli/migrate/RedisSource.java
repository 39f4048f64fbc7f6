package io.steadytail.cli.migrate;

import io.steadytail.client.Expiry;
import io.steadytail.core.Limits;
import io.steadytail.core.ValueType;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import redis.clients.jedis.Connection;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Protocol.Command;
import redis.clients.jedis.exceptions.JedisDataException;

/** Reads keys from one running Redis server, and changes nothing there. */
final class RedisSource {
  static final int REPLY_BYTES_PER_KEY = 64;

  /** For a key that changes its type, or a hash that loses fields, while it is read. */
  private static final int MOST_READS = 5;

  private final Jedis redis;
  private final Connection connection;
  private final Sink sink;
  private final boolean mayEvict;

  private record Key(byte[] name, long replyBytes) {}

  /** Hears of each key that exists, and again if a read is repeated. */
  interface Sink {
    void value(byte[] key, ValueType type, byte[] value, Life life);

    void leftOut(byte[] key, Omission why);

    /** If not, it hears only of those strings that are left out. */
    default boolean wantsStrings() {
      return true;
    }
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

  void read(List<byte[]> keys) {
    List<byte[]> left = keys;
    for (int i = 0; i < MOST_READS; i++) {
      left = readOnce(left);
    }
    left.forEach(key -> sink.leftOut(key, Omission.UNSTEADY));
  }

  /** Returns the keys that changed under the reading. */
  private List<byte[]> readOnce(List<byte[]> keys) {
    List<byte[]> changed = new ArrayList<>();
    for (int from = 0, to; from < keys.size(); from = to) {
      SourceRoom room = RedisServers.roomOf(redis, mayEvict);
      // A scan's page may have a few more keys than it was asked for.
      to = Math.min(keys.size(), from + room.pageKeys() * 5 / 4);
      read(keys.subList(from, to), room, changed);
    }
    return changed;
  }

  static List<byte[]> absentAmong(Jedis redis, List<byte[]> keys) {
    Connection connection = redis.getConnection();
    keys.forEach(key -> connection.sendCommand(Command.EXISTS, key));
    List<Object> counts = connection.getMany(keys.size());
    return IntStream.range(0, keys.size())
        .filter(i -> (Long) checked(counts.get(i)) == 0)
        .mapToObj(keys::get)
        .toList();
  }

  /** Lengths come first, since a string may be far larger than this process's memory allows. */
  private void read(List<byte[]> keys, SourceRoom room, List<byte[]> changed) {
    keys.forEach(key -> connection.sendCommand(Command.STRLEN, key));
    List<Object> lengths = connection.getMany(keys.size());
    List<byte[]> others = new ArrayList<>();
    List<Key> strings = new ArrayList<>();
    for (int i = 0; i < keys.size(); i++) {
      byte[] key = keys.get(i);
      if (Claim.isOwn(key)) {
        omit(key, Omission.RESERVED);
      } else if (isWrongType(lengths.get(i))) {
        others.add(key);
      } else if (key.length > Limits.MAX_KEY_BYTES
          || (Long) lengths.get(i) > Limits.MAX_VALUE_BYTES) {
        omit(key, Omission.TOO_LARGE);
      } else if (room.takes((Long) lengths.get(i))) {
        strings.add(new Key(key, (Long) lengths.get(i) + REPLY_BYTES_PER_KEY));
      } else {
        sink.leftOut(key, Omission.NO_ROOM);
      }
    }
    if (sink.wantsStrings()) {
      for (List<Key> batch : room.batches(strings, Key::replyBytes)) {
        fetch(batch.stream().map(Key::name).toList(), changed);
      }
    }
    new RedisCollections(connection, sink, room, changed).read(others);
  }

  /** A key that is absent has a length too. */
  private void omit(byte[] key, Omission why) {
    if (redis.exists(key)) {
      sink.leftOut(key, why);
    }
  }

  /** A transaction for each key, so that a value never gets the expiry of another. */
  private void fetch(List<byte[]> keys, List<byte[]> changed) {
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
        changed.add(keys.get(i));
      } else if (found.getFirst() instanceof byte[] value && ttlMillis != -2) {
        if (value.length > Limits.MAX_VALUE_BYTES) {
          sink.leftOut(keys.get(i), Omission.TOO_LARGE);
        } else {
          sink.value(keys.get(i), ValueType.STRING, value, new Life(ttlMillis, heardNanos));
        }
      }
    }
  }

  /** Throws any other error. */
  static boolean isWrongType(Object reply) {
    boolean wrong = says(reply, "WRONGTYPE");
    if (!wrong) {
      checked(reply);
    }
    return wrong;
  }

  /** Some servers put words of their own before those of Redis's error. */
  static boolean says(Object reply, String words) {
    return reply instanceof JedisDataException error
        && String.valueOf(error.getMessage()).contains(words);
  }

  static Object checked(Object reply) {
    if (reply instanceof JedisDataException error) {
      throw error;
    }
    return reply;
  }
}
