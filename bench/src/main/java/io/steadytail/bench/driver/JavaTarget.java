package io.steadytail.bench.driver;

import io.steadytail.client.ClientSettings;
import io.steadytail.client.Count;
import io.steadytail.client.Expiry;
import io.steadytail.client.Operations;
import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Found;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.SteadytailClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Steadytail's Java client, called from the generator's threads as an application would. */
final class JavaTarget implements Target {
  private final SteadytailClient client;
  private final Operations operations;
  private final long timeoutNanos;

  JavaTarget(ClientSettings settings, Duration timeout) {
    client = SteadytailClient.connect(settings.withTimeout(timeout));
    operations = client.operations();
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
            answer.succeeded(found == null ? null : found.value());
          }

          @Override
          public void failed(Failure failure, String reason) {
            answer.failed(reason, false);
          }
        });
  }

  @Override
  @SuppressWarnings("NullAway") // It does not see @Nullable on an array type in another jar.
  public void getAll(List<byte[]> keys, Answer<List<byte @Nullable []>> answer) {
    var _ =
        client
            .getAllAsync(keys)
            .whenComplete(
                (values, error) -> {
                  if (error == null) {
                    answer.succeeded(values);
                  } else {
                    answer.failed(error.toString(), false);
                  }
                });
  }

  @Override
  public void put(byte[] key, byte[] value, long ttlMillis, Answer<@Nullable Object> answer) {
    Expiry expiry = ttlMillis == 0 ? Expiry.NEVER : new Expiry.After(ttlMillis);
    operations.put(key, value, expiry, deadline(), new Written(answer));
  }

  @Override
  public void delete(byte[] key, Answer<@Nullable Object> answer) {
    operations.delete(key, deadline(), new Written(answer));
  }

  @Override
  public Map<String, Long> counters() {
    var stats = client.stats();
    Map<String, Long> counters = new TreeMap<>();
    for (Count count : Count.values()) {
      counters.put(count.name(), stats.get(count));
    }
    return counters;
  }

  @Override
  public void close() {
    client.close();
  }

  private long deadline() {
    return System.nanoTime() + timeoutNanos;
  }

  private record Written(Answer<@Nullable Object> answer) implements Outcome<Boolean> {
    @Override
    public void succeeded(Boolean existed) {
      answer.succeeded(existed);
    }

    @Override
    public void failed(Failure failure, String reason) {
      answer.failed(reason, failure == Failure.UNCERTAIN);
    }
  }
}
