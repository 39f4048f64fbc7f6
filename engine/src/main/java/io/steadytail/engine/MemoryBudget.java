package io.steadytail.engine;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory that a node's stores share. Any of their loops may call it.
 *
 * <p>An index takes what it needs, until all of them together reach the limit. A cache would take
 * anything, so each gets a part in proportion to its partitions. The caches start equal, and one
 * grows only by what another has given back.
 */
public final class MemoryBudget {

  /** What one store's refs can address, less the room by which copies may overrun it. */
  public static final long MOST_INDEX_BYTES_PER_STORE = 6L << 30;

  /** What one store's refs can address. */
  public static final long MOST_CACHE_BYTES_PER_STORE = 16L << 30;

  private final AtomicLong usedIndexBytes = new AtomicLong();
  private final AtomicLong spareCacheBytes = new AtomicLong();
  private final AtomicInteger partitions = new AtomicInteger();
  private final long indexBytes;
  private final int stores;

  /** Pools the memory of so many stores. */
  public MemoryBudget(EngineSettings each, int stores) {
    this.stores = stores;
    indexBytes = Math.min(each.indexBytes(), MOST_INDEX_BYTES_PER_STORE) * stores;
  }

  /** Counts what an index takes, or gives back. */
  public void useForIndex(long bytes) {
    usedIndexBytes.addAndGet(bytes);
  }

  /** How full a store with an index of this size is. At 1 it takes no new key from a client. */
  public double indexShare(long ownBytes) {
    return Math.max(
        (double) usedIndexBytes.get() / Math.max(1, indexBytes),
        (double) ownBytes / MOST_INDEX_BYTES_PER_STORE);
  }

  /** How much more of the budget it would take if every store's index grew by so much. */
  public double shareOfGrowth(long bytesEach) {
    return (double) bytesEach * stores / Math.max(1, indexBytes);
  }

  /** Counts a partition that gets its first key (1), or loses its last (-1). */
  public void countPartition(int sign) {
    partitions.addAndGet(sign);
  }

  /** What the cache of a store with so many partitions is due, as a multiple of an equal part. */
  public double cacheParts(int ownPartitions) {
    int all = partitions.get();
    return all == 0 ? 1 : (double) stores * ownPartitions / all;
  }

  public int stores() {
    return stores;
  }

  public void giveCache(long bytes) {
    spareCacheBytes.addAndGet(bytes);
  }

  /** Says how much of the wanted there was. */
  public long takeCache(long wantedBytes) {
    return Math.min(
        wantedBytes, spareCacheBytes.getAndUpdate(spare -> Math.max(0, spare - wantedBytes)));
  }

  /** The most that one store's index could get. */
  public long mostIndexBytes() {
    return Math.min(indexBytes, MOST_INDEX_BYTES_PER_STORE);
  }
}
