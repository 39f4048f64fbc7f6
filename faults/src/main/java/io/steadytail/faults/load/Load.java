package io.steadytail.faults.load;

import io.steadytail.faults.history.Note;
import io.steadytail.faults.history.Recorder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/** Recorded clients, of the Java client, the nodes' and the shards' ports, and the gateways. */
public final class Load implements AutoCloseable {
  private static final int CLIENTS = 72;
  private static final int OWN_CLIENTS = 12;
  private static final int SHARD_CLIENTS = 12;
  private static final int CALLERS = 12;
  private static final int TURNS_PER_CALL = 4;
  private static final int SCRIPT_CALLERS = 2;
  private static final int COLLECTORS = 6;
  private static final int TURNS_PER_COLLECTION_TURN = 16;
  static final int LARGE_CLIENTS = 6;
  private static final int TURNS_PER_LARGE_TURN = 200;
  private static final long SECOND = 1_000_000_000;
  private static final long LAST_READING_PATIENCE = 120 * SECOND;

  private final Recorder recorder;
  private final String prefix = Long.toString(Instant.now().getEpochSecond(), 36) + "/";
  private final Workload workload = new Workload(prefix, CLIENTS);
  private final Calls calls;
  private final Ledgers ledgers;
  private final Routes routes;
  private final Listings listings;
  private final Follower follower;
  private final List<Thread> threads = new ArrayList<>();
  private final Sender sender;
  private volatile boolean running = true;
  private volatile boolean paused;
  private volatile boolean nodesUpgraded;

  /** Starts at once. Each client has one request in flight, so {@code rate} is an upper limit. */
  public Load(Recorder recorder, Routes routes, int rate, long seed) {
    this.recorder = recorder;
    this.routes = routes;
    sender = new Sender(recorder);
    calls = new Calls(recorder, sender, prefix);
    ledgers = new Ledgers(recorder, prefix);
    listings = new Listings(recorder, workload, calls, ledgers);
    follower = new Follower(recorder, prefix, workload, calls, ledgers);
    var seeds = new SplittableRandom(seed);
    for (int i = 0; i < CLIENTS; i++) {
      int client = i;
      Route route =
          i < SHARD_CLIENTS
              ? routes.shards()
              : i < SHARD_CLIENTS + OWN_CLIENTS ? routes.own() : routes.any(i);
      SplittableRandom random = seeds.split();
      Supplier<List<Request>> next = () -> workload.next(client, route.speaksRedis(), random);
      start(() -> work(route, next, random, SECOND * CLIENTS / rate));
    }
    for (int i = 0; i < LARGE_CLIENTS; i++) {
      Route route = routes.forLargeValues(i);
      SplittableRandom random = seeds.split();
      long gap = SECOND * LARGE_CLIENTS * TURNS_PER_LARGE_TURN / rate;
      start(() -> work(route, () -> workload.large(route.speaksRedis(), random), random, gap));
    }
    for (int i = 0; i < CALLERS; i++) {
      Route route = routes.everyKind(i);
      SplittableRandom random = seeds.split();
      start(() -> call(route, random, SECOND * CALLERS * TURNS_PER_CALL / rate));
    }
    // A cluster that an older build began has collections only after the run.
    for (int i = 0; i < COLLECTORS && routes.hasJavaClients(); i++) {
      LedgerWay way = routes.forLedgers(i);
      SplittableRandom random = seeds.split();
      start(() -> collect(way, random, SECOND * COLLECTORS * TURNS_PER_COLLECTION_TURN / rate));
    }
    for (int i = 0; i < SCRIPT_CALLERS && routes.hasJavaClients(); i++) {
      if (routes.redis(i) instanceof RedisRoute port) {
        SplittableRandom forCalls = seeds.split();
        SplittableRandom forLedgers = seeds.split();
        var way = new LedgerWay.Scripted(port.withScripts());
        start(() -> call(port.withScripts(), forCalls, SECOND * CALLERS * TURNS_PER_CALL / rate));
        start(
            () -> collect(way, forLedgers, SECOND * COLLECTORS * TURNS_PER_COLLECTION_TURN / rate));
      }
    }
    start(this::scan);
    start(this::follow);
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

  private void work(
      Route route, Supplier<List<Request>> requests, SplittableRandom random, long meanGapNanos) {
    try (route) {
      while (running) {
        long next = recorder.now() + random.nextLong(2 * meanGapNanos);
        boolean ok = !paused && sender.send(route, requests.get());
        LockSupport.parkNanos(ok ? next - recorder.now() : SECOND / 20);
      }
    }
  }

  /** All callers send on the same ticks, so that they collide. */
  private void call(Route route, SplittableRandom random, long tickNanos) {
    try (route) {
      while (running) {
        boolean conditional =
            routes.hasJavaClients() || (nodesUpgraded && !route.name().equals("gateway"));
        boolean ok = !paused && calls.takeTurn(route, conditional, random);
        LockSupport.parkNanos(ok ? tickNanos - recorder.now() % tickNanos : SECOND / 20);
      }
    }
  }

  private void collect(LedgerWay way, SplittableRandom random, long meanGapNanos) {
    try (way) {
      while (running) {
        boolean ok = !paused && ledgers.takeTurn(way, random);
        LockSupport.parkNanos(ok ? random.nextLong(2 * meanGapNanos) : SECOND / 20);
      }
    }
  }

  /** No node of an older build runs any more, so their ports are sent conditional writes. */
  public void noteNodesUpgraded() {
    nodesUpgraded = true;
  }

  private void scan() {
    while (running && !routes.hasJavaClients()) {
      LockSupport.parkNanos(SECOND / 10);
    }
    while (running && listings.scan(routes.client(), () -> running)) {
      recorder.note(Note.Kind.INFO, "scanned every key");
      for (int i = 0; i < 300 && running; i++) {
        LockSupport.parkNanos(SECOND / 10);
      }
    }
  }

  private void follow() {
    while (running) {
      if (routes.hasJavaClients() && !paused) {
        var _ = follower.takeTurn(routes.settings(), () -> running, false);
      }
      LockSupport.parkNanos(2 * SECOND);
    }
  }

  /** Holds back the steady clients' next requests, or lets them go on. */
  public void pause(boolean pause) {
    paused = pause;
  }

  public Bursts bursts() {
    return new Bursts(recorder, sender, routes, workload, calls);
  }

  /** Records the contents of a backup that began at {@code start} and has just ended. */
  public void recordBackup(Path file, long start) throws IOException {
    listings.backup(file, start, "");
  }

  /** The same for a cluster to which another application writes too. */
  public void recordOwnKeysInBackup(Path file, long start) throws IOException {
    listings.backup(file, start, prefix);
  }

  /** Stops the clients, and reads every key a last time. */
  public void finish() throws InterruptedException {
    running = false;
    for (Thread thread : threads) {
      if (!thread.join(Duration.ofSeconds(30))) {
        recorder.note(Note.Kind.BROKEN, "a request outlasted its timeout by far");
      }
    }
    Route route = routes.forLargeValues(0);
    List<String> keys = workload.allKeys();
    for (List<String> batch : keys.stream().gather(Gatherers.windowFixed(25)).toList()) {
      if (!insist(() -> sender.send(route, List.of(Request.get(batch))), batch.getFirst())) {
        return;
      }
    }
    for (String key : calls.allKeys()) {
      if (!insist(() -> calls.read(route, key), key)) {
        return;
      }
    }
    LedgerWay way = routes.forLedgers(0);
    for (Ledgers.Book book : ledgers.books()) {
      if (!insist(() -> ledgers.read(way, book, false) >= 0, book.key())) {
        return;
      }
    }
    recorder.note(Note.Kind.INFO, ledgers.summary());
    long deadline = recorder.now() + LAST_READING_PATIENCE;
    if (follower.hasBegun()
        && !follower.takeTurn(routes.settings(), () -> recorder.now() < deadline, true)) {
      recorder.note(Note.Kind.BROKEN, "the feed does not catch up");
    }
    recorder.note(Note.Kind.INFO, follower.summary());
    recorder.note(Note.Kind.END, "read all " + (keys.size() + calls.allKeys().size()) + " keys");
  }

  private boolean insist(BooleanSupplier read, String firstKey) throws InterruptedException {
    long deadline = recorder.now() + LAST_READING_PATIENCE;
    while (!read.getAsBoolean()) {
      if (recorder.now() > deadline) {
        recorder.note(Note.Kind.BROKEN, "can't read the keys from " + firstKey);
        return false;
      }
      Thread.sleep(100);
    }
    return true;
  }

  @Override
  public void close() {
    running = false;
    routes.close();
  }
}
