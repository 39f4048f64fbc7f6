package io.steadytail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DaemonTest {
  @Test
  @Timeout(60)
  void aStopThatHangsIsLeftBehind() {
    var hung = new CompletableFuture<Boolean>();
    var thread = new CompletableFuture<Thread>();
    Daemon.runAtMost(
        Duration.ofMillis(10),
        () -> {
          thread.complete(Thread.currentThread());
          hung.join();
        });

    assertThat(thread.join()).matches(Thread::isAlive).matches(Thread::isDaemon);
    hung.complete(true);
  }

  @Test
  void theDeploymentsAllowForAStopAndForASlowProbe() throws IOException {
    long stop = Daemon.LONGEST_STOP.toSeconds();
    assertThat(seconds("systemd/steadytail.service", "TimeoutStopSec="))
        .singleElement()
        .matches(limit -> limit > stop);
    assertThat(seconds("kubernetes/steadytail.yaml", "GracePeriodSeconds: "))
        .singleElement()
        .matches(limit -> limit > stop);
    assertThat(seconds("kubernetes/steadytail.yaml", "timeoutSeconds: "))
        .hasSize(2)
        .allMatch(limit -> limit > 5);
  }

  private static List<Long> seconds(String file, String key) throws IOException {
    return Pattern.compile(key + "(\\d+)")
        .matcher(Files.readString(Path.of("../deploy", file)))
        .results()
        .map(match -> Long.parseLong(match.group(1)))
        .toList();
  }
}
