package io.steadytail.bench.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.bench.result.Latency;
import io.steadytail.bench.rig.SteadytailNodes;
import io.steadytail.client.ClientSettings;
import io.steadytail.client.SteadytailClient;
import io.steadytail.client.UncertainException;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Life;
import io.steadytail.protocol.change.Numbers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/**
 * Real Java clients that increment counters, and the record by which each counter is checked. Every
 * other counter has an expiry, as a rate limiter's does, which costs a round one more sync.
 */
final class Increments implements AutoCloseable {
  private static final int KEYS = 10_000;
  private static final int HOT = 0;
  private static final List<Command> PLAIN = List.of(new Command.Add(1));
  private static final List<Command> EXPIRING =
      List.of(
          new Command.Add(1),
          new Command.Expire(
              Life.after(Duration.ofDays(1).toMillis()), Command.Expire.IF_ENDLESS, false));

  private final List<SteadytailClient> clients = new ArrayList<>();
  private final List<Counter> counters;
  private final Recorder micros = new Recorder(Latency.FAILED_MICROS, Latency.DIGITS);

  /** Calls, and the thread that makes them. */
  private final AtomicInteger running = new AtomicInteger();

  private volatile boolean stopped;

  Increments(SteadytailNodes nodes, int count, boolean patient) {
    String prefix = "counter:" + System.nanoTime() + ":";
    counters = IntStream.range(0, KEYS).mapToObj(i -> new Counter(prefix + i)).toList();
    String seeds =
        nodes.addresses().stream()
            .map(node -> node.getHostString() + ":" + node.getPort())
            .collect(Collectors.joining(","));
    ClientSettings settings =
        ClientSettings.of(seeds)
            .withSecurity(nodes.access())
            .withLoops(1)
            .withTimeout(Duration.ofSeconds(patient ? 20 : 1));
    clients.addAll(
        IntStream.range(0, count)
            .parallel()
            .mapToObj(_ -> SteadytailClient.connect(settings))
            .toList());
  }

  List<SteadytailClient> clients() {
    return clients;
  }

  /** Poisson arrivals, each timed from when it was due. */
  void spread(int perSecond) {
    stopped = false;
    running.incrementAndGet();
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              var random = new SplittableRandom(1);
              long dueNanos = System.nanoTime();
              while (!stopped) {
                if (System.nanoTime() - dueNanos < 0) {
                  LockSupport.parkNanos(dueNanos - System.nanoTime());
                } else {
                  SteadytailClient client = clients.get(random.nextInt(clients.size()));
                  increment(client, random.nextInt(1, KEYS), dueNanos, () -> {});
                  dueNanos += (long) (random.nextExponential() * 1e9 / perSecond);
                }
              }
              running.decrementAndGet();
            });
  }

  /** Each client calls again as soon as it has its answer. */
  void crowdOneKey() {
    stopped = false;
    clients.forEach(this::repeat);
  }

  /** Returns once every call has ended. */
  void stop() throws InterruptedException {
    stopped = true;
    while (running.get() > 0) {
      Thread.sleep(10);
    }
  }

  /** Of the calls that have ended since it was last taken. */
  Latency takeLatency() {
    return Latency.of(micros.getIntervalHistogram());
  }

  int countWrongKeys() {
    SteadytailClient reader = clients.getFirst().withTimeout(Duration.ofSeconds(20));
    int wrong = 0;
    for (int from = 0; from < KEYS; from += 100) {
      List<Counter> some = counters.subList(from, from + 100);
      var reads = some.stream().map(counter -> reader.lookUpAsync(counter.key)).toList();
      for (int i = 0; i < some.size(); i++) {
        var found = reads.get(i).join();
        wrong += some.get(i).allows(found == null ? 0 : numberOf(found.value())) ? 0 : 1;
      }
    }
    return wrong;
  }

  @Override
  public void close() {
    stopped = true;
    clients.forEach(SteadytailClient::close);
  }

  private void repeat(SteadytailClient client) {
    if (!stopped) {
      increment(client, HOT, System.nanoTime(), () -> repeat(client));
    }
  }

  private void increment(SteadytailClient client, int index, long dueNanos, Runnable then) {
    Counter counter = counters.get(index);
    running.incrementAndGet();
    var _ =
        client
            .changeAsync(counter.key, index % 2 == 0 ? PLAIN : EXPIRING)
            .whenComplete(
                (answers, error) -> {
                  micros.recordValue(
                      error == null
                          ? (System.nanoTime() - dueNanos) / 1000
                          : Latency.FAILED_MICROS);
                  counter.hear(answers, error);
                  then.run();
                  running.decrementAndGet();
                });
  }

  private static long numberOf(byte @Nullable [] value) {
    return Objects.requireNonNull(Numbers.integer(Objects.requireNonNull(value)));
  }

  private static final class Counter {
    final byte[] key;
    private final BitSet sums = new BitSet();
    private int succeeded;
    private int uncertain;

    Counter(String key) {
      this.key = key.getBytes(UTF_8);
    }

    synchronized void hear(List<Answer> answers, @Nullable Throwable error) {
      if (error == null) {
        succeeded++;
        sums.set(Math.toIntExact(numberOf(answers.getFirst().after().value())));
      } else if (error instanceof UncertainException) {
        uncertain++;
      }
    }

    /** No two calls got the same sum, none was lost, and none counted twice. */
    synchronized boolean allows(long last) {
      return sums.cardinality() == succeeded
          && last >= sums.length() - 1
          && last <= succeeded + uncertain;
    }
  }
}
