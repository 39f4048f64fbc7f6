package io.steadytail.compat;

import static io.steadytail.testkit.process.Shell.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.testkit.process.TestCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.RedisClient;

/** Pools send no {@code UNWATCH} for a {@code WATCH} that failed. */
class RefusedWatchTest {
  @Test
  void pooledConnectionsWorkAgainAfterAnOutage(@TempDir Path dir) throws Exception {
    try (var cluster = TestCluster.started(dir, 3);
        var jedis = RedisClient.create(TestCluster.HOST, cluster.port);
        Driver python =
            ScriptDriver.open("/usr/bin/python3", "clients/refused_watch.py", cluster.port)) {
      try (var _ = Outage.begin(cluster)) {
        assertThatThrownBy(() -> python.call("first")).hasMessageContaining("REFUSED");
        eventually(
            () -> assertThatThrownBy(() -> addOne(jedis, "first")).hasMessageContaining("REFUSED"));
      }
      cluster.awaitHealthy();

      eventually(() -> assertThat(addOne(jedis, "second")).hasSize(1));
      eventually(() -> assertThat((Long) python.call("third")).isPositive());
    }
  }

  private static List<Object> addOne(RedisClient jedis, String key) {
    try (var transaction = jedis.transaction(false)) {
      transaction.watch(key);
      transaction.multi();
      transaction.incr(key);
      return transaction.exec();
    }
  }
}
