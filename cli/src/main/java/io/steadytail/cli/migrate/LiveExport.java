package io.steadytail.cli.migrate;

import io.steadytail.client.ChangeFeed;
import io.steadytail.client.ClientSettings;
import io.steadytail.client.feed.FeedCursor;
import io.steadytail.client.feed.FeedEvent;
import io.steadytail.client.feed.FeedOptions;
import io.steadytail.core.Limits;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;

/**
 * Makes a Redis equal to the cluster, and keeps it so from the change feed. It lasts while Redis's
 * primaries do, since one that restarts, is replaced or is flushed may have lost writes.
 */
final class LiveExport {
  private static final Duration WAIT = Duration.ofMillis(50);
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);
  private static final Duration LONGEST_DRAIN = Duration.ofSeconds(7);

  /** What stays the same when an export starts again. */
  record Setting(
      ClientSettings feed,
      ClusterKeys cluster,
      Scope scope,
      Claim claim,
      RedisFence fence,
      SparedKeys spared,
      boolean mayEvict) {}

  private final Setting setting;
  private final Primaries primaries;
  private final RedisDatabase redis;
  private final List<RedisHistory> histories;

  /** Scans for keys that the cluster lacks, which are due whenever the feed lists a partition. */
  private final Deque<RedisScan> sweeps = new ArrayDeque<>();

  private @Nullable FeedCursor cursor;
  private long written;

  /** Of the changes that the feed has given, those that were no expiry. */
  private long writesSeen;

  LiveExport(Setting setting, Primaries primaries, RedisDatabase redis) {
    this.setting = setting;
    this.primaries = primaries;
    this.redis = redis;
    histories = histories();
  }

  /** Returns after a cutover. */
  void run(Cutover cutover) {
    do {
      try (var feed = ChangeFeed.open(setting.feed, FeedOptions.all().from(cursor))) {
        long lookedNanos = System.nanoTime();
        while (!cutover.isRequested()) {
          step(feed);
          if (System.nanoTime() - lookedNanos > LOOK_EVERY.toNanos()) {
            lookedNanos = System.nanoTime();
            setting.claim.check();
            checkRedis();
            System.err.println(status(feed));
          }
        }
      }
    } while (!cutover.serve(this::tryToEnd));
  }

  private void checkRedis() {
    if (!primaries.find().equals(redis.servers.addresses())) {
      throw new RedisFailure("Redis has other primaries now");
    }
    redis.check();
    if (!histories().equals(histories)) {
      throw new RedisFailure("Redis has been flushed, or has copied another server");
    }
  }

  private List<RedisHistory> histories() {
    return redis.links().stream().map(link -> link.call(RedisHistory::of)).toList();
  }

  private void step(ChangeFeed feed) {
    ChangeFeed.Batch batch = feed.poll(sweeps.isEmpty() || isListing() ? WAIT : Duration.ZERO);
    apply(batch.events());
    cursor = batch.cursor();
    if (!sweeps.isEmpty() && !isListing()) {
      sweep(sweeps.getFirst());
      sweeps.removeIf(RedisScan::isDone);
    }
  }

  private boolean isListing() {
    return cursor == null || cursor.asOf().isEmpty();
  }

  private void apply(List<FeedEvent> events) {
    Map<KeyName, FeedEvent.Put> puts = new HashMap<>();
    Set<KeyName> deletes = new HashSet<>();
    for (FeedEvent event : events) {
      switch (event) {
        case FeedEvent.Put put when setting.scope.test(put.key()) -> {
          deletes.remove(new KeyName(put.key()));
          puts.put(new KeyName(put.key()), put);
          writesSeen++;
        }
        case FeedEvent.Delete delete when setting.scope.test(delete.key()) -> {
          puts.remove(new KeyName(delete.key()));
          deletes.add(new KeyName(delete.key()));
          writesSeen += delete.expired() ? 0 : 1;
        }
        case FeedEvent.Relist _ -> {
          sweeps.clear();
          redis.links().forEach(link -> sweeps.add(new RedisScan(link, setting.scope)));
        }
        case FeedEvent.Put _, FeedEvent.Delete _, FeedEvent.Listed _ -> {}
      }
    }
    setting.spared.forget(puts.keySet());
    redis
        .byLink(puts.values(), FeedEvent.Put::key)
        .forEach((link, some) -> write(link, some, RedisWriter::put));
    redis.byLink(deletes.stream().map(KeyName::bytes).toList(), key -> key).forEach(this::delete);
  }

  private void sweep(RedisScan scan) {
    List<byte[]> keys =
        scan.next().stream()
            .filter(key -> key.length <= Limits.MAX_KEY_BYTES && setting.scope.test(key))
            .toList();
    List<Fingerprint> held = setting.cluster.fingerprints(keys);
    List<byte[]> gone =
        IntStream.range(0, keys.size())
            .filter(i -> held.get(i).isAbsent())
            .mapToObj(keys::get)
            .toList();
    delete(scan.link, gone);
  }

  private void delete(RedisLink link, List<byte[]> keys) {
    List<byte[]> unspared = keys.stream().filter(key -> !setting.spared.has(key)).toList();
    write(link, unspared, RedisWriter::deleteThoseThatFit);
  }

  private <T> void write(RedisLink link, List<T> items, BiConsumer<Jedis, List<T>> how) {
    link.run(
        server -> {
          setting.claim.check();
          how.accept(server, items);
        });
    written += items.size();
  }

  private String status(ChangeFeed feed) {
    Optional<Instant> asOf = Optional.ofNullable(cursor).flatMap(FeedCursor::asOf);
    if (feed.stalledPartitions() > 0) {
      return "waiting: %d partitions can't be read; see 'steadytail status'"
          .formatted(feed.stalledPartitions());
    } else if (asOf.isEmpty() || !sweeps.isEmpty()) {
      return "copying: %,d writes".formatted(written);
    }
    return "following: %,d writes, lag %.2f s"
        .formatted(written, Duration.between(asOf.get(), Instant.now()).toMillis() / 1e3);
  }

  private List<String> tryToEnd(Cutover.Request request) {
    List<String> problems = new ArrayList<>();
    if (isListing() || !sweeps.isEmpty()) {
      problems.add("the copy is not complete yet");
    } else if (!catchUp()) {
      problems.add("the copy is still behind");
    } else {
      long seen = writesSeen;
      LockSupport.parkNanos(Cutover.QUIET.toNanos());
      if (!catchUp()) {
        problems.add("the copy is still behind");
      }
      if (writesSeen > seen) {
        problems.add("the cluster is still being written");
      }
    }
    List<HostAndPort> stopped = request.stoppedServers();
    problems.addAll(primaries.doubts(stopped));
    checkRedis();
    problems.addAll(
        setting.mayEvict || request.evictions() ? List.of() : redis.servers.evictions());
    return problems.isEmpty() ? setting.fence.close(primaries.servers(), stopped) : problems;
  }

  /** Returns whether Redis has every write from before the call. No clocks are compared. */
  private boolean catchUp() {
    long startNanos = System.nanoTime();
    try (var feed = ChangeFeed.open(setting.feed, FeedOptions.all().from(cursor).untilCaughtUp())) {
      while (!feed.hasEnded() && System.nanoTime() - startNanos < LONGEST_DRAIN.toNanos()) {
        step(feed);
      }
      return feed.hasEnded() && !isListing() && sweeps.isEmpty();
    }
  }
}
