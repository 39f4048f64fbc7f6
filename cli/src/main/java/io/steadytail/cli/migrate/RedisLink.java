package io.steadytail.cli.migrate;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Connection;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.JedisClientConfig;
import redis.clients.jedis.exceptions.JedisConnectionException;
import redis.clients.jedis.exceptions.JedisException;

/** A connection to one Redis server that is made again when it drops. One thread calls it. */
final class RedisLink implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofMinutes(1);

  private static final Duration PAUSE = Duration.ofMillis(200);
  private static final Pattern TEMPORARY = Pattern.compile("(LOADING|BUSY|CLUSTERDOWN|TRYAGAIN) ");

  final HostAndPort address;

  private final JedisClientConfig config;
  private final Duration patience;
  private final Consumer<Jedis> check;
  private final Consumer<Jedis> prepare;
  private volatile @Nullable Jedis redis;
  private volatile boolean closed;

  /** {@code check} sees each new connection first, since it may lead to another process. */
  RedisLink(
      HostAndPort address, JedisClientConfig config, Duration patience, Consumer<Jedis> check) {
    this(address, config, patience, check, _ -> {});
  }

  /** No work runs on a connection until {@code prepare} has returned for it. */
  RedisLink(
      HostAndPort address,
      JedisClientConfig config,
      Duration patience,
      Consumer<Jedis> check,
      Consumer<Jedis> prepare) {
    this.prepare = prepare;
    this.address = address;
    this.config = config;
    this.patience = patience;
    this.check = check;
  }

  /** One attempt, on a connection of its own. */
  static <T> T once(HostAndPort address, JedisClientConfig config, Function<Jedis, T> work) {
    try (var redis = new Jedis(address, config)) {
      return work.apply(redis);
    } catch (JedisException failure) {
      throw new RedisFailure(address, failure);
    }
  }

  /** The work must be safe to repeat. */
  <T> T call(Function<Jedis, T> work) {
    long failedNanos = 0;
    for (boolean first = true; ; first = false) {
      try {
        return work.apply(connected());
      } catch (JedisException cause) {
        drop(); // Replies may be left in it.
        var failure = new RedisFailure(address, cause);
        failedNanos = first ? System.nanoTime() : failedNanos;
        if (closed || !isTemporary(cause) || System.nanoTime() - failedNanos > patience.toNanos()) {
          throw failure;
        } else if (first) {
          System.err.println("waiting: " + failure.reason());
        }
        LockSupport.parkNanos(PAUSE.toNanos());
      }
    }
  }

  void run(Consumer<Jedis> work) {
    var _ =
        call(
            redis -> {
              work.accept(redis);
              return true;
            });
  }

  void check() {
    run(check);
  }

  /** Any thread may call it, and a call that is under way then fails. */
  @Override
  public void close() {
    closed = true;
    drop();
  }

  /** Unlike an orderly close, it touches no buffer that another thread may be using. */
  static void cut(Connection connection) {
    try {
      connection.forceDisconnect();
    } catch (IOException _) {
      // It is closed either way.
    }
  }

  private Jedis connected() {
    Jedis open = redis;
    if (closed) {
      throw new JedisException("the connection was given up");
    } else if (open == null) {
      open = new Jedis(address, config);
      redis = open;
      try {
        check.accept(open);
        prepare.accept(open);
      } catch (RuntimeException failure) {
        drop();
        throw failure;
      }
    }
    return open;
  }

  private void drop() {
    Jedis open = redis;
    redis = null;
    if (open != null) {
      cut(open.getConnection());
    }
  }

  static boolean isTemporary(JedisException failure) {
    return failure instanceof JedisConnectionException
        || TEMPORARY.matcher(String.valueOf(failure.getMessage())).lookingAt();
  }
}
