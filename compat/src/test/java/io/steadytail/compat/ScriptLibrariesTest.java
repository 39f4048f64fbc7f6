package io.steadytail.compat;

import static io.steadytail.testkit.process.Shell.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.github.bucket4j.BucketConfiguration;
import io.github.bucket4j.redis.lettuce.Bucket4jLettuce;
import io.lettuce.core.RedisClient;
import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.javacrumbs.shedlock.core.LockConfiguration;
import net.javacrumbs.shedlock.core.SimpleLock;
import net.javacrumbs.shedlock.provider.redis.spring.RedisLockProvider;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.redisson.Redisson;
import org.redisson.RedissonReadLock;
import org.redisson.api.RBucket;
import org.redisson.api.RMap;
import org.redisson.api.RMapCache;
import org.redisson.api.RRateLimiter;
import org.redisson.api.RateType;
import org.redisson.api.RedissonClient;
import org.redisson.config.Config;
import org.springframework.data.redis.connection.lettuce.LettuceConnectionFactory;
import org.springframework.integration.redis.util.RedisLockRegistry;

/** Libraries that rest on scripts, at their defaults, through the nodes and a gateway. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(120)
class ScriptLibrariesTest {
  private static final Duration HOUR = Duration.ofHours(1);

  private TestCluster cluster;
  private Process gateway;
  private List<Integer> ports;
  private LettuceConnectionFactory spring;

  @BeforeAll
  void start(@TempDir Path dir) throws Exception {
    cluster = TestCluster.started(dir, 3);
    gateway = cluster.spawn("gateway", "--port", cluster.sparePort, "--threads", 2);
    ports = List.of(cluster.port, cluster.port + 1, cluster.port + 2, cluster.sparePort);
    for (int port : ports) {
      eventually(
          () ->
              assertThat(cluster.redis(port - cluster.port, "eval", "return 1", 0)).isEqualTo("1"));
    }
    spring = new LettuceConnectionFactory(TestCluster.HOST, cluster.sparePort);
    spring.start();
  }

  @AfterAll
  void stop() {
    cluster.close();
    gateway.destroyForcibly();
    spring.destroy();
  }

  @Test
  void theLocksOfRedisPyAndDjangoExcludeEachOther() {
    assertPasses("/usr/bin/python3", "clients/locks.py");
  }

  @Test
  void redlockExcludesAndRateLimiterFlexibleCountsEveryCall() {
    assertPasses("node", "clients/limits.js");
  }

  @Test
  void bucket4jGivesOutEachTokenOnce() {
    var limit =
        BucketConfiguration.builder()
            .addLimit(each -> each.capacity(20).refillIntervally(1, HOUR))
            .build();
    try (var redis = RedisClient.create("redis://" + cluster.seed())) {
      var bucket =
          Bucket4jLettuce.casBasedBuilder(redis).build().getProxy(new byte[] {4}, () -> limit);
      assertThat(IntStream.range(0, 30).parallel().filter(_ -> bucket.tryConsume(1))).hasSize(20);
    }
  }

  @Test
  void shedLocksSafeUpdateExtendsAndReleases() {
    var locks = new RedisLockProvider.Builder(spring).safeUpdate(true).build();
    var job = new LockConfiguration(Instant.now(), "billing", HOUR, Duration.ZERO);
    SimpleLock held = locks.lock(job).orElseThrow().extend(HOUR, Duration.ZERO).orElseThrow();
    assertThat(locks.lock(job)).isEmpty();
    held.unlock();
    assertThat(locks.lock(job)).isPresent();
  }

  @Test
  void springsLockRegistryHandsALockOn() {
    Lock first = new RedisLockRegistry(spring, "registry").obtain("ride");
    Lock second = new RedisLockRegistry(spring, "registry").obtain("ride");
    assertThat(first.tryLock()).isTrue();
    assertThat(second.tryLock()).isFalse();
    first.unlock();
    assertThat(second.tryLock()).isTrue();
    second.unlock();
  }

  @Test
  void redissonHasBucketsAndMaps() {
    RedissonClient redisson = redisson();
    try {
      RBucket<String> bucket = redisson.getBucket("redisson:bucket");
      bucket.set("free");
      assertThat(bucket.compareAndSet("free", "busy")).isTrue();
      assertThat(bucket.compareAndSet("free", "gone")).isFalse();
      assertThat(bucket.expire(HOUR)).isTrue();
      assertThat(bucket.remainTimeToLive()).isPositive();
      assertThat(bucket.getAndDelete()).isEqualTo("busy");

      RMap<String, String> map = redisson.getMap("redisson:map");
      assertThat(map.put("ada", "free")).isNull();
      assertThat(map.putIfAbsent("ada", "other")).isEqualTo("free");
      assertThat(map.replace("ada", "free", "busy")).isTrue();
      map.putAll(Map.of("bo", "free", "cy", "free"));
      assertThat(map.remove("bo")).isEqualTo("free");
      assertThat(map.expire(HOUR)).isTrue();
      assertThat(Map.copyOf(map)).isEqualTo(Map.of("ada", "busy", "cy", "free"));
      assertThat(map.delete()).isTrue();
    } finally {
      redisson.shutdown();
    }
  }

  @Test
  void redissonHasRateLimitersCachesAndLocksThatNobodyWaitsFor() throws Exception {
    RedissonClient redisson = redisson();
    try {
      RRateLimiter limiter = redisson.getRateLimiter("redisson:limiter");
      assertThat(limiter.trySetRate(RateType.OVERALL, 20, HOUR)).isTrue();
      assertThat(IntStream.range(0, 60).parallel().filter(_ -> limiter.tryAcquire())).hasSize(20);
      assertThat(limiter.availablePermits()).isZero();
      assertThat(limiter.delete()).isTrue();

      RMapCache<String, String> cache = redisson.getMapCache("redisson:cache");
      assertThat(cache.put("ada", "free")).isNull();
      assertThat(cache.put("ada", "busy", 1, TimeUnit.HOURS)).isEqualTo("free");
      assertThat(cache.remainTimeToLive("ada")).isPositive();
      assertThat(cache.putIfAbsent("bo", "free", 1, TimeUnit.HOURS, 1, TimeUnit.HOURS)).isNull();
      assertThat(cache.replace("bo", "free", "busy")).isTrue();
      assertThat(cache.fastPut("cy", "free", 50, TimeUnit.MILLISECONDS)).isTrue();
      eventually(() -> assertThat(cache.containsKey("cy")).isFalse());
      assertThat(cache.readAllMap()).isEqualTo(Map.of("ada", "busy", "bo", "busy"));
      assertThat(Set.copyOf(cache.keySet())).containsOnly("ada", "bo");
      assertThat(cache.remove("bo")).isEqualTo("busy");
      assertThat(cache.delete()).isTrue();

      String name = "redisson:lock";
      assertThatThrownBy(redisson.getFairLock(name)::tryLock).hasMessageContaining("no lists");
      for (Lock lock :
          List.of(
              redisson.getLock(name),
              redisson.getNonReentrantLock(name),
              redisson.getSpinLock(name),
              redisson.getFencedLock(name),
              redisson.getReadWriteLock(name).readLock(),
              redisson.getReadWriteLock(name).writeLock())) {
        assertThat(lock.tryLock()).isTrue();
        Lock rival =
            lock instanceof RedissonReadLock ? redisson.getReadWriteLock(name).writeLock() : lock;
        assertThat(CompletableFuture.supplyAsync(rival::tryLock).get()).isFalse();
        lock.unlock();
        assertThat(redisson.getBucket(name).isExists()).isFalse();
      }
    } finally {
      redisson.shutdown();
    }
  }

  private RedissonClient redisson() {
    var config = new Config();
    config.useSingleServer().setAddress("redis://" + cluster.seed());
    return Redisson.create(config);
  }

  @Test
  void everyCallerOfABusyKeyIsAnswered() throws IOException {
    String readThenWrite =
        "EVAL \"local n = (redis.call('get', KEYS[1]) or 0) + 1 redis.call('set', KEYS[1], n) return n\" 1 busy";
    List<RawConnection> callers = new ArrayList<>();
    List<String> counts = new ArrayList<>();
    try {
      for (int i = 0; i < 100; i++) {
        callers.add(new RawConnection(ports.get(i % ports.size())));
        callers.getLast().send((readThenWrite + "\r\nINCR busy\r\n").repeat(3));
      }
      for (int i = 0; i < 600; i++) {
        counts.add(callers.get(i / 6).reply().strip());
      }
    } finally {
      for (RawConnection caller : callers) {
        caller.close();
      }
    }
    assertThat(counts)
        .containsExactlyInAnyOrderElementsOf(
            IntStream.rangeClosed(1, 600).mapToObj(count -> ":" + count).toList());
  }

  @Test
  void aWorkerIsConfinedAndIsReplacedIfItDies() throws Exception {
    List<ProcessHandle> old = gateway.children().toList();
    old.forEach(ProcessHandle::destroyForcibly);
    eventually(
        () -> {
          long next =
              gateway.children().filter(each -> !old.contains(each)).findAny().orElseThrow().pid();
          assertThat(Path.of("/proc/" + next, "oom_score_adj")).hasContent("1000");
          return assertThat(Files.readString(Path.of("/proc/" + next, "limits")))
              .containsPattern("Max open files +0 +0")
              // About 227 MiB, by what the JVM has mapped at its start.
              .containsPattern("Max data size +([12]\\d{8}) +\\1 ");
        });
    try (var redis = new RawConnection(cluster.sparePort)) {
      assertThat(redis.call("EVAL \"return 1\" 0")).isEqualTo(":1\r\n");
    }
  }

  private void assertPasses(Object... program) {
    assertThat(Shell.run(Stream.concat(Stream.of(program), ports.stream()).toArray()).succeeded())
        .endsWith("passed");
  }
}
