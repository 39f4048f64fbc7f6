package io.steadytail.server.process;

import io.steadytail.server.config.NodeConfig;
import java.io.IOException;

/** How many shard loops a node runs. */
public final class Shards {
  private Shards() {}

  /** As its settings say, or else its folder, or else one for each core. */
  public static int of(NodeConfig config) throws IOException {
    int cores = Math.clamp(Runtime.getRuntime().availableProcessors(), 1, 16);
    return config.shards().isPresent()
        ? config.shards().get()
        : DataFolder.shardsOf(config.data()).orElse(cores);
  }
}
