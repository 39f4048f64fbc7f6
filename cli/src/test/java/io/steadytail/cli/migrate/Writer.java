package io.steadytail.cli.migrate;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisConnectionException;
import redis.clients.jedis.exceptions.JedisException;

/** An application that writes every type, with uneven keys, and carries on through errors. */
final class Writer implements AutoCloseable {
  static final int KEYS = 2000;

  private final AtomicBoolean stopped = new AtomicBoolean();
  private final AtomicLong acknowledged = new AtomicLong();
  private final Thread thread;

  /** It tries each write at the ports in turn, until one takes it. */
  Writer(long seed, int... ports) {
    thread = Thread.ofPlatform().start(() -> write(new Random(seed), ports));
  }

  /** Everything that an application can see of the keys that it writes, but for exact expiries. */
  static Map<String, String> contents(Function<String, Jedis> serverOf) {
    Map<String, String> found = new TreeMap<>();
    for (int i = 0; i < KEYS; i++) {
      String key = "key:" + i;
      Jedis server = serverOf.apply(key);
      String value =
          switch (server.type(key)) {
            case "string" -> server.get(key);
            case "hash" -> new TreeMap<>(server.hgetAll(key)).toString();
            case "set" -> server.smembers(key).stream().sorted().toList().toString();
            case "zset" -> server.zrangeWithScores(key, 0, -1).toString();
            default -> "absent";
          };
      found.put(key, value + (server.ttl(key) > 0 ? " expiring" : ""));
    }
    return found;
  }

  void awaitWrites(int count) throws Exception {
    long wanted = acknowledged.get() + count;
    Shell.eventually(() -> assertThat(acknowledged.get()).isGreaterThan(wanted));
  }

  @Override
  public void close() {
    stopped.set(true);
    try {
      thread.join();
    } catch (InterruptedException interrupted) {
      throw new AssertionError(interrupted);
    }
  }

  private void write(Random random, int[] ports) {
    Map<Integer, Jedis> links = new HashMap<>();
    while (!stopped.get()) {
      String key = "key:" + random.nextInt(1 + random.nextInt(KEYS));
      int kind = random.nextInt(10);
      int number = random.nextInt(20);
      for (int port : ports) {
        try {
          apply(
              links.computeIfAbsent(port, at -> new Jedis(TestCluster.HOST, at)),
              key,
              kind,
              number);
          acknowledged.incrementAndGet();
          break;
        } catch (JedisConnectionException _) {
          Optional.ofNullable(links.remove(port))
              .map(Jedis::getConnection)
              .ifPresent(RedisLink::cut);
        } catch (JedisException _) {
          // The key has another type or another server, or writes are blocked.
        }
      }
    }
    links.values().forEach(Jedis::close);
  }

  private static void apply(Jedis server, String key, int kind, int number) {
    switch (kind) {
      case 0 -> server.set(key, "" + number);
      case 1 -> server.incr(key);
      case 2 -> server.hset(key, "field" + number, "" + kind * number);
      case 3 -> server.sadd(key, "member" + number);
      case 4 ->
          server.zadd(key, number == 0 ? Double.NEGATIVE_INFINITY : 1.0 / number, "at" + number);
      case 5 -> server.expire(key, 3600);
      case 6 -> server.persist(key);
      case 7 -> server.hdel(key, "field" + number);
      case 8 -> server.eval("return redis.call('set', KEYS[1], ARGV[1])", 1, key, "" + number);
      default -> server.del(key);
    }
  }
}
