package io.steadytail.cli.data;

import io.steadytail.cli.CommandFailure;
import io.steadytail.client.Expiry;
import io.steadytail.client.Operations.ScanPage;
import io.steadytail.client.RefusedException;
import io.steadytail.client.SteadytailClient;
import io.steadytail.client.quorum.Change;
import io.steadytail.core.ValueType;
import io.steadytail.protocol.change.Command.Restore;
import io.steadytail.protocol.collection.WholeValues;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import java.math.BigInteger;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes many keys at once, and insists on each. Several threads may feed it. */
public final class Loader {
  /** They may all wait at one shard that paces them, and with 512 it would take itself for full. */
  private static final int MOST_KEYS = 448;

  private static final int MOST_GROUPS = 12;

  /** A value takes another key's place for each of these, so a group holds about 28 MiB at most. */
  private static final int PLACE_BYTES = 64 << 10;

  /** Deleted keys count towards a page, and a cluster that was flushed has all of them. */
  private static final int PAGE_KEYS = 1000;

  private final Patience patience;
  private final ClusterMap map;
  private final boolean isInUse;

  /** By {@link #groupOf}. */
  private final List<Semaphore> places;

  private volatile @Nullable RuntimeException failure;

  public Loader(SteadytailClient client) {
    this(client, true);
  }

  /** For keys that no application uses yet, so that one may be absent while it is replaced. */
  public static Loader ofUnusedKeys(SteadytailClient client) {
    return new Loader(client, false);
  }

  private Loader(SteadytailClient client, boolean isInUse) {
    this.isInUse = isInUse;
    patience = new Patience(client);
    map = Clients.mapOf(client);
    BigInteger groups =
        map.present().stream()
            .map(member -> BigInteger.valueOf(member.shards()))
            .reduce(BigInteger.valueOf(MOST_GROUPS), BigInteger::gcd);
    places = Stream.generate(() -> new Semaphore(MOST_KEYS)).limit(groups.longValue()).toList();
  }

  /** Keys of different groups never share a shard. */
  int groupOf(byte[] key) {
    return map.partitionOf(key) % places.size();
  }

  /** How many loops a client needs to move a cluster's data as fast as its shards can. */
  static int loopsFor(ClusterMap map) {
    int shards = map.present().stream().mapToInt(Member::shards).sum();
    // Each then talks to few shards, since a node's count of them is nearly always even.
    return Integer.highestOneBit(
        Math.clamp(shards / 3, 1, Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2)));
  }

  public void requireEmpty(String remedy) {
    var progress = new Progress();
    long cursor = 0;
    do {
      long from = cursor;
      ScanPage page = patience.insist(() -> 0, client -> client.scan(from, PAGE_KEYS));
      if (!page.keys().isEmpty()) {
        throw new CommandFailure("the cluster already holds keys; " + remedy);
      }
      cursor = page.nextCursor();
      progress.say("Checking that the cluster is empty.");
    } while (cursor != 0);
  }

  /** Waits for room, but not for the write. {@code expiry} is asked at each attempt. */
  public void put(byte[] key, ValueType type, byte[] value, Supplier<Expiry> expiry) {
    var _ = startPut(key, type, value, expiry);
  }

  /** The same, for a caller that must know when this one write is saved. */
  public CompletableFuture<Boolean> startPut(
      byte[] key, ValueType type, byte[] value, Supplier<Expiry> expiry) {
    return start(key, value.length, client -> write(client, key, type, value, expiry.get()));
  }

  public CompletableFuture<Boolean> startDelete(byte[] key) {
    return start(key, 0, client -> client.deleteAsync(key));
  }

  private CompletableFuture<Boolean> start(
      byte[] key, int valueBytes, Function<SteadytailClient, CompletableFuture<Boolean>> attempt) {
    int bytes = key.length + valueBytes;
    int taken = Math.min(1 + valueBytes / PLACE_BYTES, MOST_KEYS);
    Semaphore group = places.get(groupOf(key));
    take(group, taken);
    return patience
        .start(bytes, attempt)
        .exceptionallyAsync(_ -> repeat(attempt, bytes), Thread::startVirtualThread)
        .whenComplete((_, _) -> group.release(taken));
  }

  /** Returns once every key is saved. */
  public void finish() {
    places.forEach(group -> take(group, MOST_KEYS));
  }

  private void take(Semaphore group, int count) {
    group.acquireUninterruptibly(count);
    RuntimeException first = failure;
    if (first != null) {
      group.release(count); // Other threads may be waiting to hear of it.
      throw first;
    }
  }

  private CompletableFuture<Boolean> write(
      SteadytailClient client, byte[] key, ValueType type, byte[] value, Expiry expiry) {
    if (type == ValueType.STRING) {
      return client.putAsync(key, value, expiry).thenApply(_ -> true);
    } else if (WholeValues.needsParts(type, value)) {
      return client.putLargeAsync(key, type, value, expiry).thenApply(_ -> true);
    }
    // A conditional write can't replace a large string, or outrank a failed write. A delete can.
    return client
        .changeAsync(key, List.of(new Restore(type, value, Expiry.lifeOf(expiry))))
        .thenApply(answers -> answers.getFirst().isDone())
        .exceptionallyCompose(
            failure ->
                !isInUse && isHeldUp(failure)
                    ? CompletableFuture.completedFuture(false)
                    : CompletableFuture.failedFuture(failure))
        .thenCompose(
            isDone ->
                isDone
                    ? CompletableFuture.completedFuture(true)
                    : client
                        .deleteAsync(key)
                        .thenCompose(_ -> write(client, key, type, value, expiry)));
  }

  /** That lasts until a dead node is back, if the earlier write's process died too. */
  private static boolean isHeldUp(Throwable failure) {
    return failure.getCause() instanceof RefusedException refused
        && Change.HELD_UP.equals(refused.getMessage());
  }

  public static boolean await(CompletableFuture<Boolean> write) {
    try {
      return write.join();
    } catch (CompletionException wrapped) {
      throw wrapped.getCause() instanceof RuntimeException cause ? cause : wrapped;
    }
  }

  private boolean repeat(
      Function<SteadytailClient, CompletableFuture<Boolean>> attempt, int bytes) {
    try {
      return patience.insist(() -> bytes, client -> await(attempt.apply(client)));
    } catch (RuntimeException last) {
      failure = last;
      throw last;
    }
  }
}
