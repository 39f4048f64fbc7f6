package io.steadytail.engine.index;

import io.steadytail.engine.EngineSettings;
import io.steadytail.engine.format.Caching;
import io.steadytail.engine.index.ValueCache.Claim;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Ties entries to their values in the cache, and says what claim each value has to its place. */
public final class CachedValues {
  final ValueCache cache;
  private final Entries entries;
  private final IntFunction<@Nullable PartitionIndex> partitions;

  CachedValues(
      EngineSettings settings, Entries entries, IntFunction<@Nullable PartitionIndex> partitions) {
    this.entries = entries;
    this.partitions = partitions;
    cache = new ValueCache(settings, this::repoint);
  }

  public byte @Nullable [] get(int ref, boolean countsAsHit) {
    int cacheRef = entries.cacheRef(ref);
    return cacheRef == ValueCache.NONE ? null : cache.get(cacheRef, countsAsHit);
  }

  public boolean holds(int ref) {
    return entries.cacheRef(ref) != ValueCache.NONE;
  }

  /** Takes a value that a client had to read from the disk. */
  public void offer(int partition, int ref, int tag, byte[] value) {
    if (!holds(ref)) {
      boolean missedBefore = entries.wasMissed(ref);
      entries.setMissed(ref, !missedBefore);
      entries.setCacheRef(
          ref, cache.add(partition, tag, value, missedBefore ? Claim.PROVEN : Claim.NEWCOMER));
    }
  }

  public long heldBytes() {
    return cache.heldBytes();
  }

  /** Puts a key's new value in the place of its old one, and returns where it is cached. */
  int replace(int partition, int tag, int oldRef, byte @Nullable [] value, Caching caching) {
    boolean wasCached = oldRef != ValueCache.NONE;
    if (wasCached && value != null && cache.overwrite(oldRef, value)) {
      return oldRef;
    }
    Claim claim = caching == Caching.WANTED ? Claim.NEWCOMER : Claim.GUEST;
    if (wasCached) {
      claim = cache.isProven(oldRef) ? Claim.PROVEN : claim;
      cache.free(oldRef);
    }
    boolean admitted = caching == Caching.SPARE ? cache.hasEmptyRoom() : caching != Caching.NONE;
    return value != null && admitted ? cache.add(partition, tag, value, claim) : ValueCache.NONE;
  }

  /** Call it before an entry is removed. */
  void forget(int ref) {
    if (holds(ref)) {
      cache.free(entries.cacheRef(ref));
    }
  }

  private boolean repoint(int partition, int tag, int oldCacheRef, int newCacheRef) {
    PartitionIndex in = partitions.apply(partition);
    int owner = in == null ? Index.NONE : in.find(tag, ref -> entries.cacheRef(ref) == oldCacheRef);
    if (owner != Index.NONE) {
      entries.setCacheRef(owner, newCacheRef);
    }
    return owner != Index.NONE;
  }
}
