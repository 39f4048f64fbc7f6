package io.steadytail.cli.migrate;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.cli.CommandFailure;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import redis.clients.jedis.Connection;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.exceptions.JedisDataException;

/**
 * Collects the names of the keys that change on one Redis server, from {@code CLIENT TRACKING}. It
 * listens as a subscriber, so a Redis cuts it off rather than keep a long backlog for it.
 */
final class Tracking implements AutoCloseable {
  private static final Duration PAUSE = Duration.ofMillis(10);
  private static final int OVERHEAD_BYTES_PER_KEY = 128;

  /** The keys include all that were written before the time, and that no earlier batch gave. */
  record Changes(Set<KeyName> keys, long asOfNanos) {}

  private final HostAndPort address;
  private final Connection connection;
  private final Predicate<byte[]> wanted;
  private final long mostBytes;
  private Set<KeyName> keys = new HashSet<>();
  private long bytes;
  private long asOfNanos;

  /** Every write that begins after this has returned is reported. */
  Tracking(HostAndPort address, Jedis redis, Predicate<byte[]> wanted, long mostBytes) {
    this.address = address;
    this.wanted = wanted;
    this.mostBytes = mostBytes;
    connection = redis.getConnection();
    asOfNanos = System.nanoTime();
    try {
      String own = String.valueOf(redis.clientId());
      redis.sendCommand(Protocol.Command.CLIENT, "TRACKING", "ON", "REDIRECT", own, "BCAST");
      redis.sendCommand(Protocol.Command.SUBSCRIBE, "__redis__:invalidate");
    } catch (JedisDataException refusal) {
      if (RedisLink.isTemporary(refusal)) {
        throw refusal;
      }
      throw new CommandFailure(
          "following needs CLIENT ID, CLIENT TRACKING and SUBSCRIBE, but %s says: %s"
              .formatted(address, refusal.getMessage()));
    }
  }

  /** Ends only by a failure, after which changes may have been missed. */
  void listen() {
    long previousNanos = System.nanoTime();
    while (true) {
      long askedNanos = System.nanoTime();
      connection.sendCommand(Protocol.Command.PING);
      for (List<?> message = next(); !isPong(message); message = next()) {
        if (!(message.getLast() instanceof List<?> names)) {
          throw new RedisFailure(address + " has flushed a database");
        }
        add(names);
      }
      // Redis sends names at the end of a turn of its loop, so they may follow that turn's pong.
      vouchFor(previousNanos);
      previousNanos = askedNanos;
      LockSupport.parkNanos(PAUSE.toNanos());
    }
  }

  synchronized Changes take() {
    var changes = new Changes(keys, asOfNanos);
    keys = new HashSet<>();
    bytes = 0;
    return changes;
  }

  @Override
  public void close() {
    RedisLink.cut(connection);
  }

  private List<?> next() {
    return (List<?>) connection.getOne();
  }

  private synchronized void vouchFor(long nanos) {
    asOfNanos = nanos;
  }

  private synchronized void add(List<?> names) {
    for (Object each : names) {
      byte[] name = (byte[]) each;
      if (wanted.test(name) && keys.add(new KeyName(name))) {
        bytes += name.length + OVERHEAD_BYTES_PER_KEY;
      }
    }
    if (bytes > mostBytes) {
      throw new RedisFailure(
          "%,d changed keys of %s are waiting, which is all that memory allows"
              .formatted(keys.size(), address));
    }
  }

  private static boolean isPong(List<?> message) {
    return new String((byte[]) message.getFirst(), UTF_8).equals("pong");
  }
}
