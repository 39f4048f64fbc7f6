package io.steadytail.bench.driver;

import io.steadytail.client.CoordinatorStats;
import io.steadytail.client.Count;
import io.steadytail.client.Expiry;
import io.steadytail.client.Operations;
import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Found;
import io.steadytail.client.Operations.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Steadytail's quorum operations, in their callback form. */
abstract class QuorumTarget implements Target {
  private final Operations operations;
  private final long timeoutNanos;
  final boolean hashes;

  QuorumTarget(Operations operations, Duration timeout, boolean hashes) {
    this.hashes = hashes;
    this.operations = operations;
    timeoutNanos = timeout.toNanos();
  }

  @Override
  public void get(byte[] key, Answer<byte @Nullable []> answer) {
    operations.read(
        key,
        true,
        deadline(),
        new Outcome<@Nullable Found>() {
          @Override
          public void succeeded(@Nullable Found found) {
            answer.succeeded(found == null ? null : hashes ? AsHashes.read(found) : found.value());
          }

          @Override
          public void failed(Failure failure, String reason) {
            answer.failed(reason, false);
          }
        });
  }

  @Override
  public void getAll(List<byte[]> keys, Answer<List<byte @Nullable []>> answer) {
    SplitLookup.start(this, keys, answer);
  }

  @Override
  public void put(byte[] key, byte[] value, long ttlMillis, Answer<@Nullable Object> answer) {
    if (hashes) {
      operations.change(key, AsHashes.write(value, ttlMillis), deadline(), new Written<>(answer));
      return;
    }
    Expiry expiry = ttlMillis == 0 ? Expiry.NEVER : new Expiry.After(ttlMillis);
    operations.put(key, value, expiry, deadline(), new Written<>(answer));
  }

  @Override
  public void delete(byte[] key, Answer<@Nullable Object> answer) {
    operations.delete(key, deadline(), new Written<>(answer));
  }

  @Override
  public Map<String, Long> counters() {
    CoordinatorStats stats = stats();
    Map<String, Long> counters = new TreeMap<>();
    for (Count count : Count.values()) {
      counters.put(count.name(), stats.get(count));
    }
    return counters;
  }

  abstract CoordinatorStats stats();

  private long deadline() {
    return System.nanoTime() + timeoutNanos;
  }

  private record Written<T>(Answer<@Nullable Object> answer) implements Outcome<T> {
    @Override
    public void succeeded(T result) {
      answer.succeeded(result);
    }

    @Override
    public void failed(Failure failure, String reason) {
      answer.failed(reason, failure == Failure.UNCERTAIN);
    }
  }
}
