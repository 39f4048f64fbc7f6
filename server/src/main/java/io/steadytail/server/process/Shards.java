package io.steadytail.server.process;

import io.steadytail.server.config.NodeConfig;
import java.io.IOException;

/** How many shard loops a node runs, and the heap that goes with them. */
public final class Shards {
  private static final int HEAP_MIB_EACH = 240;

  private Shards() {}

  /** As its settings say, or else its folder, or else one for each core. */
  static int of(NodeConfig config) throws IOException {
    int cores = Math.clamp(Runtime.getRuntime().availableProcessors(), 1, 16);
    return config.shards().isPresent()
        ? config.shards().get()
        : DataFolder.shardsOf(config.data()).orElse(cores);
  }

  /** Garbage comes with the load, and so with the shards. */
  public static int heapMib(NodeConfig config) throws IOException {
    return HEAP_MIB_EACH * Math.clamp(of(config), 2, 8);
  }
}
