package io.steadytail.cli.data;

import io.steadytail.cli.CommandFailure;
import io.steadytail.client.Expiry;
import io.steadytail.client.Operations.ScanPage;
import io.steadytail.client.SteadytailClient;
import io.steadytail.core.ValueType;
import io.steadytail.protocol.change.Command.Restore;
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

/** Writes many keys at once, and insists on each. One thread feeds it. */
final class Loader {
  /** They may all wait at one shard that paces them, and with 512 it would take itself for full. */
  private static final int MOST_KEYS = 448;

  private static final int MOST_GROUPS = 12;

  /** A value takes another key's place for each of these, so a group holds about 28 MiB at most. */
  private static final int PLACE_BYTES = 64 << 10;

  /** Deleted keys count towards a page, and a cluster that was flushed has all of them. */
  private static final int PAGE_KEYS = 1000;

  private final Patience patience;
  private final ClusterMap map;

  /** By {@link #groupOf}. */
  private final List<Semaphore> places;

  private volatile @Nullable RuntimeException failure;

  Loader(SteadytailClient client) {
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

  void requireEmpty(String remedy) {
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
  void put(byte[] key, ValueType type, byte[] value, Supplier<Expiry> expiry) {
    Function<SteadytailClient, CompletableFuture<Boolean>> attempt =
        client -> write(client, key, type, value, expiry.get());
    int bytes = key.length + value.length;
    int taken = 1 + value.length / PLACE_BYTES;
    Semaphore group = places.get(groupOf(key));
    take(group, taken);
    var _ =
        patience
            .start(bytes, attempt)
            .whenComplete(
                (_, refusal) -> {
                  if (refusal == null) {
                    group.release(taken);
                  } else {
                    Thread.startVirtualThread(
                        () -> repeat(attempt, bytes, () -> group.release(taken)));
                  }
                });
  }

  /** Returns once every key is saved. */
  void finish() {
    places.forEach(group -> take(group, MOST_KEYS));
  }

  private void take(Semaphore group, int count) {
    group.acquireUninterruptibly(count);
    RuntimeException first = failure;
    if (first != null) {
      throw first;
    }
  }

  private static CompletableFuture<Boolean> write(
      SteadytailClient client, byte[] key, ValueType type, byte[] value, Expiry expiry) {
    if (type == ValueType.STRING) {
      return client.putAsync(key, value, expiry).thenApply(_ -> true);
    }
    // A conditional write can't replace a large string.
    return client
        .changeAsync(key, List.of(new Restore(type, value, Expiry.lifeOf(expiry))))
        .thenCompose(
            answers ->
                answers.getFirst().isDone()
                    ? CompletableFuture.completedFuture(true)
                    : client
                        .deleteAsync(key)
                        .thenCompose(_ -> write(client, key, type, value, expiry)));
  }

  private static boolean await(CompletableFuture<Boolean> write) {
    try {
      return write.join();
    } catch (CompletionException wrapped) {
      throw wrapped.getCause() instanceof RuntimeException cause ? cause : wrapped;
    }
  }

  private void repeat(
      Function<SteadytailClient, CompletableFuture<Boolean>> attempt, int bytes, Runnable ended) {
    try {
      patience.insist(() -> bytes, client -> await(attempt.apply(client)));
    } catch (RuntimeException last) {
      failure = last;
    } finally {
      ended.run();
    }
  }
}
