package io.steadytail.bench.rocks;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.steadytail.core.Invariant;
import io.steadytail.core.Item;
import io.steadytail.core.Loop;
import io.steadytail.core.Version;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Entry;
import io.steadytail.engine.Store;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.HdrHistogram.Recorder;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;
import org.jspecify.annotations.Nullable;

/** Open-loop calls to one store, made on its loop as a replica would. Every answer is checked. */
final class ShardLoad {
  /** A failed or refused call is recorded as taking this long. */
  static final long FAILED_MICROS = 60_000_000;

  static final int PARTITIONS = 512;
  static final int KEY_BYTES = 16;
  private static final long TICK_NANOS = 200_000;
  private static final long DEADLINE_NANOS = 1_000_000_000;
  private static final int MAX_CALLS_PER_TICK = 256;
  private static final long SCRAMBLE = 2_654_435_761L;
  private static final byte[] KEY_TEMPLATE = "rider:0000000000".getBytes(US_ASCII);

  private final SplittableRandom random = new SplittableRandom();
  private final Loop loop;
  private final Store store;
  private final Traffic traffic;
  private final Recorder reads;
  private final Recorder writes;
  private final DiscreteSampler ranks;
  private final long[] acknowledged;
  private final byte[] noise;
  private long counter = System.currentTimeMillis() * 1000;
  private long dueNanos;
  private volatile boolean stopped;

  ShardLoad(Loop loop, Store store, Traffic traffic, Recorder reads, Recorder writes) {
    this.loop = loop;
    this.store = store;
    this.traffic = traffic;
    this.reads = reads;
    this.writes = writes;
    acknowledged = new long[traffic.keys / traffic.shards];
    ranks = RejectionInversionZipfSampler.of(random::nextLong, acknowledged.length, 0.99);
    noise = new byte[2 * traffic.valueBytes];
    random.nextBytes(noise);
  }

  void preload(int from, Runnable done) {
    int next = from;
    while (next < Math.min(from + 4096, acknowledged.length) && put(next)) {
      next++;
    }
    int reached = next;
    store.whenDurable(
        reached == acknowledged.length ? done : () -> loop.execute(() -> preload(reached, done)));
  }

  void start() {
    dueNanos = loop.nowNanos();
    tick();
  }

  void stop() {
    stopped = true;
  }

  private void tick() {
    double total = traffic.reads + traffic.lookups + traffic.writes;
    long now = loop.nowNanos();
    for (int n = 0; dueNanos <= now && n < MAX_CALLS_PER_TICK; n++) {
      double dice = random.nextDouble(total);
      if (dice < traffic.writes) {
        write(draw(traffic.uniformWrites), dueNanos);
      } else {
        read(draw(traffic.uniformReads), dice < traffic.writes + traffic.reads, dueNanos);
      }
      dueNanos += (long) (random.nextExponential() * 1e9 * traffic.shards / total);
    }
    if (!stopped) {
      loop.schedule(dueNanos <= now ? 1 : TICK_NANOS, this::tick);
    }
  }

  private void write(int number, long due) {
    if (!put(number)) {
      writes.recordValue(FAILED_MICROS);
      return;
    }
    long written = counter;
    store.whenDurable(
        () -> {
          acknowledged[number] = written;
          writes.recordValue(microsSince(due));
        });
  }

  private boolean put(int number) {
    int from = random.nextInt(traffic.valueBytes);
    byte[] value = Arrays.copyOfRange(noise, from, from + traffic.valueBytes);
    ByteBuffer.wrap(value).putLong(number).putLong(++counter);
    var item = new Item(key(number), new Version(counter, 1, 0), Item.NEVER, value);
    return store.put(number % PARTITIONS, item, Work.FOREGROUND) == Store.Put.ACCEPTED;
  }

  private void read(int number, boolean withValue, long due) {
    byte[] key = key(number);
    long least = acknowledged[number];
    Entry entry = store.get(number % PARTITIONS, key);
    Invariant.check(entry != null && entry.version().counter() >= least, "no stale version");
    if (!withValue) {
      return;
    }
    byte[] cached = store.cachedValue(number % PARTITIONS, key);
    if (cached != null) {
      check(cached, number, least, due);
    } else {
      store.readValue(
          number % PARTITIONS,
          key,
          Work.FOREGROUND,
          due + DEADLINE_NANOS,
          value -> check(value, number, least, due));
    }
  }

  private void check(byte @Nullable [] value, int number, long least, long due) {
    if (value != null) {
      var in = ByteBuffer.wrap(value);
      Invariant.check(in.getLong() == number && in.getLong() >= least, "no wrong value");
    }
    reads.recordValue(value == null ? FAILED_MICROS : microsSince(due));
  }

  private long microsSince(long due) {
    return (loop.nowNanos() - due) / 1000;
  }

  private int draw(boolean uniform) {
    return uniform
        ? random.nextInt(acknowledged.length)
        : (int) (ranks.sample() * SCRAMBLE % acknowledged.length);
  }

  private static byte[] key(int number) {
    byte[] key = KEY_TEMPLATE.clone();
    for (int at = key.length - 1, rest = number; rest > 0; at--, rest /= 10) {
      key[at] += (byte) (rest % 10);
    }
    return key;
  }
}
