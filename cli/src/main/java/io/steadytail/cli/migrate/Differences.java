package io.steadytail.cli.migrate;

import io.steadytail.cli.data.Progress;
import io.steadytail.core.Limits;
import io.steadytail.core.ValueType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import redis.clients.jedis.Jedis;

/**
 * Compares a Redis with the cluster, and writes to neither. A follower may be running, so a key
 * that differs is read again for some seconds, and passes once the two sides have shown the same
 * value.
 */
final class Differences {
  private static final int MOST_SUSPECTS = 100_000;
  private static final int REREADS = 10;
  private static final Duration PAUSE = Duration.ofMillis(500);

  /** All that each side has shown for a key. */
  private record Suspect(List<Fingerprint> inRedis, List<Fingerprint> inCluster) {
    boolean hasAgreed() {
      return inRedis.stream().anyMatch(one -> inCluster.stream().anyMatch(one::matches));
    }

    boolean isSteady() {
      return inRedis.stream().allMatch(inRedis.getFirst()::matches)
          && inCluster.stream().allMatch(inCluster.getFirst()::matches);
    }

    String difference() {
      if (inRedis.getLast().isAbsent()) {
        return "only in the cluster";
      } else if (inCluster.getLast().isAbsent()) {
        return "only in Redis";
      }
      return inRedis.getLast().digest().equals(inCluster.getLast().digest())
          ? "another expiry"
          : "another value";
    }
  }

  private final RedisDatabase redis;
  private final ClusterKeys cluster;
  private final Scope scope;
  private final Allowances allowed;
  private final LeftOut leftOut = new LeftOut();
  private final Progress progress = new Progress();
  private final LongAdder compared = new LongAdder();
  private final LongAdder different = new LongAdder();
  private final LongAdder changing = new LongAdder();

  Differences(RedisDatabase redis, ClusterKeys cluster, Scope scope, Allowances allowed) {
    this.redis = redis;
    this.cluster = cluster;
    this.scope = scope;
    this.allowed = allowed;
  }

  /** Prints each difference, and returns why the sides can't be called equal. */
  List<String> find() {
    List<String> problems = new ArrayList<>();
    try {
      redis.forEachPrimary(this::compareKeysOf);
      compareKeysThatRedisLacks();
      redis.check();
      System.out.printf(
          "Compared %,d keys. %,d differ, %,d changed too fast to be compared, and %,d don't fit.%n",
          compared.sum(), different.sum(), changing.sum(), leftOut.count());
    } catch (RedisFailure failure) {
      problems.add(failure.reason());
    }
    if (different.sum() > 0) {
      problems.add("%,d keys differ".formatted(different.sum()));
    }
    if (changing.sum() > 0 && !allowed.writes) {
      problems.add(
          "%,d keys changed too fast to be compared. To accept this, give --allow-writes"
              .formatted(changing.sum()));
    }
    problems.addAll(allowed.omissions ? List.of() : LeftOut.problems(List.of(leftOut)));
    return problems;
  }

  private void compareKeysOf(RedisLink link) {
    Map<KeyName, Suspect> suspects = new HashMap<>();
    for (var scan = new RedisScan(link, scope); !scan.isDone(); ) {
      List<byte[]> keys = scan.next();
      compare(link, keys, suspects);
      count(keys.size());
      if (scan.isDone() || suspects.size() >= MOST_SUSPECTS) {
        judge(suspects);
      }
    }
  }

  private void compareKeysThatRedisLacks() {
    Map<KeyName, Suspect> suspects = new HashMap<>();
    for (var scan = cluster.scan(); !scan.isDone(); ) {
      redis
          .byLink(scan.next().stream().filter(scope).toList(), key -> key)
          .forEach(
              (link, keys) -> {
                List<byte[]> absent = link.call(server -> RedisSource.absentAmong(server, keys));
                compare(link, absent, suspects);
                count(absent.size());
              });
      if (scan.isDone() || suspects.size() >= MOST_SUSPECTS) {
        judge(suspects);
      }
    }
  }

  private void count(int keys) {
    compared.add(keys);
    synchronized (progress) {
      progress.say("%,d keys compared".formatted(compared.sum()));
    }
  }

  private void judge(Map<KeyName, Suspect> suspects) {
    for (int i = 0; i < REREADS && !suspects.isEmpty(); i++) {
      LockSupport.parkNanos(PAUSE.toNanos());
      redis
          .byLink(suspects.keySet().stream().map(KeyName::bytes).toList(), key -> key)
          .forEach((link, keys) -> compare(link, keys, suspects));
    }
    suspects.forEach(
        (key, suspect) -> {
          (suspect.isSteady() ? different : changing).increment();
          String how = suspect.isSteady() ? suspect.difference() : "changing";
          System.out.println(how + ": " + LeftOut.printable(key.bytes()));
        });
    suspects.clear();
  }

  private void compare(RedisLink link, List<byte[]> keys, Map<KeyName, Suspect> suspects) {
    Reading inRedis = link.call(server -> new Reading(server, keys));
    suspects.keySet().removeAll(inRedis.omitted);
    List<byte[]> fitting =
        keys.stream()
            .filter(key -> key.length <= Limits.MAX_KEY_BYTES)
            .filter(key -> !inRedis.omitted.contains(new KeyName(key)))
            .toList();
    Iterator<Fingerprint> inCluster = cluster.fingerprints(fitting).iterator();
    for (byte[] key : fitting) {
      var name = new KeyName(key);
      Suspect suspect =
          suspects.computeIfAbsent(name, _ -> new Suspect(new ArrayList<>(), new ArrayList<>()));
      suspect.inRedis.add(inRedis.found.getOrDefault(name, Fingerprint.ABSENT));
      suspect.inCluster.add(inCluster.next());
      if (suspect.hasAgreed()) {
        suspects.remove(name);
      }
    }
  }

  private final class Reading implements RedisSource.Sink {
    final Map<KeyName, Fingerprint> found = new HashMap<>();
    final Set<KeyName> omitted = new HashSet<>();

    Reading(Jedis server, List<byte[]> keys) {
      new RedisSource(server, this, allowed.evictions).read(keys);
    }

    @Override
    public void value(byte[] key, ValueType type, byte[] value, RedisSource.Life life) {
      found.put(new KeyName(key), Fingerprint.of(type, value, life));
    }

    @Override
    public void leftOut(byte[] key, Omission why) {
      omitted.add(new KeyName(key));
      var _ = leftOut.add(key, why);
      LeftOut.announce(key, why);
    }
  }
}
