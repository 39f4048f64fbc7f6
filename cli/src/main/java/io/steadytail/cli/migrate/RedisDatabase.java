package io.steadytail.cli.migrate;

import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.JedisClientConfig;

/** Links to all the primaries of a Redis, for as long as none of them restarts or is replaced. */
final class RedisDatabase implements AutoCloseable {
  final RedisServers servers;

  private final Map<HostAndPort, RedisLink> links = new LinkedHashMap<>();

  RedisDatabase(HostAndPort anyServer, JedisClientConfig config) {
    this(anyServer, config, RedisLink.PATIENCE);
  }

  RedisDatabase(HostAndPort anyServer, JedisClientConfig config, Duration patience) {
    this(anyServer, config, patience, _ -> {});
  }

  /** {@code prepare} sees each new connection of each link. */
  RedisDatabase(
      HostAndPort anyServer, JedisClientConfig config, Duration patience, Consumer<Jedis> prepare) {
    servers = RedisLink.once(anyServer, config, redis -> new RedisServers(redis, anyServer));
    for (HostAndPort address : servers.addresses()) {
      links.put(
          address,
          new RedisLink(
              address, config, patience, redis -> servers.check(redis, address), prepare));
    }
  }

  List<RedisLink> links() {
    return List.copyOf(links.values());
  }

  <T> Map<RedisLink, List<T>> byLink(Collection<T> items, Function<T, byte[]> keyOf) {
    return items.stream()
        .collect(
            Collectors.groupingBy(
                item -> Objects.requireNonNull(links.get(servers.addressOf(keyOf.apply(item))))));
  }

  /** Only a check after the work shows that the work saw every key. */
  void check() {
    links.values().forEach(RedisLink::check);
  }

  long keyCount() {
    return links.values().stream().mapToLong(link -> link.call(Jedis::dbSize)).sum();
  }

  /** Works on all primaries at once, between two checks. The first failure ends the others. */
  void forEachPrimary(Consumer<RedisLink> work) {
    check();
    var first = new AtomicReference<@Nullable RuntimeException>();
    try (var threads = Executors.newCachedThreadPool()) {
      for (RedisLink link : links.values()) {
        threads.execute(
            () -> {
              try {
                work.accept(link);
              } catch (RuntimeException failure) {
                first.compareAndSet(null, failure);
                close();
              }
            });
      }
    }
    RuntimeException failure = first.get();
    if (failure != null) {
      throw failure;
    }
    check();
  }

  /** The sink is called from several threads. */
  void readAll(Scope scope, boolean mayEvict, RedisSource.Sink sink) {
    forEachPrimary(
        link -> {
          for (var scan = new RedisScan(link, scope); !scan.isDone(); ) {
            List<byte[]> keys = scan.next();
            link.run(redis -> new RedisSource(redis, sink, mayEvict).read(keys));
          }
        });
  }

  @Override
  public void close() {
    links.values().forEach(RedisLink::close);
  }
}
