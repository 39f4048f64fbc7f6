package io.steadytail.cli.migrate;

import io.steadytail.cli.data.Loader;
import io.steadytail.core.Limits;
import io.steadytail.core.ValueType;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.JedisClientConfig;
import redis.clients.jedis.exceptions.JedisException;

/**
 * Makes the cluster's copy of one primary's slots equal to them, and keeps it so. Redis only names
 * the keys that change, and each is then read again, so no command has to be understood.
 *
 * <p>It ends whenever a change may have gone unnamed. Its successor starts from nothing: it deletes
 * the keys that the primary lacks, and copies all others.
 */
final class Follower implements RedisSource.Sink {
  private static final Duration IDLE_PAUSE = Duration.ofMillis(5);
  private static final Duration CHECK_EVERY = Duration.ofSeconds(1);

  /** What all the followers of a migration share. */
  record Setting(
      JedisClientConfig config,
      Scope scope,
      boolean mayEvict,
      Loader loader,
      ClusterKeys cluster) {}

  /**
   * What the cluster has saved.
   *
   * @param asOfNanos every change since the start and before this time
   * @param copied whether all the keys that were there at the start, too
   * @param share about how much of those, from 0 to 1
   */
  record Position(long asOfNanos, boolean copied, double share) {}

  final Primary primary;
  final LeftOut leftOut = new LeftOut();

  private final Setting setting;
  private final LongAdder written;
  private final long backlogBytes;
  private final RedisLink link;
  private final OrderedWrites writes;
  private final Thread thread = Thread.ofPlatform().daemon().unstarted(this::run);
  private final AtomicReference<@Nullable RuntimeException> end = new AtomicReference<>();

  /** Of the keys that are being read, those that Redis has not shown to exist. */
  private final Set<KeyName> unseen = new HashSet<>();

  private volatile Position position = new Position(System.nanoTime(), false, 0);

  Follower(Primary primary, Setting setting, long backlogBytes, LongAdder written) {
    this.primary = primary;
    this.setting = setting;
    this.backlogBytes = backlogBytes;
    this.written = written;
    link = new RedisLink(primary.address(), setting.config, RedisLink.PATIENCE, primary::check);
    writes = new OrderedWrites(setting.loader);
  }

  void start() {
    thread.start();
  }

  Position position() {
    return position;
  }

  /** Null while it follows. */
  @Nullable RuntimeException endedBy() {
    return end.get();
  }

  /** Until then, another follower of its slots could be overtaken by one of its writes. */
  boolean hasFinished() {
    return !thread.isAlive();
  }

  void stop(RuntimeException why) {
    end.compareAndSet(null, why);
    link.close();
  }

  private void run() {
    try (var listening = new Jedis(primary.address(), setting.config);
        var tracking = new Tracking(primary.address(), listening, this::isOwn, backlogBytes)) {
      Thread.ofPlatform().daemon().start(() -> untilFailure(tracking::listen));
      untilFailure(() -> follow(tracking));
    } catch (RuntimeException failure) {
      fail(failure);
    }
    try {
      writes.finish();
    } catch (RuntimeException failure) {
      end.set(failure);
    }
  }

  private void untilFailure(Runnable work) {
    try {
      work.run();
    } catch (RuntimeException failure) {
      fail(failure);
    }
  }

  private void fail(RuntimeException failure) {
    stop(
        failure instanceof JedisException cause
            ? new RedisFailure(primary.address(), cause)
            : failure);
  }

  private void follow(Tracking tracking) {
    var pass = new FirstPass();
    long checkedNanos = System.nanoTime();
    Position saving = position;
    while (end.get() == null) {
      long startNanos = System.nanoTime();
      if (startNanos - checkedNanos > CHECK_EVERY.toNanos()) {
        link.check();
        checkedNanos = startNanos;
      }
      Tracking.Changes changes = tracking.take();
      copy(changes.keys().stream().map(KeyName::bytes).toList());
      if (!pass.isDone()) {
        // It gets as much time as the changes took, or a busy source would starve it.
        pass.advanceFor(System.nanoTime() - startNanos);
      } else if (changes.keys().isEmpty()) {
        LockSupport.parkNanos(IDLE_PAUSE.toNanos());
      }
      writes.endRound();
      position = saving;
      saving = new Position(changes.asOfNanos(), pass.isDone(), pass.share());
    }
  }

  /** Deletes the keys that the primary lacks, and then copies all that it has. */
  private final class FirstPass {
    private final ClusterKeys.Scan sweep = setting.cluster.scanToDelete(primary.slots());
    private final RedisScan scan = new RedisScan(link, setting.scope);
    private final long expected = link.call(Jedis::dbSize);
    private long listed;

    boolean isDone() {
      return scan.isDone();
    }

    double share() {
      return isDone() ? 1 : Math.min(0.99, listed / (expected + 1.0));
    }

    void advanceFor(long nanos) {
      long startNanos = System.nanoTime();
      do {
        step();
      } while (!isDone() && System.nanoTime() - startNanos < nanos);
    }

    private void step() {
      if (sweep.isDone()) {
        List<byte[]> keys = scan.next().stream().filter(primary::owns).toList();
        copy(keys);
        listed += keys.size();
      } else {
        List<byte[]> held = sweep.next().stream().filter(Follower.this::isOwn).toList();
        link.call(redis -> RedisSource.absentAmong(redis, held)).forEach(Follower.this::delete);
      }
    }
  }

  private void copy(List<byte[]> keys) {
    if (keys.isEmpty()) {
      return;
    }
    link.run(
        redis -> {
          keys.forEach(key -> unseen.add(new KeyName(key)));
          new RedisSource(redis, this, setting.mayEvict).read(keys);
        });
    for (KeyName absent : unseen) {
      leftOut.remove(absent.bytes());
      delete(absent.bytes());
    }
    unseen.clear();
  }

  @Override
  public void value(byte[] key, ValueType type, byte[] value, RedisSource.Life life) {
    unseen.remove(new KeyName(key));
    leftOut.remove(key);
    writes.put(key, type, value, life);
    written.increment();
  }

  /** The cluster may hold it from a time when it did fit, and that value is stale. */
  @Override
  public void leftOut(byte[] key, Omission why) {
    unseen.remove(new KeyName(key));
    if (leftOut.add(key, why) && position.copied && why != Omission.UNSTEADY) {
      LeftOut.announce(key, why);
    }
    delete(key);
  }

  private void delete(byte[] key) {
    if (key.length <= Limits.MAX_KEY_BYTES && !Claim.isOwn(key)) {
      writes.delete(key);
      written.increment();
    }
  }

  private boolean isOwn(byte[] key) {
    return setting.scope.test(key) && primary.owns(key);
  }
}
