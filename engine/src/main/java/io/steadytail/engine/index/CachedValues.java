package io.steadytail.engine.index;

import io.steadytail.engine.format.Caching;
import io.steadytail.engine.index.ValueCache.Claim;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Ties entries to their values in the cache, and says what claim each value has to its place. */
public final class CachedValues {
  final ValueCache cache;

  private final Entries entries;

  CachedValues(Entries entries) {
    this.entries = entries;
    cache = entries.cache;
  }

  public byte @Nullable [] get(int ref, boolean countsAsHit) {
    int cacheRef = entries.cacheRef(ref);
    return cacheRef == ValueCache.NONE ? null : cache.get(cacheRef, countsAsHit);
  }

  /** Copies a value that it {@link #holds}, and counts no hit. */
  public void copy(int ref, byte[] into, int start) {
    cache.copy(entries.cacheRef(ref), into, start);
  }

  /** Counts a hit, and shows the value where it lies, until the index next changes. */
  public @Nullable ByteBuffer lend(int ref) {
    int cacheRef = entries.cacheRef(ref);
    return cacheRef == ValueCache.NONE ? null : cache.lend(cacheRef);
  }

  public boolean holds(int ref) {
    return entries.cacheRef(ref) != ValueCache.NONE;
  }

  /** Whether it has the value in its own right, and not on probation or as a guest. */
  public boolean isProven(int ref) {
    return holds(ref) && cache.isProven(entries.cacheRef(ref));
  }

  /** Takes a value that a client had to read from the disk. */
  public void offer(int ref, byte[] value) {
    if (!holds(ref)) {
      boolean missedBefore = entries.wasMissed(ref);
      entries.setMissed(ref, !missedBefore);
      entries.setCacheRef(ref, cache.add(value, missedBefore ? Claim.PROVEN : Claim.NEWCOMER));
    }
  }

  /** Takes a value that is read here but that nobody has asked for yet, if there is room. */
  public void refill(int ref, byte[] value) {
    if (!holds(ref) && hasRoomToRefill()) {
      entries.setCacheRef(ref, cache.add(value, Claim.NEWCOMER));
    }
  }

  /** Guests don't count: puts of other replicas' keys would soon end a refill. */
  public boolean hasRoomToRefill() {
    return cache.hasRoomForNewcomer();
  }

  public long heldBytes() {
    return cache.heldBytes();
  }

  /** Puts a key's new value in the place of its old one, and returns where it is cached. */
  int replace(int oldRef, byte @Nullable [] value, Caching caching) {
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
    return value != null && admitted ? cache.add(value, claim) : ValueCache.NONE;
  }

  /** Call it before an entry is removed. */
  void forget(int ref) {
    if (holds(ref)) {
      cache.free(entries.cacheRef(ref));
    }
  }
}
