package io.steadytail.server.process;

import com.sun.management.OperatingSystemMXBean;
import io.steadytail.cluster.wire.IndexLimit;
import io.steadytail.engine.MemoryBudget;
import io.steadytail.redis.script.WorkerMemory;
import io.steadytail.server.config.NodeConfig;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.Optional;

/**
 * How a node divides the memory that its machine or container has. The cache and the index are
 * taken as data arrives, so settings that are too large would have the kernel kill every node, days
 * later.
 */
public record MemoryPlan(long cacheBytes, long indexBytes) {
  private static final long MIB = 1 << 20;
  private static final long HEAP_BYTES_PER_SHARD = 240 * MIB;
  private static final long AMPLE_HEAP_BYTES = 3072 * MIB;
  private static final long GATEWAY_HEAP_BYTES = 512 * MIB;
  private static final long MOST_HEAP_BYTES = 4096 * MIB;

  /** The JVM's code and threads, and the usual buffers. */
  private static final long OWN_BYTES = 192 * MIB;

  /** The limits on one loop's buffers, for native links and for Redis clients together. */
  private static final long FLOOD_BYTES_PER_SHARD = 256 * MIB;

  private static final long LEAST_DATA_BYTES = 32 * MIB;

  /** The size that a heap starts with and keeps to, and the size that it never passes. */
  public record Heap(long usualBytes, long mostBytes) {
    /**
     * Garbage comes with the load, and so with the shards. A larger heap is collected less often,
     * so it grows with the cache, as far as memory is left over.
     */
    public static Heap ofNode(int shards, MemoryPlan asked, long totalBytes) {
      long least = HEAP_BYTES_PER_SHARD * Math.clamp(shards, 2, 8);
      long leftOver =
          room(totalBytes, 0)
              - shards * FLOOD_BYTES_PER_SHARD
              - asked.cacheBytes
              - asked.indexBytes
              - asked.indexBytes / 4;
      long ample = Math.min(3 * least, AMPLE_HEAP_BYTES);
      return within(Math.clamp(Math.min(asked.cacheBytes, leftOver / 2), least, ample), totalBytes);
    }

    public static Heap ofGateway(long totalBytes) {
      return within(GATEWAY_HEAP_BYTES, totalBytes);
    }

    private static Heap within(long wantedBytes, long totalBytes) {
      return new Heap(
          Math.min(wantedBytes, totalBytes / 3), Math.min(MOST_HEAP_BYTES, totalBytes / 2));
    }
  }

  /** The container's limit, or else the machine's memory. */
  public static long totalBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }

  /** For this process, with the heap that it was in fact given. */
  public static MemoryPlan of(NodeConfig config) throws IOException {
    long heapBytes = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getInit();
    int shards = Shards.of(config);
    return askedBy(config).usableBy(shards).fittedTo(totalBytes(), heapBytes, shards);
  }

  public static MemoryPlan askedBy(NodeConfig config) {
    return new MemoryPlan(config.cacheBytes(), config.indexBytes());
  }

  MemoryPlan usableBy(int shards) {
    return new MemoryPlan(
        Math.min(cacheBytes, shards * MemoryBudget.MOST_CACHE_BYTES_PER_STORE),
        Math.min(indexBytes, shards * MemoryBudget.MOST_INDEX_BYTES_PER_STORE));
  }

  /**
   * A small cache only costs time, and a small index refuses keys. So the cache gives way first,
   * down to a quarter of the room. It alone makes room for a flood, and for that goes down to an
   * eighth. An index may go a quarter past its setting.
   */
  MemoryPlan fittedTo(long totalBytes, long heapBytes, int shards) throws IOException {
    long room = room(totalBytes, heapBytes);
    if (room < LEAST_DATA_BYTES) {
      throw new IOException(
          "%d MiB of memory leave no room for data beside a heap of %d MiB: give the node more"
              .formatted(totalBytes / MIB, heapBytes / MIB));
    }
    long cache = Math.min(cacheBytes, Math.max(room - indexBytes - indexBytes / 4, room / 4));
    long index = indexBytes + indexBytes / 4 <= room - cache ? indexBytes : (room - cache) / 5 * 4;
    long besideAFlood = room - index - index / 4 - shards * FLOOD_BYTES_PER_SHARD;
    return new MemoryPlan(Math.min(cache, Math.max(besideAFlood, room / 8)), index);
  }

  /** For floods, also of scripts, and for what the kernel holds. */
  public static long slackBytes(long totalBytes) {
    return totalBytes / 16;
  }

  private static long room(long totalBytes, long heapBytes) {
    // The smallest containers can't spare it all. There, the kernel may end the process for Lua.
    long luaBytes = Math.min(WorkerMemory.MOST_BYTES, totalBytes / 8);
    return totalBytes - heapBytes - OWN_BYTES - luaBytes - slackBytes(totalBytes);
  }

  IndexLimit indexLimit(MemoryPlan asked, int shards) {
    if (indexBytes >= shards * MemoryBudget.MOST_INDEX_BYTES_PER_STORE) {
      return IndexLimit.SHARDS;
    }
    return indexBytes < asked.indexBytes ? IndexLimit.MEMORY : IndexLimit.SETTING;
  }

  /** What to tell the operator, if this is less than was asked for. */
  public Optional<String> shortfall(MemoryPlan asked, int shards) {
    if (equals(asked)) {
      return Optional.empty();
    }
    String limit =
        equals(asked.usableBy(shards))
            ? "%d shards, of which each can use %d MiB of cache and %d MiB of index"
                .formatted(
                    shards,
                    MemoryBudget.MOST_CACHE_BYTES_PER_STORE / MIB,
                    MemoryBudget.MOST_INDEX_BYTES_PER_STORE / MIB)
            : "%d MiB of memory".formatted(totalBytes() / MIB);
    return Optional.of(
        "'cache' and 'index' don't fit in %s, so the cache gets %d MiB and the index %d MiB"
            .formatted(limit, cacheBytes / MIB, indexBytes / MIB));
  }
}
