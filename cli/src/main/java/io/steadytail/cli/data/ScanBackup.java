package io.steadytail.cli.data;

import io.steadytail.cli.data.BackupFile.Entry;
import io.steadytail.client.Operations.Found;
import io.steadytail.client.Operations.ScanPage;
import io.steadytail.client.SteadytailClient;
import io.steadytail.client.quorum.ScanCursor;
import io.steadytail.core.Limits;
import io.steadytail.protocol.map.ClusterMap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Backs up a cluster that has no change feed yet: it scans the keys, and reads each at quorum. */
final class ScanBackup {
  private static final int PAGE_KEYS = 1000;

  /** Reads under way, or done and not yet written. With the largest values they take 512 MiB. */
  private static final int AT_ONCE = 128;

  /** A running mean, which begins with the worst. */
  private final AtomicLong valueBytes = new AtomicLong(Limits.MAX_VALUE_BYTES);

  void run(SteadytailClient client, Path file, Progress progress) throws IOException {
    ClusterMap map = Clients.mapOf(client);
    var patience = new Patience(client);
    try (var writer = new BackupFile.Writer(file, map.clusterId(), map.clusterVersion())) {
      long cursor = 0;
      do {
        long from = cursor;
        ScanPage page = patience.insist(() -> 0, timed -> timed.scan(from, PAGE_KEYS));
        double done = ScanCursor.progress(from, map.placements().size());
        page.keys().stream()
            .gather(Gatherers.mapConcurrent(AT_ONCE, key -> read(patience, key)))
            .flatMap(Optional::stream)
            .forEach(
                entry -> {
                  writer.add(entry);
                  progress.add(entry.key(), entry.value());
                  progress.show(done);
                });
        progress.show(done);
        cursor = page.nextCursor();
      } while (cursor != 0);
      writer.finish();
    }
  }

  /** Empty if the key has gone since it was listed. */
  private Optional<Entry> read(Patience patience, byte[] key) {
    Found found = patience.<@Nullable Found>insist(valueBytes::get, client -> client.lookUp(key));
    if (found == null) {
      return Optional.empty();
    }
    byte[] value = Objects.requireNonNull(found.value());
    valueBytes.updateAndGet(mean -> mean + (value.length - mean) / 8);
    return Optional.of(new Entry(key, value, found.expiresAtMillis(), found.type()));
  }
}
