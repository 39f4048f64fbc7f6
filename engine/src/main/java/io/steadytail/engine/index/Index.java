package io.steadytail.engine.index;

import io.steadytail.core.Invariant;
import io.steadytail.engine.EngineSettings;
import io.steadytail.engine.KeyOrder;
import io.steadytail.engine.Lookups;
import io.steadytail.engine.Store;
import io.steadytail.engine.format.Caching;
import io.steadytail.engine.format.Change.Indexed;
import io.steadytail.engine.format.Change.Move;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The durable entries of every partition. Lookups give a ref, which {@link Entries} reads. */
public final class Index {
  public static final int NONE = Pages.NONE;

  private static final int CHUNKS_PER_SLICE = 128;
  private static final int SLABS_PER_TRIM = 2;

  /** Hears which stored values the index points to. */
  public interface Usage {
    /** The sign is 1 when it starts to point to one, and -1 when it stops. */
    void count(int sign, long location, int valueBytes);
  }

  public final Entries entries;
  public final CachedValues cached;
  public final Tally tally = new Tally();

  private final ArrayDeque<EntryList> dropped = new ArrayDeque<>();
  private final Pages pages;
  private final Chunks chunks;

  private final Prefetch prefetch;
  private final Usage usage;
  private final long budgetBytes;
  private @Nullable PartitionIndex[] partitions = new PartitionIndex[0];

  public Index(EngineSettings settings, Usage usage) {
    this.usage = usage;
    budgetBytes = Math.min(settings.indexBytes(), Pages.MAX_BYTES / 4 * 3);
    pages = new Pages(settings.slabBytes(), settings.offHeap());
    // Tight packing pays once the index outweighs the cache, or nears its own limit.
    chunks = new Chunks(pages, Math.min(settings.cacheBytes(), budgetBytes / 2));
    entries = new Entries(pages);
    cached = new CachedValues(settings, entries, this::at);
    prefetch = new Prefetch(this::at, entries, chunks, cached.cache);
  }

  public void prefetch(Lookups lookups) {
    prefetch.run(lookups);
  }

  public int find(int partition, byte[] key) {
    return find(partition, key, KeyOrder.hash(key));
  }

  public int find(int partition, byte[] key, long hash) {
    PartitionIndex in = at(partition);
    return in == null ? NONE : in.find(Entries.tagOf(hash), key);
  }

  /** The entry with this very sequence number, if it has not been replaced. */
  public int find(int partition, int tag, long sequence) {
    PartitionIndex in = at(partition);
    return in == null ? NONE : in.find(tag, ref -> entries.sequence(ref) == sequence);
  }

  /** An entry can be put only if its sequence number is above this. */
  public long lastSequence(int partition) {
    PartitionIndex in = at(partition);
    return in == null ? 0 : in.lastSequence;
  }

  /** Adds or replaces an entry, and offers its value to the cache. */
  public void put(Indexed entry, long hash, byte @Nullable [] value, Caching caching) {
    PartitionIndex in = atOrNew(entry.partition());
    Invariant.check(entry.sequence() > in.lastSequence, "sequence numbers rise");
    in.lastSequence = entry.sequence();
    int tag = Entries.tagOf(hash);
    int ref = in.find(tag, entry.key());
    int cacheRef = ValueCache.NONE;
    if (ref == NONE) {
      ref = in.list.append(entry);
      in.tree.insert(tag, ref);
    } else {
      int slot = in.tree.slot();
      cacheRef = entries.cacheRef(ref);
      boolean missed = entries.wasMissed(ref);
      in.tree.setRef(slot, NONE);
      count(-1, in, ref);
      in.list.remove(ref);
      ref = in.list.append(entry);
      in.tree.setRef(slot, ref);
      entries.setMissed(ref, missed);
    }
    count(1, in, ref);
    if (entry.valueBytes() < 0) {
      in.highestTombstoneCounter = Math.max(in.highestTombstoneCounter, entry.version().counter());
    }
    entries.setCacheRef(ref, cached.replace(entry.partition(), tag, cacheRef, value, caching));
  }

  /** Removes a key's entry, unless it is newer than a sequence number. */
  public void remove(int partition, byte[] key, long sequence) {
    PartitionIndex in = at(partition);
    int ref = find(partition, key);
    if (in == null || ref == NONE || entries.sequence(ref) > sequence) {
      return;
    }
    cached.forget(ref);
    in.tree.removeAtCursor();
    count(-1, in, ref);
    in.list.remove(ref);
    if (in.tally.entries() == 0) {
      drop(partition);
    }
  }

  /** Says whether the entry was still there. */
  public boolean move(Move move) {
    int ref = find(move.partition(), move.tag(), move.sequence());
    if (ref == NONE || entries.isTombstone(ref)) {
      return false;
    }
    usage.count(-1, entries.location(ref), entries.valueBytes(ref));
    entries.setLocation(ref, move.location());
    usage.count(1, move.location(), entries.valueBytes(ref));
    return true;
  }

  /**
   * Hides a partition at once. A large one's memory and log are let go by {@link #sweepDropped},
   * and its cached values when the cache's hand reaches them.
   */
  public void drop(int partition) {
    PartitionIndex in = at(partition);
    if (in != null) {
      partitions[partition] = null;
      tally.subtract(in.tally);
      in.tree.free();
      if (!in.list.dismantle(CHUNKS_PER_SLICE / 8, this::release)) {
        dropped.add(in.list);
      }
    }
  }

  public boolean hasDropped() {
    return !dropped.isEmpty();
  }

  public void sweepDropped() {
    if (hasDropped() && dropped.getFirst().dismantle(CHUNKS_PER_SLICE, this::release)) {
      dropped.removeFirst();
    }
  }

  /** The first partition with entries from this one onward, or {@link #NONE}. */
  public int nextPartition(int from) {
    for (int partition = from; partition < partitions.length; partition++) {
      if (partitions[partition] != null) {
        return partition;
      }
    }
    return NONE;
  }

  /** Visits the entries past a sequence number, oldest first. False if the visitor stopped it. */
  public boolean walk(int partition, long afterSequence, IntPredicate visitor) {
    PartitionIndex in = at(partition);
    return in == null || in.lastSequence <= afterSequence || in.list.walk(afterSequence, visitor);
  }

  public void walkTombstones(int partition, long upToSequence, IntPredicate visitor) {
    PartitionIndex in = at(partition);
    if (in != null && in.tally.tombstones() > 0) {
      in.list.walkTombstones(upToSequence, visitor);
    }
  }

  public void walkExpired(int partition, long nowMillis, IntPredicate visitor) {
    PartitionIndex in = at(partition);
    if (in != null) {
      in.list.walkExpired(nowMillis, visitor);
    }
  }

  public Store.Page scan(int partition, long fromPlace, int limit) {
    PartitionIndex in = at(partition);
    return in == null || fromPlace >= KeyOrder.END
        ? new Store.Page(List.of(), KeyOrder.END)
        : in.scan(Math.max(0, fromPlace), limit);
  }

  public Store.PartitionSize size(int partition) {
    PartitionIndex in = at(partition);
    if (in == null) {
      return new Store.PartitionSize(0, 0, 0, 0);
    }
    Tally of = in.tally;
    return new Store.PartitionSize(
        of.values(), of.tombstones(), of.liveBytes(), in.highestTombstoneCounter);
  }

  /**
   * Whether a new key must be refused. Copies may go a quarter further than clients, since the same
   * keys take more room on one replica than on another. A replica that could not take them would
   * never be whole, and then no tombstone could be purged to make room.
   */
  public boolean isFull(boolean forCopy) {
    return pages.usedBytes() >= budgetBytes + (forCopy ? budgetBytes / 4 : 0);
  }

  public double shareOfBudget() {
    return (double) pages.usedBytes() / Math.max(1, budgetBytes);
  }

  public long heldBytes() {
    return pages.heldBytes();
  }

  /** Gives a little unused memory back, and says whether there was any. */
  public boolean trim() {
    long before = heldBytes() + cached.heldBytes();
    pages.trim(SLABS_PER_TRIM);
    cached.cache.trim(SLABS_PER_TRIM);
    return heldBytes() + cached.heldBytes() < before;
  }

  private void count(int sign, PartitionIndex in, int ref) {
    int valueBytes = entries.valueBytes(ref);
    in.tally.count(sign, entries.keyBytes(ref), valueBytes);
    tally.count(sign, entries.keyBytes(ref), valueBytes);
    if (valueBytes >= 0) {
      usage.count(sign, entries.location(ref), valueBytes);
    }
  }

  private boolean release(int ref) {
    if (!entries.isTombstone(ref)) {
      usage.count(-1, entries.location(ref), entries.valueBytes(ref));
    }
    return true;
  }

  private @Nullable PartitionIndex at(int partition) {
    return partition < partitions.length ? partitions[partition] : null;
  }

  private PartitionIndex atOrNew(int partition) {
    PartitionIndex in = at(partition);
    if (in == null) {
      if (partition >= partitions.length) {
        partitions = Arrays.copyOf(partitions, Math.max(partition + 1, 2 * partitions.length));
      }
      in = new PartitionIndex(pages, chunks, entries);
      partitions[partition] = in;
    }
    return in;
  }
}
