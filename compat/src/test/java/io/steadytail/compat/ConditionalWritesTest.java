package io.steadytail.compat;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.client.ClientSettings;
import io.steadytail.client.Expiry;
import io.steadytail.client.RefusedException;
import io.steadytail.client.SteadytailClient;
import io.steadytail.client.UncertainException;
import io.steadytail.client.WrongValueException;
import io.steadytail.core.Limits;
import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** The Java client's conditional writes, on real nodes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ConditionalWritesTest {
  private static final Expiry HOUR = Expiry.after(Duration.ofHours(1));

  private TestCluster cluster;
  private SteadytailClient client;

  @BeforeAll
  void start(@TempDir Path dir) {
    cluster = TestCluster.started(dir, 3);
    client = connect();
  }

  @AfterAll
  void stop() {
    client.close();
    cluster.close();
  }

  @Test
  void eachCallDoesWhatItSays() {
    byte[] key = bytes("each");
    assertThat(client.putIfPresent(key, bytes("a"), HOUR)).isFalse();
    assertThat(client.expire(key, HOUR)).isFalse();
    assertThat(client.compareAndSet(key, null, bytes("a"), HOUR)).isTrue();
    assertThat(client.putIfAbsent(key, bytes("b"), HOUR)).isFalse();
    assertThat(client.compareAndSet(key, bytes("b"), bytes("c"), HOUR)).isFalse();
    assertThat(client.compareAndSet(key, bytes("a"), bytes("c"), HOUR)).isTrue();
    assertThatThrownBy(() -> client.increment(key, 1)).isInstanceOf(WrongValueException.class);
    assertThat(client.getAndPut(key, bytes("4"), HOUR)).isEqualTo(bytes("c"));
    assertThat(client.append(key, bytes("0"))).isEqualTo(2);
    assertThat(client.increment(key, 2)).isEqualTo(42);
    assertThat(client.lookUp(key).ttlMillis()).isPositive();
    assertThat(client.getAndExpire(key, Expiry.NEVER)).isEqualTo(bytes("42"));
    assertThat(client.lookUp(key).ttlMillis()).isEqualTo(-1);
    assertThat(client.compareAndDelete(key, bytes("41"))).isFalse();
    assertThat(client.compareAndDelete(key, bytes("42"))).isTrue();
    assertThat(client.putIfAbsent(key, bytes("d"), HOUR)).isTrue();
    assertThat(client.getAndDelete(key)).isEqualTo(bytes("d"));
    assertThat(client.getAndDelete(key)).isNull();
  }

  @Test
  void theLargestValueCanBeSwappedAndALargerOneIsLeftAlone() {
    byte[] key = bytes("large");
    byte[] first = new byte[Limits.MAX_CHANGED_VALUE_BYTES];
    byte[] second = first.clone();
    Arrays.fill(second, (byte) 2);
    assertThat(client.putIfAbsent(key, first, HOUR)).isTrue();
    assertThat(client.compareAndSet(key, first, second, HOUR)).isTrue();
    assertThatThrownBy(() -> client.append(key, bytes("x"))).hasMessageContaining("1 MiB");
    assertThat(client.getAndDelete(key)).isEqualTo(second);

    client.put(key, new byte[first.length + 1]);
    assertThatThrownBy(() -> client.expire(key, HOUR)).hasMessageContaining("1 MiB");
    assertThat(client.lookUp(key).ttlMillis()).isEqualTo(-1);
  }

  @Test
  void noIncrementIsLostOrRepeatedWhileEachNodeDiesInTurn() throws Exception {
    byte[] key = bytes("counter");
    Queue<Long> sums = new ConcurrentLinkedQueue<>();
    var uncertain = new AtomicInteger();
    var stop = new AtomicBoolean();
    try (var other = connect();
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<?>> callers = new ArrayList<>();
      for (int i = 0; i < 16; i++) {
        SteadytailClient each = i % 2 == 0 ? client : other;
        callers.add(threads.submit(() -> count(each, key, sums, uncertain, stop)));
      }
      try {
        for (int node = 0; node < 3; node++) {
          awaitMore(sums);
          cluster.kill(node);
          awaitMore(sums);
          cluster.start(node);
          cluster.awaitHealthy();
        }
      } finally {
        stop.set(true);
      }
      for (Future<?> caller : callers) {
        caller.get();
      }
    }
    assertThat(sums.stream().distinct().count()).isEqualTo(sums.size());
    assertThat(client.increment(key, 0))
        .isBetween((long) sums.size(), (long) sums.size() + uncertain.get());
  }

  private static void count(
      SteadytailClient client,
      byte[] key,
      Queue<Long> sums,
      AtomicInteger uncertain,
      AtomicBoolean stop) {
    while (!stop.get()) {
      try {
        sums.add(client.increment(key, 1));
      } catch (UncertainException _) {
        uncertain.incrementAndGet();
      } catch (RefusedException _) {
        // It must not have counted.
      }
    }
  }

  private static void awaitMore(Queue<Long> sums) throws Exception {
    int before = sums.size();
    Shell.eventually(() -> assertThat(sums.size()).isGreaterThan(before + 200));
  }

  private SteadytailClient connect() {
    return SteadytailClient.connect(
        ClientSettings.of(cluster.seed()).withTimeout(Duration.ofSeconds(10)));
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}
