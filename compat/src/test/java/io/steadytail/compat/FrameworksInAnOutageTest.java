package io.steadytail.compat;

import static io.steadytail.testkit.process.Shell.eventually;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lettuce.core.event.command.CommandFailedEvent;
import io.lettuce.core.event.command.CommandListener;
import io.steadytail.testkit.KnownBug;
import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.cache.Cache;
import org.springframework.data.redis.cache.RedisCacheManager;
import org.springframework.data.redis.cache.RedisCacheWriter;
import org.springframework.data.redis.cache.RedisCacheWriter.RedisCacheWriterConfigurer;
import org.springframework.data.redis.cache.RedisCacheWriter.TtlFunction;
import org.springframework.data.redis.connection.lettuce.LettuceConnectionFactory;
import org.springframework.data.redis.core.StringRedisTemplate;

/** What frameworks make of a refusal, at their defaults and with the manual's settings. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class FrameworksInAnOutageTest {
  private final Semaphore failedCommands = new Semaphore(0);
  private TestCluster cluster;
  private LettuceConnectionFactory connections;
  private StringRedisTemplate redis;

  @BeforeAll
  void start(@TempDir Path dir) {
    cluster = TestCluster.started(dir, 3);
    connections = new LettuceConnectionFactory(TestCluster.HOST, cluster.port);
    connections.start();
    connections
        .getRequiredNativeClient()
        .addListener(
            new CommandListener() {
              @Override
              public void commandFailed(CommandFailedEvent event) {
                failedCommands.release();
              }
            });
    redis = new StringRedisTemplate(connections);
  }

  @BeforeEach
  void recover() throws Exception {
    cluster.awaitHealthy();
  }

  @AfterAll
  void stop() {
    connections.destroy();
    cluster.close();
  }

  @Test
  void springTellsOfARefusedEvictionOnlyWithImmediateWrites() throws Exception {
    Cache usual = cache("usual", _ -> {});
    Cache immediate = cache("immediate", RedisCacheWriterConfigurer::immediateWrites);
    eventually(() -> usual.putIfAbsent("k", "old"));
    Throwable told;
    try (var _ = Outage.begin(cluster)) {
      failedCommands.drainPermits();
      told = catchThrowable(() -> usual.evict("k"));
      assertThat(failedCommands.tryAcquire(1, MINUTES)).as("the eviction was refused").isTrue();
      for (int i = 0; i < 2; i++) {
        assertThatThrownBy(() -> immediate.evict("k")).hasStackTraceContaining("REFUSED");
      }
    }
    boolean evicted = eventually(() -> usual.get("k")) == null;
    KnownBug.expectFailure(
        "evicted, or told why not",
        () -> assertThat(evicted || told != null).as("evicted, or told why not").isTrue());
  }

  @Test
  void springsLockEndsAfterARefusedUnlockOnlyWithATimeout() throws Exception {
    Cache usual = cache("endless", RedisCacheWriterConfigurer::enableLocking);
    TtlFunction minute = TtlFunction.just(Duration.ofMinutes(1));
    Cache timed = cache("timed", writer -> writer.enableLocking(lock -> lock.lockTimeout(minute)));
    try (var _ = new Outage(cluster)) {
      // Each holds its lock while it loads.
      assertThatThrownBy(
              () -> usual.get("k", () -> timed.get("k", () -> Outage.begin(cluster).toString())))
          .hasStackTraceContaining("REFUSED");
    }
    assertThat(eventually(() -> redis.getExpire("timed~lock"))).isNotEqualTo(-1);
    long life = eventually(() -> redis.getExpire("endless~lock"));
    KnownBug.expectFailure(
        "the lock's life", () -> assertThat(life).as("the lock's life").isNotEqualTo(-1));
  }

  @Test
  void djangoDoesNotTakeARefusalForAMissingSession() throws Exception {
    String script = "clients/django_session.py";
    String key = eventually(() -> Shell.run("/usr/bin/python3", script, cluster.port).succeeded());
    assertThat(Shell.run("/usr/bin/python3", script, cluster.port, key).succeeded())
        .as("before the outage")
        .isNotEqualTo("nobody");
    try (var _ = Outage.begin(cluster)) {
      String user = Shell.run("/usr/bin/python3", script, cluster.port, key).output();
      KnownBug.expectFailure(
          "the session's user",
          () -> assertThat(user).as("the session's user").isNotEqualTo("nobody"));
    }
  }

  @Test
  void expressTellsOfARefusedSaveOnlyIfAskedToSave() throws Exception {
    try (var _ = Outage.begin(cluster)) {
      String statuses = Shell.run("node", "clients/session_status.js", cluster.port).succeeded();
      assertThat(statuses).contains("/login-and-save 503");
      KnownBug.expectFailure("/login 200", () -> assertThat(statuses).doesNotContain("/login 200"));
    }
  }

  private Cache cache(String name, Consumer<RedisCacheWriterConfigurer> settings) {
    var writer = RedisCacheWriter.create(connections, settings);
    return RedisCacheManager.builder(writer).build().getCache(name);
  }
}
