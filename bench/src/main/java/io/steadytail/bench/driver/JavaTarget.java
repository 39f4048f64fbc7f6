package io.steadytail.bench.driver;

import io.steadytail.client.ClientSettings;
import io.steadytail.client.CoordinatorStats;
import io.steadytail.client.SteadytailClient;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Steadytail's Java client, called from the generator's threads as an application would. */
final class JavaTarget extends QuorumTarget {
  private final SteadytailClient client;

  JavaTarget(ClientSettings settings, boolean hashes) {
    this(SteadytailClient.connect(settings), settings.timeout(), hashes);
  }

  private JavaTarget(SteadytailClient client, Duration timeout, boolean hashes) {
    super(client.operations(), timeout, hashes);
    this.client = client;
  }

  @Override
  @SuppressWarnings("NullAway") // It does not see @Nullable on an array type in another jar.
  public void getAll(List<byte[]> keys, Answer<List<byte @Nullable []>> answer) {
    if (hashes) {
      super.getAll(keys, answer);
      return;
    }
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
  CoordinatorStats stats() {
    return client.stats();
  }

  @Override
  public void close() {
    client.close();
  }
}
