package io.steadytail.server.process;

import io.steadytail.server.config.NodeConfig;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;

/** How many shard loops a node runs. */
public final class Shards {
  /** A million short keys have about 28 MB of runs, and take 0.8 s. */
  private static final long RUN_BYTES_A_MILLISECOND = 35_000;

  private Shards() {}

  /** As its settings say, or else its folder, or else one for each core. */
  public static int of(NodeConfig config) throws IOException {
    int cores = Math.clamp(Runtime.getRuntime().availableProcessors(), 1, 16);
    return config.shards().isPresent()
        ? config.shards().get()
        : DataFolder.shardsOf(config.data()).orElse(cores);
  }

  /** Roughly how long its fullest shard takes to load its keys. Empty if it has never served. */
  public static Optional<Duration> timeToLoad(NodeConfig config) throws IOException {
    Optional<Integer> shards = DataFolder.shardsOf(config.data());
    long mostBytes = 0;
    for (int shard = 0; shard < shards.orElse(0); shard++) {
      File[] runs =
          config
              .data()
              .resolve("shard-" + shard)
              .toFile()
              .listFiles((_, n) -> n.startsWith("run-"));
      if (runs != null) {
        mostBytes = Math.max(mostBytes, Arrays.stream(runs).mapToLong(File::length).sum());
      }
    }
    long millis = mostBytes / RUN_BYTES_A_MILLISECOND;
    return shards.map(_ -> Duration.ofMillis(millis));
  }
}
