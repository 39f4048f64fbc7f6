package io.steadytail.faults.load;

import io.steadytail.faults.history.Op.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses requests. Each family of keys exposes something else. Thread-safe.
 *
 * <ul>
 *   <li>{@code race}: all clients put, delete, expire and read the same few keys, which move on.
 *   <li>{@code kept}: the same without removals, so that no uncertain delete can excuse a loss.
 *   <li>{@code once}: written once, so that no later write can hide a loss.
 *   <li>{@code gone}: written, then deleted or expired, and now and then written again much later,
 *       when the tombstone has been purged.
 *   <li>{@code own}: one client's pipelines, whose order is then known.
 *   <li>{@code flood}: one key for each of the clients that overload the cluster.
 *   <li>{@code rush}: any of many keys, for deep pipelines and high rates.
 *   <li>{@code churned}: values of 15 KB, overwritten at random.
 *   <li>{@code swept}, {@code tiny}: all written or all read at once, around a fault.
 *   <li>{@code stray}: written once more after puts that were made to fail.
 *   <li>{@code brief}: only ever deleted, to fill an index with tombstones.
 *   <li>{@code large...}: values of up to 4 MiB: raced, written once, or written during a lag.
 * </ul>
 */
final class Workload {
  static final int FLOODERS = 20_000;
  private static final int RACED_KEYS = 1_000;
  static final int LARGE_KEYS = 24;
  static final int SWEPT_KEYS = 3_000;
  static final int CHURNED_KEYS = 20_000;
  static final int TINY_KEYS = 100_000;
  static final int PIPELINERS = 4 * Routes.REDIS_WAYS;
  private static final int RUSHED_KEYS = 5_000;
  private static final int DEEPEST_PIPELINE = 600;
  private static final long FOCUS_NANOS = 200_000_000;

  private final String prefix;
  private final int clients;
  private final AtomicLong values = new AtomicLong(1);
  private final AtomicInteger once = new AtomicInteger(1);
  private final AtomicInteger largeOnce = new AtomicInteger(1);
  private final AtomicInteger gone = new AtomicInteger(1);
  private final AtomicInteger tiny = new AtomicInteger();
  private final AtomicInteger strays = new AtomicInteger();
  private final AtomicInteger brief = new AtomicInteger();
  private final AtomicInteger pairs = new AtomicInteger();

  Workload(String prefix, int clients) {
    this.prefix = prefix;
    this.clients = clients;
  }

  /** One request, or a pipeline of them: on an own key, a raced one, or keys of any shard. */
  List<Request> next(int client, boolean multiKeyWrites, RandomGenerator random) {
    int dice = random.nextInt(100);
    if (dice < 3) {
      return pipeline(key("own", client), random);
    }
    if (dice == 3 && multiKeyWrites) {
      return Stream.generate(() -> random.nextBoolean() ? once(random) : race(false, true, random))
          .limit(8)
          .toList();
    }
    if (dice == 4 && multiKeyWrites) {
      return pipeline(
          key("race", Math.floorMod(System.nanoTime() / FOCUS_NANOS, RACED_KEYS)), random);
    }
    if (dice < 60) {
      return List.of(race(dice < 40, multiKeyWrites, random));
    }
    return List.of(dice < 80 ? once(random) : gone(random));
  }

  /** A large value's request. In a pipeline, small ones follow it. */
  List<Request> large(boolean pipelined, RandomGenerator random) {
    Request large = large(random);
    return pipelined ? List.of(large, once(random), race(false, true, random)) : List.of(large);
  }

  private Request large(RandomGenerator random) {
    int dice = random.nextInt(100);
    if (dice == 0) {
      return put(List.of(key("large-once", largeOnce.getAndIncrement())), 0);
    }
    if (dice < 10) {
      return Request.get(List.of(key("large-once", earlier(largeOnce, random))));
    }
    long number =
        random.nextBoolean()
            ? random.nextInt(LARGE_KEYS)
            : Math.floorMod(System.nanoTime() / (10 * FOCUS_NANOS), LARGE_KEYS);
    List<String> keys = List.of(key("large", (int) number));
    if (dice < 20 && number % 2 == 1) {
      return dice < 15 ? delete(keys) : put(keys, timeToLive(random));
    }
    return dice < 45 ? put(keys, 0) : Request.get(keys);
  }

  static boolean isOwn(Request request) {
    return request.keys().getFirst().contains("/own/");
  }

  Request flood(int flooder, boolean writes) {
    List<String> keys = List.of(key("flood", flooder));
    return writes ? put(keys, 0) : Request.get(keys);
  }

  Request swept(int number, boolean writes) {
    List<String> keys = List.of(key("large-swept", number));
    return writes ? put(keys, 0) : Request.get(keys);
  }

  Request sweptSmall(int number, boolean writes) {
    List<String> keys = List.of(key("swept", number));
    if (!writes) {
      return Request.get(keys);
    }
    return ThreadLocalRandom.current().nextInt(10) == 0 ? delete(keys) : put(keys, 0);
  }

  List<Request> readAndDeleteSmall(int number) {
    List<String> keys = List.of(key("swept", number));
    return List.of(Request.get(keys), delete(keys));
  }

  String newStrayKey() {
    return key("stray", strays.getAndIncrement());
  }

  Request write(String key, boolean deletes) {
    return deletes ? delete(List.of(key)) : put(List.of(key), 0);
  }

  Request deleteNewKey() {
    return delete(List.of(key("brief", brief.getAndIncrement())));
  }

  /** A request of one of many small clients. */
  Request single(RandomGenerator random) {
    return random.nextInt(3) == 0 ? once(random) : race(random.nextBoolean(), false, random);
  }

  Request tiny(int number, boolean writes) {
    List<String> keys = List.of(key("tiny", number));
    tiny.accumulateAndGet(number + 1, Math::max);
    return writes ? put(keys, 0) : Request.get(keys);
  }

  Request churn(RandomGenerator random) {
    List<String> keys = List.of(key("churned", random.nextInt(CHURNED_KEYS)));
    return random.nextInt(10) == 0 ? Request.get(keys) : put(keys, 0);
  }

  List<Request> afterChurn(int number) {
    List<String> keys = List.of(key("churned", number));
    return number % 20 == 0 ? List.of() : List.of(Request.get(keys), delete(keys));
  }

  Request rush(boolean multiKey, RandomGenerator random) {
    boolean reads = random.nextInt(4) > 0;
    int count = multiKey && random.nextInt(20) == 0 ? random.nextInt(2, 31) : 1;
    int first = random.nextInt(RUSHED_KEYS);
    List<String> keys =
        IntStream.range(0, count).mapToObj(i -> key("rush", (first + i) % RUSHED_KEYS)).toList();
    if (reads) {
      return Request.get(keys);
    }
    return count == 1 && first % 2 == 1 && random.nextInt(4) == 0 ? delete(keys) : put(keys, 0);
  }

  /** Up to more commands than a connection runs at once: on any keys, or all on an own key. */
  List<Request> deepPipeline(int pipeliner, RandomGenerator random) {
    int depth = random.nextInt(1, DEEPEST_PIPELINE);
    if (random.nextInt(4) > 0) {
      return Stream.generate(() -> rush(true, random)).limit(depth).toList();
    }
    return Stream.generate(() -> pipeline(key("own", clients + pipeliner), random))
        .limit(1 + depth / 30)
        .flatMap(List::stream)
        .toList();
  }

  /** Puts of two new keys with one tag. The first is large, so the second could overtake it. */
  List<Request> taggedPair() {
    return pairKeys(pairs.getAndIncrement()).map(key -> put(List.of(key), 0)).toList();
  }

  private Stream<String> pairKeys(int number) {
    return Stream.of("large-tagged", "tagged").map(family -> prefix + family + "/{" + number + "}");
  }

  /** The key moves on, so that each has a last value to lose. Only every other one is deleted. */
  Request stampede(RandomGenerator random) {
    int number = Math.floorMod(System.nanoTime() / FOCUS_NANOS, RACED_KEYS);
    List<String> keys = List.of(key("stampede", number));
    int dice = random.nextInt(100);
    if (dice < 15) {
      return Request.get(keys);
    }
    return dice == 15 && number % 2 == 1 ? delete(keys) : put(keys, 0);
  }

  Request crowd(boolean writes) {
    List<String> keys = List.of(key("kept", 0));
    return writes ? put(keys, 0) : Request.get(keys);
  }

  private List<Request> pipeline(String key, RandomGenerator random) {
    List<String> keys = List.of(key);
    Request second = random.nextBoolean() ? delete(keys) : put(keys, 0);
    return List.of(put(keys, 0), second, Request.get(keys), put(keys, 0), Request.get(keys));
  }

  private Request race(boolean removes, boolean multiKeyWrites, RandomGenerator random) {
    int dice = random.nextInt(100);
    boolean reads = dice < 55;
    int count = (reads || multiKeyWrites) && random.nextInt(8) == 0 ? random.nextInt(2, 5) : 1;
    long first =
        random.nextInt(5) == 0
            ? random.nextInt(RACED_KEYS)
            : System.nanoTime() / FOCUS_NANOS + random.nextInt(2);
    List<String> keys =
        IntStream.range(0, count)
            .mapToObj(i -> key(removes ? "race" : "kept", Math.floorMod(first + i, RACED_KEYS)))
            .toList();
    if (reads) {
      return Request.get(keys);
    }
    if (removes && dice < 67) {
      return delete(keys);
    }
    return put(keys, removes && dice < 77 && count == 1 ? timeToLive(random) : 0);
  }

  private Request once(RandomGenerator random) {
    return random.nextInt(3) == 0
        ? put(List.of(key("once", once.getAndIncrement())), 0)
        : Request.get(List.of(key("once", earlier(once, random))));
  }

  private Request gone(RandomGenerator random) {
    int dice = random.nextInt(20);
    if (dice < 5) {
      return put(List.of(key("gone", gone.getAndIncrement())), dice < 2 ? timeToLive(random) : 0);
    }
    List<String> keys = List.of(key("gone", earlier(gone, random)));
    if (dice < 10) {
      return delete(keys);
    }
    return dice == 10 ? put(keys, 0) : Request.get(keys);
  }

  /** Half of the time a recent key, and otherwise one of any age. */
  private static int earlier(AtomicInteger counter, RandomGenerator random) {
    int count = counter.get();
    return count - 1 - random.nextInt(random.nextBoolean() ? Math.min(count, 300) : count);
  }

  /** Some values outlive the run, to show an expiry that a wrong clock brings forward. */
  static long timeToLive(RandomGenerator random) {
    return switch (random.nextInt(4)) {
      case 0 -> random.nextLong(1, 100);
      case 1 -> random.nextLong(100, 3_000);
      case 2 -> random.nextLong(3_000, 60_000);
      default -> 12 * 3_600_000;
    };
  }

  private Request put(List<String> keys, long ttlMillis) {
    return new Request(Kind.PUT, keys, values.getAndAdd(keys.size()), ttlMillis);
  }

  private static Request delete(List<String> keys) {
    return new Request(Kind.DELETE, keys, 0, 0);
  }

  /** The keys so far that nothing ever removes. */
  List<String> lastingKeys() {
    return Stream.concat(family("kept", RACED_KEYS), family("once", once.get())).toList();
  }

  List<String> allKeys() {
    List<String> keys = new ArrayList<>(lastingKeys());
    family("race", RACED_KEYS).forEach(keys::add);
    family("gone", gone.get()).forEach(keys::add);
    family("flood", FLOODERS).forEach(keys::add);
    family("own", clients + PIPELINERS).forEach(keys::add);
    family("rush", RUSHED_KEYS).forEach(keys::add);
    family("swept", SWEPT_KEYS).forEach(keys::add);
    family("stampede", RACED_KEYS).forEach(keys::add);
    family("stray", strays.get()).forEach(keys::add);
    family("tiny", tiny.get()).forEach(keys::add);
    family("churned", CHURNED_KEYS).forEach(keys::add);
    IntStream.range(0, pairs.get()).boxed().flatMap(this::pairKeys).forEach(keys::add);
    family("large", LARGE_KEYS).forEach(keys::add);
    family("large-swept", LARGE_KEYS).forEach(keys::add);
    family("large-once", largeOnce.get()).forEach(keys::add);
    return keys;
  }

  private Stream<String> family(String name, int count) {
    return IntStream.range(0, count).mapToObj(i -> key(name, i));
  }

  private String key(String family, int number) {
    return prefix + family + "/" + number;
  }
}
