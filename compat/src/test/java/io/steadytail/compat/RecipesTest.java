package io.steadytail.compat;

import static io.steadytail.testkit.process.Shell.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisException;
import io.lettuce.core.ScriptOutputType;
import io.steadytail.testkit.process.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The manual's recipes, with the two clients that reconnect and send again by themselves. */
class RecipesTest {
  private final AtomicLong rides = new AtomicLong();
  private volatile boolean stopped;

  @Test
  void recipesStayExactThroughAStopAndAKill(@TempDir Path dir) throws Exception {
    String charge = manualsScriptOn("{ada}:account");
    String assign = manualsScriptOn("{mitte}:ride-of:ada");
    String changeState = manualsScriptOn("ride:7");
    try (var cluster = TestCluster.started(dir, 3);
        var lettuce = RedisClient.create("redis://" + cluster.seed());
        Driver ioredis =
            ScriptDriver.open(
                "node", "clients/recipes.js", cluster.port, changeState, charge, assign)) {
      var charging = CompletableFuture.runAsync(() -> chargeRides(lettuce, charge));
      awaitMoreRounds(ioredis, charging);

      ProcessHandle node = ProcessHandle.of(cluster.pid(0)).orElseThrow();
      node.destroy();
      node.onExit().join();
      cluster.start(0);
      cluster.awaitHealthy();
      awaitMoreRounds(ioredis, charging);

      cluster.kill(0);
      cluster.start(0);
      cluster.awaitHealthy();
      awaitMoreRounds(ioredis, charging);

      stopped = true;
      charging.join();
    } finally {
      stopped = true;
    }
  }

  private void chargeRides(RedisClient lettuce, String script) {
    try (var connection = lettuce.connect()) {
      while (!stopped) {
        try {
          String[] account = {"{bob}:account", "{bob}:charged:ride-" + rides, "{bob}:outbox"};
          String cents =
              connection
                  .sync()
                  .eval(script, ScriptOutputType.VALUE, account, "ride-" + rides, "-1250");
          assertThat(cents).isEqualTo("" + -1250 * rides.incrementAndGet());
        } catch (RedisException _) {
          LockSupport.parkNanos(20_000_000);
        }
      }
    }
  }

  private void awaitMoreRounds(Driver ioredis, CompletableFuture<?> charging) throws Exception {
    long rounds = (Long) ioredis.call("rounds");
    long charged = rides.get();
    eventually(() -> assertThat((Long) ioredis.call("rounds")).isGreaterThan(rounds + 20));
    eventually(() -> assertThat(charging.isDone() || rides.get() > charged + 20).isTrue());
  }

  private static String manualsScriptOn(String key) throws IOException {
    return Pattern.compile("EVAL \"([^\"]+)\" \\d " + Pattern.quote(key))
        .matcher(Files.readString(Path.of("../docs/modelling.md")))
        .results()
        .findFirst()
        .orElseThrow()
        .group(1);
  }
}
