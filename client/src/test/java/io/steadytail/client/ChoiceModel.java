package io.steadytail.client;

import io.steadytail.client.CoordinatorSettings.Hedging;
import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Found;
import io.steadytail.core.Version;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.LocalMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Receiver;
import io.steadytail.protocol.quorum.LoadMeter;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.protocol.quorum.Stamp;
import io.steadytail.protocol.quorum.Time;
import io.steadytail.testkit.SimLoop;
import io.steadytail.testkit.SimNetwork;
import io.steadytail.testkit.SimWorld;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Compares ways of choosing replicas in virtual time, for journal/replica-choice.md. Real
 * coordinators read uniform keys from six modelled nodes: a loop, a cache and a disk queue each.
 */
final class ChoiceModel {
  private static final long MICRO = 1000;
  private static final long MILLI = 1_000_000;
  private static final int NODES = 6;
  private static final int KEYS = 120_000;
  private static final int READS_PER_SECOND = 100_000;

  /** A longer queue waits in the socket, where the node can't see it. */
  private static final long LONGEST_TURN_NANOS = 20 * MILLI;

  private static final int WARM_SECONDS = 4;
  private static final int SECONDS = 6;

  private enum Trouble {
    NONE,
    /** Each loop stops for 10 ms about once a second. */
    STALLS,
    /** Each loses about 3 ms to other threads, 20 times a second. */
    HICCUPS,
    /** Hiccups of about 1 ms, while one message in a hundred is lost. */
    LOSS,
    /** Hiccups of about 1 ms, while loops are 70% busy and two keys get 12% and 6% of the reads. */
    HOT_KEYS,
    /** The same, and the busiest loop once stops for 100 ms. */
    JOLT,
    /** One disk falls from 10,000 to 1,000 reads a second. */
    SLOW_DISK,
    /** All of them do. */
    SLOW_DISKS
  }

  private final SimWorld world = new SimWorld(1);
  private final SimNetwork network = new SimNetwork(world);
  private final RandomGenerator random = world.newRandom();
  private final List<Node> nodes = new ArrayList<>();
  private final List<Coordinator> coordinators = new ArrayList<>();
  private boolean hotKeys;
  private LongStream.Builder latencies = LongStream.builder();

  private ChoiceModel(CoordinatorSettings settings, int clients, double cachedShare) {
    var members = new TreeMap<Integer, Member>();
    for (int id = 1; id <= NODES; id++) {
      nodes.add(new Node(world.newLoop(), (int) (cachedShare * KEYS * 3 / NODES)));
      network.attach(nodes.getLast().loop, new Endpoint("n" + id, 1, 0)).listen(nodes.getLast());
      members.put(id, new Member(id, "n" + id, "zone", "n" + id, 1, 1, Member.Status.ACTIVE));
    }
    List<Placement> placements =
        IntStream.range(0, 64)
            .mapToObj(p -> Placement.stable(1, List.of(1 + p % 2, 3 + p / 2 % 2, 5 + p / 4 % 2)))
            .toList();
    LocalMap map = new LocalMap();
    map.offer(new ClusterMap(new UUID(1, 1), 1, members, placements));
    for (int i = 0; i < clients; i++) {
      SimLoop loop = world.newLoop();
      coordinators.add(new Coordinator(loop, network.attach(loop, "c" + i), map, settings));
    }
    world.runFor(Duration.ofMillis(10));
  }

  /** Arguments: trouble, clients, the share of its data that a node caches, and maybe variants. */
  public static void main(String[] args) {
    var defaults = CoordinatorSettings.defaults();
    var variants = new LinkedHashMap<String, CoordinatorSettings>();
    variants.put("default", defaults);
    variants.put("spread", defaults.withKeyAffinity(false));
    variants.put("no-hedges", defaults.withHedging(Hedging.OFF));
    variants.put("no-budget", defaults.withHedging(Hedging.UNBUDGETED));
    if (args.length > 3) {
      variants.keySet().removeIf(name -> !name.matches(args[3]));
    }
    System.out.println(
        "variant            p99    p999 failed% hedges% values/read disk/read herding busiest");
    variants.forEach(
        (name, settings) ->
            new ChoiceModel(settings, Integer.parseInt(args[1]), Double.parseDouble(args[2]))
                .run(name, Trouble.valueOf(args[0])));
  }

  private void run(String name, Trouble trouble) {
    hotKeys = trouble == Trouble.HOT_KEYS || trouble == Trouble.JOLT;
    // The caches fill while disks are fast, so that no variant starts with a backlog.
    nodes.forEach(node -> node.diskNanos = 10 * MICRO);
    load(WARM_SECONDS);
    for (Node node : nodes) {
      boolean slow =
          trouble == Trouble.SLOW_DISKS
              || (trouble == Trouble.SLOW_DISK && node.equals(nodes.getFirst()));
      node.diskNanos = slow ? MILLI : 100 * MICRO;
      node.diskReads = 0;
      node.requests = 0;
      node.valueRequests = new int[SECONDS * 500];
      if (trouble == Trouble.STALLS) {
        node.stallNowAndThen(1, () -> 10 * MILLI);
      } else if (trouble == Trouble.HICCUPS) {
        node.stallNowAndThen(20, () -> (long) (random.nextExponential() * 3 * MILLI));
      } else if (trouble == Trouble.LOSS || hotKeys) {
        node.stallNowAndThen(20, () -> (long) (random.nextExponential() * MILLI));
      }
    }
    if (trouble == Trouble.LOSS) {
      network.addFilter((_, _, _, _) -> random.nextInt(100) > 0);
    }
    if (trouble == Trouble.JOLT) {
      world.schedule(300 * MILLI, () -> nodes.get(2).loopFreeAt = world.nowNanos() + 100 * MILLI);
    }
    CoordinatorStats before = stats();
    latencies = LongStream.builder();
    load(SECONDS);
    world.runFor(Duration.ofSeconds(1));
    CoordinatorStats stats = stats().minus(before);
    long[] sorted = latencies.build().sorted().toArray();
    var requests = nodes.stream().mapToLong(node -> node.requests).summaryStatistics();
    double reads = (double) stats.get(Count.READS);
    System.out.printf(
        "%-14s %7.2f %7.2f %7.2f %7.2f %11.3f %9.3f %7.1f %7.2f%n",
        name,
        sorted[(int) (sorted.length * 0.99)] / 1e6,
        sorted[(int) (sorted.length * 0.999)] / 1e6,
        100.0 * stats.get(Count.REFUSED) / reads,
        100.0 * stats.get(Count.HEDGES) / reads,
        stats.get(Count.VALUE_REQUESTS) / reads,
        nodes.stream().mapToLong(node -> node.diskReads).sum() / reads,
        dispersion(nodes.getLast().valueRequests),
        (double) requests.getMax() / requests.getAverage());
  }

  private CoordinatorStats stats() {
    return coordinators.stream()
        .map(Coordinator::stats)
        .reduce(CoordinatorStats::plus)
        .orElseThrow();
  }

  private void load(int seconds) {
    for (long end = world.nowNanos() + seconds * 1000L * MILLI; world.nowNanos() < end; ) {
      long start = world.nowNanos();
      int percent = hotKeys ? random.nextInt(100) : 100;
      byte[] key = Rig.bytes("rider:" + (percent < 18 ? percent / 12 : random.nextInt(KEYS)));
      LongStream.Builder into = latencies;
      coordinators
          .get(random.nextInt(coordinators.size()))
          .read(
              key,
              true,
              start + 1000 * MILLI,
              new Operations.Outcome<>() {
                @Override
                public void succeeded(Found found) {
                  into.add(world.nowNanos() - start);
                }

                @Override
                public void failed(Failure failure, String reason) {
                  into.add(1000 * MILLI);
                }
              });
      world.runFor(Duration.ofNanos((long) (random.nextExponential() * 1e9 / READS_PER_SECOND)));
    }
  }

  /** Variance over mean, which is 1 for independent arrivals and more if clients move together. */
  private static double dispersion(int[] counts) {
    double mean = Arrays.stream(counts).average().orElseThrow();
    return Arrays.stream(counts).mapToDouble(n -> (n - mean) * (n - mean)).average().orElseThrow()
        / mean;
  }

  /** It never says "busy", so that the coordinator's controls are seen alone. */
  private final class Node implements Receiver {
    final SimLoop loop;
    long diskNanos;
    long diskReads;
    long requests;

    /** For each 2 ms, as they arrive. */
    int[] valueRequests = new int[1];

    private final int cacheKeys;
    private final LinkedHashMap<ByteBuffer, Boolean> cache = new LinkedHashMap<>(16, 0.75f, true);
    private final LoadMeter meter = new LoadMeter(world.nowNanos());
    private long loopFreeAt;
    private long diskFreeAt;
    private long lagNanos;

    Node(SimLoop loop, int cacheKeys) {
      this.loop = loop;
      this.cacheKeys = cacheKeys;
      tick();
    }

    /** Measures the loop's lateness as the scheduler does. */
    private void tick() {
      long waitNanos = Math.clamp(loopFreeAt - world.nowNanos(), 0, LONGEST_TURN_NANOS);
      lagNanos += (Math.min(waitNanos / 2, 2 * lagNanos + 2 * MILLI) - lagNanos) / 2;
      world.schedule(10 * MILLI + waitNanos / 2, this::tick);
    }

    void stallNowAndThen(int perSecond, LongSupplier nanos) {
      world.schedule(
          (long) (loop.random().nextExponential() * 1e9 / perSecond),
          () -> {
            loopFreeAt = Math.max(loopFreeAt, world.nowNanos()) + nanos.getAsLong();
            stallNowAndThen(perSecond, nanos);
          });
    }

    @Override
    public void onMessage(Link link, Message message) {
      if (!(message instanceof Request.Read read)) {
        return;
      }
      long now = world.nowNanos();
      boolean value = read.want() == Request.Want.VALUE;
      loopFreeAt = Math.max(loopFreeAt, now) + (hotKeys ? 21 : value ? 20 : 10) * MICRO;
      requests++;

      long doneAt = loopFreeAt;
      if (value) {
        valueRequests[(int) (now / (2 * MILLI) % valueRequests.length)]++;
        boolean missed = cache.get(ByteBuffer.wrap(read.key())) == null;
        if (missed && meter.diskMicros(now) >= read.diskMicros()) {
          value = false;
        } else if (missed) {
          if (diskFreeAt - now > read.budgetMicros() * MICRO) {
            return; // It would expire in the queue.
          }
          diskReads++;
          diskFreeAt = Math.max(diskFreeAt, doneAt) + diskNanos;
          doneAt = diskFreeAt + (long) (random.nextExponential() * 150 * MICRO);
          cache.put(ByteBuffer.wrap(read.key()), true);
          if (cache.size() > cacheKeys) {
            cache.pollFirstEntry();
          }
        }
      }
      byte[] bytes = value ? new byte[0] : null;
      boolean timed = doneAt > loopFreeAt;
      if (timed) {
        meter.readBegan(now);
      }
      long turnNanos = Math.min(loopFreeAt - now, LONGEST_TURN_NANOS);
      long beganNanos = loopFreeAt - turnNanos;
      loop.schedule(
          doneAt - now,
          () -> {
            if (timed) {
              meter.readEnded(beganNanos, world.nowNanos());
            }
            var load =
                meter.load((int) (lagNanos / MICRO), lagNanos > 3 * MILLI, false, world.nowNanos());
            var version = new Version(1, 1, 0);
            link.send(
                new Reply.Held(
                    read.id(),
                    new Stamp(1, 1, 1),
                    version,
                    0,
                    0,
                    bytes,
                    false,
                    0,
                    Version.ABSENT,
                    new Time(1, true),
                    load));
          });
    }
  }
}
