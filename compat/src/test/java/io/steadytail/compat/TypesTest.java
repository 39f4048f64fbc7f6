package io.steadytail.compat;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.client.ClientSettings;
import io.steadytail.client.Expiry;
import io.steadytail.client.Geo;
import io.steadytail.client.Hashes;
import io.steadytail.client.Op;
import io.steadytail.client.Operations.Watched;
import io.steadytail.client.Sets;
import io.steadytail.client.SortedSets;
import io.steadytail.client.SteadytailClient;
import io.steadytail.client.Transaction;
import io.steadytail.client.WrongValueException;
import io.steadytail.protocol.collection.KeysVerb;
import io.steadytail.protocol.collection.Result;
import io.steadytail.protocol.collection.Verb;
import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.redisson.Redisson;
import org.redisson.api.RBucket;
import org.redisson.api.RedissonClient;
import org.redisson.config.Config;
import org.springframework.data.geo.Distance;
import org.springframework.data.geo.Metrics;
import org.springframework.data.geo.Point;
import org.springframework.data.redis.connection.lettuce.LettuceConnectionFactory;
import org.springframework.data.redis.core.StringRedisTemplate;
import org.springframework.data.redis.domain.geo.GeoReference;
import org.springframework.data.redis.support.atomic.RedisAtomicLong;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.RedisClient;

/** Collections and {@code WATCH}, through the Java client, the data tools and libraries. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TypesTest {
  private static final long LATER = 4_102_444_800_123L;

  private TestCluster cluster;
  private SteadytailClient store;

  @BeforeAll
  void start(@TempDir Path dir) {
    cluster = TestCluster.started(dir, 3);
    store =
        SteadytailClient.connect(
            ClientSettings.of(cluster.seed()).withTimeout(Duration.ofSeconds(20)));
  }

  @AfterAll
  void stop() {
    store.close();
    cluster.close();
  }

  @Test
  void theJavaClientHasHashes() {
    byte[] key = b("java:hash");
    assertThat(store.run(key, Hashes.put(b("state"), b("free")).expiring(new Expiry.At(LATER))))
        .isTrue();
    assertThat(store.run(key, Hashes.putIfAbsent(b("state"), b("busy")))).isFalse();
    assertThat(store.run(key, Hashes.putAll(List.of(new Hashes.Field(b("rides"), b("4"))))))
        .isOne();
    assertThat(store.run(key, Hashes.increment(b("rides"), 3))).isEqualTo(7);
    assertThat(store.run(key, Hashes.getAll()))
        .extracting(Hashes.Field::value)
        .containsExactly(b("free"), b("7"));
    assertThat(store.lookUp(key).expiresAtMillis()).isEqualTo(LATER);
    assertThatThrownBy(() -> store.run(key, Hashes.increment(b("state"), 1)))
        .hasMessage("hash value is not an integer");
    assertThatThrownBy(() -> store.get(key))
        .isInstanceOf(WrongValueException.class)
        .hasMessage("the key holds a hash");
    assertThatThrownBy(() -> store.append(key, key)).hasMessage("the key holds a hash");
    assertThatThrownBy(() -> store.run(key, Sets.size())).hasMessage("the key holds a hash");
    assertThat(store.getAll(List.of(key))).containsOnlyNulls();
    assertThat(
            store.run(key, Hashes.remove(b("state"), b("none")).then(Hashes.contains(b("state")))))
        .isFalse();
    assertThat(store.run(key, Hashes.get(b("state")))).isEmpty();
    assertThat(store.run(key, Hashes.get(b("rides"))).orElseThrow()).isEqualTo(b("7"));
  }

  @Test
  void eachNewCommandOfTheJavaClientMakesItsOwnRandomChoice() {
    byte[] set = b("java:drawn");
    store.run(set, Op.command(Verb.SADD, IntStream.range(0, 100).boxed().toList()));

    assertThat(
            Stream.generate(() -> store.run(set, Op.command(Verb.SRANDMEMBER, List.of())))
                .limit(50)
                .map(drawn -> new String(((Result.Bytes) drawn).value(), UTF_8))
                .distinct())
        .hasSizeGreaterThan(10);
  }

  @Test
  void theJavaClientHasSetsSortedSetsAndPlaces() {
    byte[] set = b("java:set");
    assertThat(store.run(set, Sets.add(b("a"), b("b"), b("c"), b("a")))).isEqualTo(3);
    assertThat(store.run(set, Sets.remove(b("c")))).isOne();
    assertThat(store.run(set, Sets.sample(5, new Random(1)))).containsExactly(b("a"), b("b"));
    byte[] popped = store.run(set, Sets.pop(1, new Random(1))).getFirst();
    assertThat(store.run(set, Sets.contains(popped))).isFalse();
    assertThat(store.run(set, Sets.members())).hasSize(1);

    byte[] ranks = b("java:ranks");
    store.run(
        ranks,
        SortedSets.put(b("a"), 1e30)
            .then(SortedSets.putAll(List.of(new SortedSets.Scored(b("b"), 2)))));
    assertThat(store.run(ranks, SortedSets.increment(b("c"), -0.5))).isEqualTo(-0.5);
    assertThat(store.run(ranks, SortedSets.rank(b("a")))).contains(2);
    assertThat(store.run(ranks, SortedSets.score(b("a")))).contains(1e30);
    assertThat(store.run(ranks, SortedSets.count(Double.NEGATIVE_INFINITY, 2))).isEqualTo(2);
    for (var second :
        List.of(
            SortedSets.range(1, 1),
            SortedSets.reversedRange(1, -2),
            SortedSets.rangeByScore(0, 1e31, 1),
            SortedSets.popHighest(1)
                .then(SortedSets.removeByScore(-1, 0))
                .then(SortedSets.popLowest(9)))) {
      assertThat(store.run(ranks, second))
          .extracting(SortedSets.Scored::member)
          .containsExactly(b("b"));
    }
    assertThat(store.lookUp(ranks)).isNull();

    byte[] island = b("java:island");
    store.run(
        island,
        Geo.put(b("Palermo"), new Geo.Place(13.361389, 38.115556))
            .then(Geo.put(b("Catania"), new Geo.Place(15.087269, 37.502669))));
    assertThat(store.run(island, Geo.metersBetween(b("Palermo"), b("Catania"))))
        .contains(166274.1516);
    assertThat(store.run(island, Geo.placeOf(b("Palermo"))).orElseThrow().latitude())
        .isBetween(38.1155, 38.1156);
    assertThat(store.run(island, Geo.nearest(new Geo.Place(15, 37), 200_000, 5)))
        .extracting(Geo.Nearby::member)
        .containsExactly(b("Catania"), b("Palermo"));
  }

  @Test
  void collectionsSurviveImportBackupRestoreAndARestart(@TempDir Path dir) throws Exception {
    List<String> reads =
        List.of(
            "HGETALL kept:h",
            "SISMEMBER kept:s b",
            "SCARD kept:s",
            "ZRANGE kept:z 0 -1 WITHSCORES",
            "GET kept:h",
            "TTL kept:s",
            "ZCARD kept:cell",
            "ZRANGE kept:cell 2000 2010",
            "SCARD kept:many",
            "SMISMEMBER kept:many m0 m65999 m66000");
    try (var redis = RealServer.start("redis-server", cluster.sparePort, dir);
        var source = new RawConnection(redis.port())) {
      String drivers =
          IntStream.range(0, 5000)
              .mapToObj(i -> " 13.%04d 52.5 driver:%d".formatted(i, i))
              .collect(Collectors.joining());
      for (String write :
          List.of(
              "HSET kept:h b 2 a \"\\x00\"",
              "EXPIRE kept:h 5000",
              "SADD kept:s a b",
              "ZADD kept:z -inf a 0.5 b")) {
        assertThat(source.call(write)).startsWith(":");
      }
      try (var jedis = new Jedis(TestCluster.HOST, redis.port())) {
        jedis.sendCommand(Protocol.Command.GEOADD, ("kept:cell" + drivers).split(" "));
        jedis.sadd(
            "kept:many", IntStream.range(0, 66_000).mapToObj(i -> "m" + i).toArray(String[]::new));
        jedis.hset("kept:large", "field", "v".repeat(1 << 20));
      }
      assertThat(
              cluster
                  .run("import", "--overwrite", "redis://" + TestCluster.HOST + ":" + redis.port())
                  .failed())
          .contains("Imported 5 keys", "kept:large");
      redis.compare(cluster.port, 2, reads);

      cluster.run("backup", dir.resolve("backup")).succeeded();
      store.put(b("kept:h"), new byte[2 << 20]);
      store.delete(b("kept:z"));
      store.run(b("kept:s"), Sets.add(b("later")));
      cluster.run("restore", "--overwrite", dir.resolve("backup")).succeeded();
      cluster.kill(0, 1, 2);
      cluster.up();
      redis.compare(cluster.port, 3, reads);
      assertThat(store.lookUp(b("kept:h")).ttlMillis()).isBetween(4_000_000L, 5_000_000L);
    }
    try (var ours = RedisClient.create(TestCluster.HOST, cluster.port)) {
      assertThat(ours.scanIteration(1000, "kept:*", "zset").collect(new ArrayList<>()))
          .containsExactlyInAnyOrder("kept:z", "kept:cell");
      assertThat(ours.scanIteration(1000, "kept:*", "string").collect(new ArrayList<>())).isEmpty();
    }
  }

  @Test
  void springHasHashesPlacesAndAnAtomicLong() {
    var connections = new LettuceConnectionFactory(TestCluster.HOST, cluster.port);
    connections.start();
    try {
      var redis = new StringRedisTemplate(connections);
      redis.opsForHash().putAll("spring:hash", Map.of("state", "free", "rides", "1"));
      assertThat(redis.opsForHash().increment("spring:hash", "rides", 0.5)).isEqualTo(1.5);
      assertThat(redis.opsForHash().entries("spring:hash"))
          .isEqualTo(Map.of("state", "free", "rides", "1.5"));

      redis
          .opsForGeo()
          .add("spring:geo", Map.of("near", new Point(13.4, 52.5), "far", new Point(11.6, 48.1)));
      assertThat(
              redis
                  .opsForGeo()
                  .search(
                      "spring:geo",
                      GeoReference.fromCoordinate(13.41, 52.5),
                      new Distance(5, Metrics.KILOMETERS))
                  .getContent())
          .extracting(found -> found.getContent().getName())
          .containsExactly("near");
      assertThat(redis.opsForZSet().popMin("spring:geo").getValue()).isEqualTo("far");

      var counter = new RedisAtomicLong("spring:counter", connections);
      IntStream.range(0, 4)
          .parallel()
          .forEach(
              _ -> {
                for (int i = 0; i < 10; i++) {
                  counter.updateAndGet(count -> count + 1);
                }
              });
      assertThat(counter.compareAndSet(39, 0)).isFalse();
      assertThat(counter.get()).isEqualTo(40);
    } finally {
      connections.destroy();
    }
  }

  @Test
  void redisPyLosesNoUpdateUnderWatch() {
    assertThat(
            Shell.run(
                    "/usr/bin/python3",
                    "clients/watching.py",
                    cluster.port,
                    cluster.port + 1,
                    cluster.port + 2)
                .succeeded())
        .endsWith("passed");
  }

  /** It takes an unknown command for a passing fault, and would send it again for ever. */
  @Test
  @Timeout(60)
  void redissonHasBucketsAndFailsAtOnceWhereItNeedsMore() {
    var config = new Config();
    config.useSingleServer().setAddress("redis://" + cluster.seed());
    RedissonClient redisson = Redisson.create(config);
    try {
      RBucket<String> bucket = redisson.getBucket("redisson:bucket");
      assertThat(bucket.setIfAbsent("first")).isTrue();
      assertThat(bucket.getAndSet("second")).isEqualTo("first");
      assertThat(redisson.getSet("redisson:set").add("a")).isTrue();
      assertThat(redisson.getSet("redisson:set").readAll()).containsExactly("a");
      assertThatThrownBy(() -> redisson.getList("redisson:list").add("a"))
          .hasMessageContaining("no lists");
      assertThatThrownBy(() -> redisson.getRateLimiter("redisson:limit").tryAcquire())
          .hasMessageContaining("ERR");
    } finally {
      redisson.shutdown();
    }
  }

  @Test
  void aJavaTransactionChangesItsKeysTogetherOrNotAtAll() {
    byte[] cents = b("{ada}:cents");
    byte[] outbox = b("{ada}:outbox");
    Transaction<Long> charge =
        Hashes.put(b("ride-7"), b("1250")).at(outbox).then(Op.increment(-1250).at(cents));
    Watched before = store.watch(cents);

    assertThat(store.run(charge)).isEqualTo(-1250);
    assertThat(store.run(charge.ifUnchanged(Map.of(cents, before)))).isEmpty();
    assertThatThrownBy(() -> store.run(charge.then(Op.increment(1).at(outbox))))
        .isInstanceOf(WrongValueException.class)
        .hasMessageContaining("holds a hash");
    assertThatThrownBy(() -> store.run(charge.then(Op.delete().at(b("{bob}:cents")))))
        .isInstanceOf(IllegalArgumentException.class);
    assertThat(store.run(charge.ifUnchanged(Map.of(cents, store.watch(cents))))).contains(-2500L);

    store.run(Transaction.command(KeysVerb.RENAME, List.of(cents, b("{ada}:old")), List.of()));
    assertThat(store.getAll(List.of(cents, b("{ada}:old"), outbox)))
        .containsExactly(null, b("-2500"), null);
    List<Object> both = store.run(Op.get().at(cents).with(Hashes.size().at(outbox), List::of));
    assertThat(both).containsExactly(Optional.empty(), 1);
  }

  @Test
  void aTransactionPastItsLimitChangesNothingButLargeValuesCanBeDeleted() throws IOException {
    List<String> keys = List.of("{big}1", "{big}2", "{big}3");
    keys.forEach(key -> store.put(b(key), new byte[1 << 20]));
    store.put(b("{big}4"), new byte[4 << 20]);
    try (var ours = new RawConnection(cluster.port)) {
      assertThat(ours.call("RENAME {big}4 {big}5")).contains("1 MiB in each value");
      ours.call("MULTI");
      keys.forEach(key -> assertThatNoException().isThrownBy(() -> ours.call("PERSIST " + key)));
      assertThat(ours.call("EXEC")).startsWith("-EXECABORT").contains("2 MiB");
      assertThat(ours.call("RENAME {big}1 {big}2")).isEqualTo("+OK\r\n");
      assertThat(store.getAll(List.of(b("{big}2"), b("{big}4"))).getLast()).hasSize(4 << 20);

      assertThat(ours.call("DEL {big}1 {big}2 {big}3 {big}4 {big}5")).isEqualTo(":3\r\n");
    }
  }

  @Test
  void aWatchThatCannotHoldLetsNoTransactionRun() throws IOException {
    try (var ours = new RawConnection(cluster.port)) {
      for (String watch : List.of("WATCH one two", "WATCH two", "WATCH " + "k".repeat(2000))) {
        ours.call(watch);
        ours.call("MULTI");
        ours.call("SET one 1");
        assertThat(ours.call("EXEC")).startsWith("-EXECABORT");
      }
      assertThat(ours.call("EXISTS one")).isEqualTo(":0\r\n");
      assertThat(ours.call("SINTER one two")).startsWith("-CROSSSLOT");
    }
  }

  private static byte[] b(String text) {
    return text.getBytes(UTF_8);
  }
}
