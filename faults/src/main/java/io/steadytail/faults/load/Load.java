package io.steadytail.faults.load;

import io.steadytail.client.ClientSettings;
import io.steadytail.client.SteadytailClient;
import io.steadytail.faults.history.Note;
import io.steadytail.faults.history.Op;
import io.steadytail.faults.history.Recorder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/** Recorded clients: a third each use the Java client, the nodes' Redis ports and the gateways. */
public final class Load implements AutoCloseable {
  private static final int CLIENTS = 48;
  private static final int FLOOD_TURNS = 20;
  private static final int CROWD = 16;
  private static final long SECOND = 1_000_000_000;
  private static final long LAST_READING_PATIENCE = 120 * SECOND;

  private final Recorder recorder;
  private final Workload workload =
      new Workload(Long.toString(Instant.now().getEpochSecond(), 36) + "/", CLIENTS);
  private final Supplier<List<String>> nodes;
  private final List<String> gateways;
  private final Listings listings;
  private final List<SteadytailClient> javaClients;
  private final List<Thread> threads = new ArrayList<>();
  private final AtomicLong nextErrorNote = new AtomicLong();
  private volatile boolean running = true;

  /** Starts at once. Each client has one request in flight, so {@code rate} is an upper limit. */
  public Load(
      Recorder recorder, Supplier<List<String>> nodes, List<String> gateways, int rate, long seed) {
    this.recorder = recorder;
    this.nodes = nodes;
    this.gateways = gateways;
    listings = new Listings(recorder, workload);
    var settings = ClientSettings.of(nodes.get().toArray(String[]::new));
    javaClients = List.of(SteadytailClient.connect(settings), SteadytailClient.connect(settings));
    var seeds = new SplittableRandom(seed);
    for (int i = 0; i < CLIENTS; i++) {
      int client = i;
      Route route;
      if (i % 3 == 0) {
        route = new JavaRoute(javaClients.get(i % 2));
      } else if (i % 3 == 1 || gateways.isEmpty()) {
        route = new RedisRoute("node", nodes);
      } else {
        route = new RedisRoute("gateway", () -> gateways);
      }
      SplittableRandom random = seeds.split();
      start(() -> work(client, route, random, SECOND * CLIENTS / rate));
    }
    start(this::scan);
  }

  private void start(Runnable task) {
    threads.add(
        Thread.ofPlatform()
            .daemon()
            .uncaughtExceptionHandler(
                (_, e) ->
                    recorder.note(Note.Kind.BROKEN, "a client stopped: " + e + ", " + e.getCause()))
            .start(task));
  }

  private void work(int client, Route route, SplittableRandom random, long meanGapNanos) {
    try (route) {
      while (running) {
        long next = recorder.now() + random.nextLong(2 * meanGapNanos);
        boolean ok = send(route, workload.next(client, route instanceof RedisRoute, random));
        LockSupport.parkNanos(ok ? next - recorder.now() : SECOND / 20);
      }
    }
  }

  private void scan() {
    while (listings.scan(javaClients.getFirst(), () -> running)) {
      recorder.note(Note.Kind.INFO, "scanned every key");
      for (int i = 0; i < 300 && running; i++) {
        LockSupport.parkNanos(SECOND / 10);
      }
    }
  }

  private boolean send(Route route, List<Request> requests) {
    long start = recorder.now();
    List<Answer> answers = route.send(requests);
    // Nobody else uses a pipeline's key, so giving its requests successive times demands their
    // order and nothing more.
    long share = (recorder.now() - start) / requests.size();
    boolean allOk = true;
    for (int i = 0; i < requests.size(); i++) {
      Request request = requests.get(i);
      Answer answer = answers.get(i);
      boolean ok = answer.outcome() == Op.Outcome.OK;
      for (int k = 0; k < request.keys().size(); k++) {
        long value =
            switch (request.kind()) {
              case GET -> ok ? answer.values().get(k) : Op.ABSENT;
              case PUT -> request.firstValue() + k;
              case DELETE -> Op.ABSENT;
            };
        recorder.add(
            new Op(
                request.kind(),
                request.keys().get(k),
                value,
                answer.outcome(),
                start + i * share,
                start + (i + 1) * share - 1,
                request.ttlMillis(),
                route.name()));
      }
      if (!ok && nextErrorNote.get() < start) {
        nextErrorNote.set(recorder.now() + 2 * SECOND);
        recorder.note(Note.Kind.INFO, "a failure via " + route.name() + ": " + answer.error());
      }
      allOk &= ok;
    }
    return allOk;
  }

  /** Overloads the cluster for a while, with many more recorded clients. */
  public void flood(Duration length) {
    long end = recorder.now() + length.toNanos();
    try (var flooders = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < Workload.FLOODERS; i++) {
        int flooder = i;
        Route route = new JavaRoute(javaClients.get(i % 2));
        flooders.execute(
            () -> {
              for (int turn = 0; turn < FLOOD_TURNS && recorder.now() < end; turn++) {
                if (!send(route, List.of(workload.flood(flooder, turn % 3 < 2)))) {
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
  public void crowd(Duration length) {
    long end = recorder.now() + length.toNanos();
    List<String> oneNode = nodes.get().subList(0, 1);
    List<Route> readers = new ArrayList<>();
    for (int i = 0; i < CROWD; i++) {
      readers.add(new JavaRoute(javaClients.getFirst()));
      readers.add(new RedisRoute("node", () -> oneNode));
      readers.add(new RedisRoute("gateway", () -> gateways));
    }
    try (var crowd = Executors.newCachedThreadPool()) {
      readers.forEach(route -> crowd.execute(() -> repeat(route, false, end)));
      for (int i = 0; i < 2; i++) {
        crowd.execute(() -> repeat(new JavaRoute(javaClients.getLast()), true, end));
      }
    }
  }

  private void repeat(Route route, boolean writes, long end) {
    try (route) {
      while (recorder.now() < end) {
        boolean ok = send(route, List.of(workload.crowd(writes)));
        LockSupport.parkNanos(
            ok ? ThreadLocalRandom.current().nextLong(SECOND / 1_000) : SECOND / 20);
      }
    }
  }

  /** Records the contents of a backup that began at {@code start} and has just ended. */
  public void recordBackup(Path file, long start) throws IOException {
    listings.backup(file, start);
  }

  /** Stops the clients, and reads every key a last time. */
  public void finish() throws InterruptedException {
    running = false;
    for (Thread thread : threads) {
      if (!thread.join(Duration.ofSeconds(30))) {
        recorder.note(Note.Kind.BROKEN, "a request outlasted its timeout by far");
      }
    }
    Route route = new JavaRoute(javaClients.getFirst());
    List<String> keys = workload.allKeys();
    for (List<String> batch : keys.stream().gather(Gatherers.windowFixed(100)).toList()) {
      long deadline = recorder.now() + LAST_READING_PATIENCE;
      while (!send(route, List.of(Request.get(batch)))) {
        if (recorder.now() > deadline) {
          recorder.note(Note.Kind.BROKEN, "can't read the keys from " + batch.getFirst());
          return;
        }
        Thread.sleep(100);
      }
    }
    recorder.note(Note.Kind.END, "read all " + keys.size() + " keys");
  }

  @Override
  public void close() {
    running = false;
    javaClients.forEach(SteadytailClient::close);
  }
}
