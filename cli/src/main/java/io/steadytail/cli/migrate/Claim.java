package io.steadytail.cli.migrate;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.cli.CommandFailure;
import io.steadytail.cli.data.Clients;
import io.steadytail.cli.data.Patience;
import io.steadytail.client.Expiry;
import io.steadytail.client.Ownership;
import io.steadytail.client.SteadytailClient;
import io.steadytail.client.WrongValueException;
import io.steadytail.standby.ReservedKeys;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * The right to run a cluster's one migration, kept in a key of that cluster. While the key is
 * there, the same command may start again, and takes over. A cutover deletes it, so that a follower
 * which is restarted later can't overwrite what applications have written since.
 *
 * <p>It changes only by compare-and-set, and no holder's value ever returns. No clock takes part.
 */
final class Claim implements Ownership {
  static final String NAME = ReservedKeys.MIGRATION;

  private static final byte[] KEY = NAME.getBytes(UTF_8);

  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

  /**
   * @param command {@code import} or {@code export}
   * @param cluster its id, since an older release's mirror or restore copies the key too
   */
  record Job(String command, String pattern, String redis, String cluster) {}

  /** Until it has begun, it is only checking whether it may, and anybody may replace it. */
  private record Holder(Job job, String id, boolean hasBegun) {}

  private final SteadytailClient cluster;
  private final Patience patience;
  private final Holder own;
  private final byte[] held;

  Claim(SteadytailClient client, String command, Scope scope, RedisOptions redis) {
    cluster = client.withTimeout(READ_TIMEOUT);
    patience = new Patience(client);
    String id = String.valueOf(Clients.mapOf(client).clusterId());
    var job = new Job(command, scope.pattern(), redis.address() + "/" + redis.database(), id);
    own = new Holder(job, UUID.randomUUID().toString(), true);
    held = encode(own);
  }

  /** Whether it is this key, or another that a migration keeps beside it. */
  static boolean isOwn(byte[] key) {
    return key.length >= KEY.length
        && Arrays.equals(key, 0, KEY.length, KEY, 0, KEY.length)
        && (key.length == KEY.length || key[KEY.length] == ':');
  }

  /** Whether this very migration was begun, and not cut over. It fails beside another one. */
  boolean isUnderWay() {
    return isOfThisJob(read());
  }

  /**
   * {@code ifNew} fails unless a migration may begin. It runs while the key is held, or a whole
   * other migration could pass between its check and this one's first write.
   */
  void take(Runnable ifNew) {
    byte[] trying = encode(new Holder(own.job, own.id, false));
    byte[] seen = read();
    boolean resumes = isOfThisJob(seen);
    while (!replace(seen, resumes ? held : trying)) {
      seen = read();
      // What it meant to resume may have been cut over meanwhile.
      requireHeld(isOfThisJob(seen) || !resumes);
      resumes = isOfThisJob(seen);
    }
    if (!resumes) {
      try {
        ifNew.run();
      } catch (RuntimeException refusal) {
        var _ = patience.insist(() -> 0, client -> client.compareAndDelete(KEY, trying));
        throw refusal;
      }
      requireHeld(replace(trying, held));
    }
  }

  /** Fails if the claim has been lost. That may happen at any time after it returns. */
  void check() {
    requireHeld(Arrays.equals(read(), held));
  }

  /** Reads that wait together share one, which begins after them all. */
  @Override
  public CompletionStage<Boolean> isStillHeld() {
    return cluster.getAsync(KEY).thenApply(value -> Arrays.equals(value, held));
  }

  void release() {
    var attempts = new AtomicInteger();
    boolean deleted =
        patience.insist(
            () -> 0,
            client -> {
              attempts.incrementAndGet();
              return client.compareAndDelete(KEY, held);
            });
    // An attempt that seemed to fail may have done it.
    requireHeld(deleted || (attempts.get() > 1 && read() == null));
  }

  private static void requireHeld(boolean isHeld) {
    if (!isHeld) {
      throw new CommandFailure("another process has taken this migration over, or ended it");
    }
  }

  private boolean isOfThisJob(byte @Nullable [] value) {
    Job job =
        Optional.ofNullable(value)
            .map(Claim::decode)
            .filter(Holder::hasBegun)
            .map(Holder::job)
            .orElse(null);
    if (job != null && job.cluster.equals(own.job.cluster) && !job.equals(own.job)) {
      throw new CommandFailure(
          "an %s of '%s' with Redis at %s is under way; cut it over, or abandon it with DEL %s"
              .formatted(job.command, job.pattern, job.redis, NAME));
    }
    return own.job.equals(job);
  }

  /** An attempt that seemed to fail may have done it. */
  private boolean replace(byte @Nullable [] expected, byte[] value) {
    return patience.insist(
            () -> 0, client -> client.compareAndSet(KEY, expected, value, Expiry.NEVER))
        || Arrays.equals(read(), value);
  }

  private byte @Nullable [] read() {
    try {
      return patience.<byte @Nullable []>insist(() -> 0, client -> client.get(KEY));
    } catch (WrongValueException _) {
      throw foreign();
    }
  }

  private static byte[] encode(Holder holder) {
    return JsonMapper.shared().writeValueAsBytes(holder);
  }

  private static Holder decode(byte[] value) {
    try {
      return JsonMapper.shared().readValue(value, Holder.class);
    } catch (JacksonException _) {
      throw foreign();
    }
  }

  private static CommandFailure foreign() {
    return new CommandFailure("a migration needs the key " + NAME + ", which holds something else");
  }
}
