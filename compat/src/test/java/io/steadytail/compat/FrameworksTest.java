package io.steadytail.compat;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.cache.Cache;
import org.springframework.data.redis.cache.RedisCacheConfiguration;
import org.springframework.data.redis.cache.RedisCacheManager;
import org.springframework.data.redis.cache.RedisCacheWriter;
import org.springframework.data.redis.connection.lettuce.LettuceConnectionFactory;
import org.springframework.data.redis.core.StringRedisTemplate;

/** Frameworks hide a server's errors, so these check what their users would see. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class FrameworksTest {
  private TestCluster cluster;

  @BeforeAll
  void start(@TempDir Path dir) {
    cluster = TestCluster.started(dir, 3);
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @Test
  void djangoCountsEveryIncrementAndKeepsSessions() {
    int port = cluster.port;
    assertThat(
            Shell.run("/usr/bin/python3", "clients/django_cache.py", port, port + 1, port + 2)
                .succeeded())
        .endsWith("passed");
  }

  @Test
  void expressRenewsAnActiveSession() {
    assertThat(Shell.run("node", "clients/sessions.js", cluster.port).succeeded())
        .endsWith("passed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void springCacheKeepsOneWinnerRenewsOnReadAndClears(boolean locking) throws Exception {
    var connections = new LettuceConnectionFactory(TestCluster.HOST, cluster.port);
    connections.start();
    try {
      var writer =
          locking
              ? RedisCacheWriter.lockingRedisCacheWriter(connections)
              : RedisCacheWriter.nonLockingRedisCacheWriter(connections);
      var settings =
          RedisCacheConfiguration.defaultCacheConfig()
              .entryTtl(Duration.ofHours(1))
              .enableTimeToIdle();
      var manager = RedisCacheManager.builder(writer).cacheDefaults(settings).build();
      var redis = new StringRedisTemplate(connections);
      Cache fares = manager.getCache("fares-" + locking);
      Cache others = manager.getCache("others-" + locking);

      List<Integer> winners =
          IntStream.range(0, 16)
              .parallel()
              .filter(i -> fares.putIfAbsent("k", i) == null)
              .boxed()
              .toList();
      assertThat(winners).containsExactly(fares.get("k", Integer.class));

      String key = fares.getName() + "::k";
      assertThat(redis.expire(key, Duration.ofMinutes(10))).isTrue();
      assertThat(fares.get("k")).isNotNull();
      assertThat(redis.getExpire(key)).isGreaterThan(1800);

      assertThat(fares.get("loaded", () -> "once")).isEqualTo("once");
      assertThat(others.putIfAbsent("k", "stays")).isNull();
      fares.clear();
      // Spring clears in the background.
      Shell.eventually(() -> assertThat(redis.keys(fares.getName() + "*")).hasSize(0));
      assertThat(Objects.requireNonNull(others.get("k")).get()).isEqualTo("stays");
    } finally {
      connections.destroy();
    }
  }
}
