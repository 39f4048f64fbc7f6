package io.steadytail.faults.load;

import io.steadytail.client.SteadytailClient;
import io.steadytail.faults.history.Recorder;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Recorded traffic that a fault adds to the steady load. Each method returns when it is over. */
public final class Bursts {
  private static final int FLOOD_TURNS = 20;
  private static final int PATIENT_CLIENTS = 8;
  private static final int CROWD = 48;
  private static final int STAMPEDE = 60;
  private static final int LEASE_HOLDERS = 12;
  private static final int SWEEPERS = 200;
  private static final int CHURNERS = 200;
  private static final int RUSHING_CALLERS = 300;
  private static final long SECOND = 1_000_000_000;

  private final Recorder recorder;
  private final Sender sender;
  private final Routes routes;
  private final Workload workload;
  private final Calls calls;

  Bursts(Recorder recorder, Sender sender, Routes routes, Workload workload, Calls calls) {
    this.calls = calls;
    this.recorder = recorder;
    this.sender = sender;
    this.routes = routes;
    this.workload = workload;
  }

  /** Overloads the cluster for a while, with many more recorded clients. */
  public void flood(Duration length) {
    flood(length, routes::java);
  }

  /**
   * As {@link #flood}, but beside a {@link BareFlood}, so that it is the nodes that must refuse.
   */
  public void besiege(Duration length) {
    List<SteadytailClient> clients =
        Stream.generate(routes::patientClient).limit(PATIENT_CLIENTS).toList();
    try (var _ = routes.bareFlood()) {
      flood(length, i -> new JavaRoute(clients.get(i % clients.size()), true));
    } finally {
      clients.forEach(SteadytailClient::close);
    }
  }

  private void flood(Duration length, IntFunction<Route> routeOf) {
    long end = recorder.now() + length.toNanos();
    try (var flooders = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < Workload.FLOODERS; i++) {
        int flooder = i;
        Route route = routeOf.apply(i);
        flooders.execute(
            () -> {
              for (int turn = 0; turn < FLOOD_TURNS && recorder.now() < end; turn++) {
                if (!sender.send(route, List.of(workload.flood(flooder, turn % 3 < 2)))) {
                  LockSupport.parkNanos(SECOND / 4);
                }
              }
            });
      }
    }
  }

  /**
   * For a while, many readers of one key share one Java client, one node's port and the gateway,
   * while two others write that key through another client.
   */
  public void crowd(BooleanSupplier goOn, Duration longestGap) {
    try (var crowd = Executors.newCachedThreadPool()) {
      for (int i = 0; i < CROWD; i++) {
        Route route = routes.shared(i);
        crowd.execute(() -> repeat(route, () -> List.of(workload.crowd(false)), goOn, longestGap));
      }
      for (int i = 0; i < 2; i++) {
        crowd.execute(
            () ->
                repeat(
                    routes.java(1),
                    () -> List.of(workload.crowd(true)),
                    goOn,
                    Duration.ofMillis(1)));
      }
    }
  }

  /** For a while, writers of one key crowd one Java client, one node's port and the gateway. */
  public void stampede(Duration length) {
    long end = recorder.now() + length.toNanos();
    try (var writers = Executors.newCachedThreadPool()) {
      for (int i = 0; i < STAMPEDE; i++) {
        Route route = routes.shared(i);
        writers.execute(
            () ->
                repeat(
                    route,
                    () -> List.of(workload.stampede(ThreadLocalRandom.current())),
                    () -> recorder.now() < end,
                    Duration.ofMillis(1)));
      }
    }
  }

  /** For a while, many callers of every kind append to one key, and some race on another. */
  public void contend(Duration length) {
    long end = recorder.now() + length.toNanos();
    try (var callers = Executors.newCachedThreadPool()) {
      IntStream.range(0, STAMPEDE).forEach(i -> callers.execute(() -> contend(i, end)));
    }
  }

  private void contend(int caller, long end) {
    var random = ThreadLocalRandom.current();
    try (Route route = routes.everyKind(caller)) {
      while (recorder.now() < end) {
        boolean ok =
            caller < 6 ? calls.takeTurn(route, true, random) : calls.appendToLog(route, random);
        LockSupport.parkNanos(ok ? random.nextLong(SECOND / 200) : SECOND / 20);
      }
    }
  }

  /** For a while, callers of every kind renew keys just as they expire. */
  public void leases(Duration length) {
    long end = recorder.now() + length.toNanos();
    try (var holders = Executors.newCachedThreadPool()) {
      IntStream.range(0, LEASE_HOLDERS).forEach(i -> holders.execute(() -> lease(i, end)));
    }
  }

  private void lease(int number, long end) {
    try (Route holder = routes.everyKind(number);
        Route reader = routes.any(number)) {
      while (recorder.now() < end) {
        calls.renewAtTheLastMoment(holder, reader, ThreadLocalRandom.current());
      }
    }
  }

  /** For a while, large values are written and read with hardly a pause. */
  public void bulk(Duration length) {
    long end = recorder.now() + length.toNanos();
    try (var clients = Executors.newCachedThreadPool()) {
      for (int i = 0; i < Load.LARGE_CLIENTS; i++) {
        Route route = routes.forLargeValues(i);
        Supplier<List<Request>> next =
            () -> workload.large(route.speaksRedis(), ThreadLocalRandom.current());
        clients.execute(
            () -> repeat(route, next, () -> recorder.now() < end, Duration.ofMillis(10)));
      }
    }
  }

  /** Writes, or reads, each of a set of large values that nothing else touches. */
  public void sweepLargeKeys(boolean writes) {
    try (var clients = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < Workload.LARGE_KEYS; i++) {
        // Only the Java clients, which are never the frozen node.
        Route route = routes.forLargeValues(3 * i);
        List<Request> request = List.of(workload.swept(i, writes));
        clients.execute(() -> sender.send(route, request));
      }
    }
  }

  /**
   * Writes, or reads, each of a set of small values that nothing else touches. They fit in a cache,
   * and a wrong one stays wrong until the next sweep writes.
   */
  public void sweepSmallKeys(boolean writes) {
    sweep(Workload.SWEPT_KEYS, key -> List.of(workload.sweptSmall(key, writes)));
  }

  /**
   * For a while, enough asynchronous calls for the Java client to gather them, and pipelines as
   * deep as a connection takes. Tagged pairs are written meanwhile.
   */
  public void rush(Duration length) {
    long end = recorder.now() + length.toNanos();
    BooleanSupplier goOn = () -> recorder.now() < end;
    try (var callers = Executors.newVirtualThreadPerTaskExecutor();
        var connections = Executors.newCachedThreadPool()) {
      for (int i = 0; i < RUSHING_CALLERS; i++) {
        callers.execute(
            () ->
                repeat(
                    routes.gathering(),
                    () -> List.of(workload.rush(false, ThreadLocalRandom.current())),
                    goOn,
                    Duration.ofMillis(20)));
      }
      for (int i = 0; i < Workload.PIPELINERS; i++) {
        int number = i;
        connections.execute(
            () ->
                repeat(
                    routes.redis(number),
                    () -> workload.deepPipeline(number, ThreadLocalRandom.current()),
                    goOn,
                    Duration.ofMillis(200)));
      }
      for (int i = 0; i < Routes.REDIS_WAYS; i++) {
        Route route = routes.redis(i);
        connections.execute(
            () ->
                new TaggedPairs(recorder, sender, workload)
                    .run(route, routes.forLargeValues(0), goOn));
      }
    }
  }

  /** For a while, uniform overwrites of some 300 MB, and a few reads. Most are then deleted. */
  public void churn(Duration length) {
    long end = recorder.now() + length.toNanos();
    inParallel(
        CHURNERS,
        i ->
            repeat(
                routes.java(i),
                () -> List.of(workload.churn(ThreadLocalRandom.current())),
                () -> recorder.now() < end,
                Duration.ofMillis(1)));
    sweep(Workload.CHURNED_KEYS, workload::afterChurn);
  }

  /** For a while, many applications each use a Java client of their own, lightly. */
  public void swarm(int clients, Duration length) {
    long end = recorder.now() + length.toNanos();
    try (var threads = Executors.newCachedThreadPool()) {
      for (int i = 0; i < clients; i++) {
        threads.execute(
            () ->
                repeat(
                    routes.own(),
                    () -> List.of(workload.single(ThreadLocalRandom.current())),
                    () -> recorder.now() < end,
                    Duration.ofMillis(clients)));
      }
    }
  }

  public Strays strays() {
    return new Strays(sender, routes, workload);
  }

  public void deleteNewKeys(int count) {
    sweep(count, _ -> List.of(workload.deleteNewKey()));
  }

  /** Tries each request until it succeeds, and returns how many never did. */
  public int readAndDeleteSmallKeys(Duration patience) {
    long end = recorder.now() + patience.toNanos();
    var left = new AtomicInteger();
    inParallel(
        SWEEPERS,
        first -> {
          for (int key = first; key < Workload.SWEPT_KEYS; key += SWEEPERS) {
            for (Request request : workload.readAndDeleteSmall(key)) {
              while (!sender.send(routes.java(first), List.of(request))) {
                if (recorder.now() > end) {
                  left.incrementAndGet();
                  break;
                }
                LockSupport.parkNanos(SECOND / 4);
              }
            }
          }
        });
    return left.get();
  }

  /** Writes, or reads, every {@code stride}th of many tiny values. */
  public void sweepTinyKeys(boolean writes, int stride) {
    sweep(Workload.TINY_KEYS / stride, key -> List.of(workload.tiny(key * stride, writes)));
  }

  private static void inParallel(int clients, IntConsumer client) {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      IntStream.range(0, clients).forEach(i -> threads.execute(() -> client.accept(i)));
    }
  }

  private void sweep(int keys, IntFunction<List<Request>> requests) {
    inParallel(
        SWEEPERS,
        first -> {
          for (int key = first; key < keys; key += SWEEPERS) {
            for (Request request : requests.apply(key)) {
              sender.send(routes.java(first), List.of(request));
            }
          }
        });
  }

  private void repeat(
      Route route, Supplier<List<Request>> requests, BooleanSupplier goOn, Duration longestGap) {
    try (route) {
      while (goOn.getAsBoolean()) {
        boolean ok = sender.send(route, requests.get());
        LockSupport.parkNanos(
            ok ? ThreadLocalRandom.current().nextLong(longestGap.toNanos()) : SECOND / 20);
      }
    }
  }
}
