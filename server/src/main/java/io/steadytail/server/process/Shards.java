package io.steadytail.server.process;

import io.steadytail.server.config.NodeConfig;
import java.io.IOException;

/** How many shard loops a node runs, and the heap that goes with them. */
public final class Shards {
  private static final int HEAP_MIB_EACH = 240;
  private static final int SPARE_HEAP_MIB = 100;

  /** All the buffers of a shard's native links and Redis clients. A node that lacks heap ends. */
  private static final int FLOOD_MIB_EACH = 96 + 160;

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

  /** Without a hard limit, a flood's garbage would grow the heap rather than wait to be freed. */
  public static int heapLimitMib(NodeConfig config) throws IOException {
    return heapMib(config) + SPARE_HEAP_MIB + FLOOD_MIB_EACH * of(config);
  }
}
