import io.steadytail.client.ChangeFeed;
import io.steadytail.client.ClientSettings;
import io.steadytail.client.SteadytailClient;
import io.steadytail.client.SteadytailException;
import io.steadytail.client.feed.FeedCursor;
import io.steadytail.client.feed.FeedEvent;
import io.steadytail.client.feed.FeedOptions;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Sends calls and records them. A byte of input slows it. At the end of that, it reads all keys.
 */
public final class Load {
  static final AtomicLong SERIAL = new AtomicLong();
  static volatile boolean isRunning = true;
  private static final long EPOCH = System.currentTimeMillis() * 1000 - System.nanoTime() / 1000;
  private static final List<String> MIXED =
      List.of("v1 v1 v1", "v1 v1", "v1 h60 z300", "h1500 s30 v1", "h12 z25", "z2000 v1");
  private static final List<String> LONE = List.of("h14", "z28", "s300", "z400", "h2000", "s4000");
  private static final List<String> LARGE = List.of("h12000", "z30000", "s100000");
  private static DataOutputStream out;

  private final AtomicInteger ids = new AtomicInteger();
  private final Map<Integer, Owned> owned = new ConcurrentHashMap<>();
  private final Set<Shared> shared = ConcurrentHashMap.newKeySet();
  private final List<Thread> threads = new ArrayList<>();
  private final Map<Integer, Map<String, Entry>> copy = new HashMap<>();
  private final int port;
  private final double scale;
  private final List<SteadytailClient> primary;
  private final List<SteadytailClient> standby;
  private FeedCursor cursor;
  private volatile int restMillis;

  private Load(int port, double scale) {
    this.port = port;
    this.scale = scale;
    ClientSettings settings = settings(port);
    var first = SteadytailClient.connect(settings);
    var second = SteadytailClient.connect(settings);
    // Calls with little time often end uncertain, and later writes must settle them.
    var all = new ArrayList<>(List.of(second.withTimeout(Duration.ofMillis(25))));
    Stream.generate(() -> List.of(first, second)).limit(15).forEach(all::addAll);
    primary = all;
    standby = List.of(SteadytailClient.connect(settings(port + 100)));
  }

  /** Takes the record's file, the first port, and a factor for the number of callers. */
  public static void main(String[] args) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler(
        (_, failure) -> {
          failure.printStackTrace();
          Runtime.getRuntime().halt(2);
        });
    out = new DataOutputStream(new BufferedOutputStream(new FileOutputStream(args[0]), 1 << 20));
    var load = new Load(Integer.parseInt(args[1]), Double.parseDouble(args[2]));
    load.start();
    System.in.read();
    load.restMillis = 500;
    System.in.readAllBytes();
    isRunning = false;
    load.join();
    load.conclude();
    out.close();
    System.exit(0);
  }

  static long now() {
    return EPOCH + System.nanoTime() / 1000;
  }

  static void pause(long millis) {
    LockSupport.parkNanos(millis * 1_000_000);
  }

  static synchronized void note(Entry entry) {
    try {
      entry.write(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ClientSettings settings(int port) {
    var seeds = Stream.of(0, 1, 2).map(i -> "127.0.0.1:" + (port + i)).toArray(String[]::new);
    return ClientSettings.of(seeds).withConnectTimeout(Duration.ofMinutes(2));
  }

  private static int route(double java) {
    return Caller.chance(java) ? Caller.JAVA : 1 + Caller.below(2);
  }

  /** The groups that are written at present. Each retired one makes room for a new one. */
  private final class Pool {
    private final AtomicReferenceArray<Owned> groups;
    private final List<String> shapes;

    Pool(int size, List<String> shapes) {
      groups = new AtomicReferenceArray<>(size);
      this.shapes = shapes;
    }

    Owned any() {
      int place =
          Caller.below(Caller.chance(0.4) ? Math.min(100, groups.length()) : groups.length());
      Owned group = groups.get(place);
      if (group == null || group.isRetired && Caller.chance(0.2)) {
        group = new Owned(ids.incrementAndGet(), shapes.get(place % shapes.size()).split(" "));
        owned.put(group.id, group);
        groups.set(place, group);
      }
      return group;
    }

    void write(double retiring, Consumer<Owned> write) {
      Owned group = any();
      if (group.writer.tryLock()) {
        if (!group.isRetired) {
          write.accept(group);
          group.isRetired |= Caller.chance(retiring);
        }
        group.writer.unlock();
      }
    }
  }

  private void repeat(double callers, int gapMillis, Consumer<Caller> step) {
    for (int i = 0; i < callers; i++) {
      var caller = new Caller(primary, port);
      threads.add(
          Thread.startVirtualThread(
              () -> {
                for (; isRunning; pause(Caller.below(2 * gapMillis + 1) + restMillis)) {
                  step.accept(caller);
                }
              }));
    }
  }

  private void start() {
    var strings = new Pool(10_000, List.of("v1"));
    var lives = new Pool(24, List.of("v1"));
    var mixed = new Pool(24, MIXED);
    var lone = new Pool(12, LONE);
    var large = new Pool(3, LARGE);
    Entry.Kind read = Entry.Kind.READ;
    repeat(6 * scale, 5, c -> burst(c, strings));
    repeat(10 * scale, 10, c -> strings.any().read(c, route(0.2), read, 1));
    repeat(20 * scale, 10, c -> strings.write(0.03, g -> g.write(c, route(0.7))));
    repeat(16, 5, c -> lives.write(0.3, g -> g.live(c, route(0.4))));
    repeat(12 * scale, 4, c -> lives.any().read(c, route(0.7), read, 1));
    repeat(10 * scale, 20, c -> mixed.write(0.002, g -> g.change(c, route(0.4))));
    repeat(12 * scale, 10, c -> mixed.any().read(c, route(0.4), read, 0.05));
    repeat(4 * scale, 20, c -> lone.write(0.001, g -> g.change(c, route(0.4))));
    repeat(4 * scale, 10, c -> lone.any().read(c, route(0.4), read, 0.05));
    // The feed and the mirror copy a large collection whole, so its changes come in spells.
    repeat(
        1,
        3000,
        c -> large.write(0, g -> IntStream.range(0, 25).forEach(_ -> g.change(c, Caller.JAVA))));
    repeat(2, 20, c -> large.any().read(c, route(0.4), read, 0.01));
    repeat(8 * scale, 4, c -> readOld(c, route(0.8), read));
    var away = new Caller(standby, port + 100);
    for (Pool pool : List.of(strings, strings, lives, mixed, lone)) {
      repeat(1, 15, _ -> pool.any().read(away, Caller.JAVA, Entry.Kind.STANDBY, 0.05));
    }
    repeat(1, 50, _ -> large.any().read(away, Caller.JAVA, Entry.Kind.STANDBY, 0.01));
    var lists = new AtomicReferenceArray<Shared>(3);
    repeat(12 * scale, 20, c -> hot(lists).append(c));
    repeat(6 * scale, 10, c -> hot(lists).look(c));
    repeat(1, 10_000, _ -> scan());
    repeat(1, 500, _ -> follow(now() + 20_000_000));
  }

  private static void burst(Caller caller, Pool pool) {
    var calls = Stream.generate(() -> pool.any().start(caller, Caller.chance(0.04))).limit(300);
    calls.toList().forEach(Runnable::run);
  }

  private void readOld(Caller caller, int route, Entry.Kind kind) {
    if (owned.get(Caller.below(ids.get() + 1)) instanceof Owned group) {
      group.read(caller, route, kind, 0.05);
    }
  }

  private Shared hot(AtomicReferenceArray<Shared> lists) {
    int place = Caller.below(lists.length());
    Shared group = lists.get(place);
    if (group == null || group.appends.get() > 500) {
      shared.add(group = new Shared(ids.incrementAndGet()));
      lists.set(place, group);
    }
    return group;
  }

  private void scan() {
    long start = now();
    var listed = new HashMap<String, Integer>();
    List<Owned> groups = List.copyOf(owned.values());
    for (long next = -1; next != 0; ) {
      try {
        var page = primary.getLast().scan(next == -1 ? 0 : next, 1000);
        page.keys().forEach(key -> listed.merge(JavaCalls.text(key), 1, Integer::sum));
        next = page.nextCursor();
      } catch (SteadytailException e) {
        pause(200);
      }
    }
    long end = now();
    for (Owned group : groups) {
      for (Key key : group.keys) {
        long found = listed.containsKey(key.name) ? Entry.PRESENT : Entry.ABSENT;
        note(sight(Entry.Kind.SCAN, key.name, start, end, found));
      }
    }
  }

  private static Entry sight(Entry.Kind kind, String key, long start, long end, long digest) {
    int close = key.indexOf('}');
    long[] seen = {Long.parseLong(key.substring(close + 1)) * Entry.VIEWS, digest};
    int group = Integer.parseInt(key.substring(2, close));
    return new Entry(group, kind, Entry.Outcome.OK, Caller.JAVA, Entry.ANY_RANK, start, end, seen);
  }

  /** Resumes the feed from its cursor, until the time has come or, with none, it has caught up. */
  private void follow(long until) {
    long start = now();
    var options =
        FeedOptions.all()
            .withPrefix(JavaCalls.bytes("o"))
            .named("check", Duration.ofHours(1))
            .from(cursor);
    try (var feed =
        ChangeFeed.open(settings(port), until == 0 ? options.untilCaughtUp() : options)) {
      while (until == 0 ? !feed.hasEnded() : now() < until && isRunning) {
        ChangeFeed.Batch batch = feed.poll(Duration.ofSeconds(1));
        batch.events().forEach(event -> take(event, start));
        feed.acknowledge(cursor = batch.cursor());
      }
    }
  }

  private void take(FeedEvent event, long since) {
    Map<String, Entry> held = copy.computeIfAbsent(event.partition(), _ -> new HashMap<>());
    String name;
    long digest = Entry.ABSENT;
    if (event instanceof FeedEvent.Put put) {
      name = JavaCalls.text(put.key());
      Entry place = sight(Entry.Kind.EVENT, name, 0, 0, 0);
      Key key = owned.get(place.group()).keys.get((int) place.data()[0] / Entry.VIEWS);
      digest = key.digestOfReply(0, JavaCalls.plain(JavaCalls.op(key.read(0)).on(put)));
    } else if (event instanceof FeedEvent.Delete delete) {
      name = JavaCalls.text(delete.key());
    } else {
      if (event instanceof FeedEvent.Relist relist) {
        System.out.println("relist " + relist.cause());
        held.clear();
      }
      return;
    }
    held.put(name, sight(Entry.Kind.EVENT, name, since, now(), digest));
    note(held.get(name));
  }

  private void join() throws InterruptedException {
    for (Thread thread : threads) {
      thread.join();
    }
    threads.clear();
  }

  private static void insist(BooleanSupplier read) {
    for (long end = now() + 60_000_000; !read.getAsBoolean(); pause(100)) {
      if (now() > end) {
        throw new IllegalStateException("a key can't be read");
      }
    }
  }

  private void inParallel(IntConsumer work) throws InterruptedException {
    for (int i = 0; i < 64; i++) {
      int share = i;
      threads.add(Thread.startVirtualThread(() -> work.accept(share)));
    }
    join();
  }

  private void readAll(List<SteadytailClient> clients, Entry.Kind kind)
      throws InterruptedException {
    var caller = new Caller(List.of(clients.getLast().withTimeout(Duration.ofSeconds(10))), port);
    var shares = owned.values().stream().collect(Collectors.groupingBy(group -> group.id % 64));
    inParallel(
        share -> {
          for (Owned group : shares.getOrDefault(share, List.of())) {
            group.keys.forEach(
                k -> insist(() -> group.read(caller, Caller.JAVA, kind, List.of(k), 0)));
          }
          for (Shared group : shared) {
            for (int i = 0;
                group.id % 64 == share && kind == Entry.Kind.FINAL && i < Shared.LISTS;
                i++) {
              int list = i;
              insist(() -> group.readLast(caller, list));
            }
          }
        });
  }

  /** The clusters have switched roles by now, so they and the feed's copy must all be equal. */
  private void conclude() throws InterruptedException {
    pause(3000);
    readAll(primary, Entry.Kind.READ);
    readAll(primary, Entry.Kind.FINAL);
    readAll(standby, Entry.Kind.FINAL);
    follow(0);
    var held = new HashMap<String, Entry>();
    copy.values().forEach(held::putAll);
    for (Owned group : owned.values()) {
      for (Key key : group.keys) {
        long digest = held.get(key.name) instanceof Entry last ? last.data()[1] : Entry.ABSENT;
        note(sight(Entry.Kind.COPY, key.name, now(), now(), digest));
      }
    }
  }
}
