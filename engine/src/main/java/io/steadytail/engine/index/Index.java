package io.steadytail.engine.index;

import io.steadytail.core.Invariant;
import io.steadytail.core.Item;
import io.steadytail.core.Limits;
import io.steadytail.engine.EngineSettings;
import io.steadytail.engine.Entry;
import io.steadytail.engine.KeyOrder;
import io.steadytail.engine.Lookups;
import io.steadytail.engine.MemoryBudget;
import io.steadytail.engine.Records;
import io.steadytail.engine.Store;
import io.steadytail.engine.format.Caching;
import io.steadytail.engine.format.Change.Indexed;
import io.steadytail.engine.format.Change.Move;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.agrona.collections.Int2IntCounterMap;
import org.jspecify.annotations.Nullable;

/** The durable entries of every partition. Lookups give a ref, which {@link Entries} reads. */
public final class Index {
  public static final int NONE = Pages.NONE;
  public static final long FIRST_STRETCH = Long.MAX_VALUE;
  public static final long NO_STRETCH = 0;

  private static final int KINDS = Records.END_OF_PAGES / Records.FIRST;
  private static final int DROPPED_PER_SLICE = 1024;
  private static final int DROPPED_AT_ONCE = 64;
  private static final int SLABS_PER_TRIM = 2;
  private static final int LEAST_BYTES_PER_KEY = 40;
  private static final double SHARE_FOR_COPIES = 1.25;
  private static final double SHARE_WITH_KEYS_UNDER_WAY = 1.0625;

  /** Hears which stored values the index points to. */
  public interface Usage {
    /** The sign is 1 when it starts to point to one, and -1 when it stops. */
    void count(int sign, int segment, int valueBytes);
  }

  public final Entries entries;
  public final CachedValues cached;
  public final Tally tally = new Tally();

  /** The part of {@link #tally} that is in hidden partitions. */
  public final Tally hidden = new Tally();

  /** The part of {@link #hidden} that is pages. */
  public final Tally paged = new Tally();

  private final ArrayDeque<PartitionIndex> dropped = new ArrayDeque<>();

  /** How many drops of each partition are not yet durable. */
  private final Int2IntCounterMap veils = new Int2IntCounterMap(0);

  private final Pages pages;
  private final Block block;

  private final Prefetch prefetch;
  private final Usage usage;
  private final MemoryBudget budget;

  /** Those that have entries. Hidden ones are left out. */
  private int partitionCount;

  private int expectedKeys;
  private long mostKeysExpected;

  /** By {@link #slotOf}. */
  private @Nullable PartitionIndex[] partitions = new PartitionIndex[0];

  /** One that shares its memory with no other. */
  public Index(EngineSettings settings, Usage usage) {
    this(settings, new MemoryBudget(settings, 1), usage);
  }

  public Index(EngineSettings settings, MemoryBudget budget, Usage usage) {
    this.usage = usage;
    this.budget = budget;
    pages = new Pages(settings.slabBytes(), settings.offHeap(), budget::useForIndex);
    entries = new Entries(pages, settings, budget, this::lengthInPages);
    block = new Block(pages, entries);
    cached = new CachedValues(entries);
    prefetch = new Prefetch(this::at, pages, entries);
  }

  /** Starts new tables at their likely size, since growing one copies each slot eight times. */
  public void beginLoading(int keysPerPartition) {
    expectedKeys = keysPerPartition;
    mostKeysExpected = budget.mostIndexBytes() / LEAST_BYTES_PER_KEY;
  }

  /** Shrinks the tables that were started too large. */
  public void endLoading() {
    expectedKeys = 0;
    for (PartitionIndex in : partitions) {
      if (in != null) {
        in.table.expectNoMore();
      }
    }
  }

  /** The mean of those that have any. Records are left out. */
  public int keysPerPartition() {
    return (int) ((tally.entries() - hidden.entries()) / Math.max(1, partitionCount));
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
    return in == null ? NONE : in.find(tag, sequence);
  }

  /** The entry whose value lies at a location, if there still is one. */
  public int findAt(int partition, int tag, long location) {
    PartitionIndex in = at(partition);
    int ref = in == null ? NONE : in.table.first(tag);
    while (in != null && ref != NONE && entries.location(ref) != location) {
      ref = in.table.next();
    }
    return ref;
  }

  /** An entry can be put only if its sequence number is above this. */
  public long lastSequence(int partition) {
    PartitionIndex in = durable(partition);
    return in == null ? 0 : in.lastSequence;
  }

  /** Adds or replaces an entry, and offers its value to the cache. */
  public void put(Indexed entry, long hash, byte @Nullable [] value, Caching caching) {
    PartitionIndex in = atOrNew(entry.partition());
    Invariant.check(entry.sequence() > in.lastSequence, "sequence numbers rise");
    in.lastSequence = entry.sequence();
    in.puts++;
    int tag = Entries.tagOf(hash);
    int shape = Entries.shapeOf(entry);
    int ref = in.find(tag, entry.key());
    long replacedSequence = 0;
    int cacheRef = ValueCache.NONE;
    boolean missed = false;
    if (ref == NONE) {
      ref = entries.add(shape, entry.key());
      in.table.insert(tag, ref);
    } else {
      replacedSequence = entries.sequence(ref);
      cacheRef = entries.cacheRef(ref);
      missed = entries.wasMissed(ref);
      count(-1, in, ref);
      if (entries.shelves.shapeOf(ref) != shape) {
        int old = ref;
        ref = entries.add(shape, entry.key());
        in.table.replace(tag, old, ref);
        vacate(old);
      }
    }
    entries.write(ref, entry, missed);
    entries.setCacheRef(ref, cached.replace(cacheRef, value, caching));
    count(1, in, ref);
    if (entry.valueBytes() < 0) {
      in.highestTombstoneCounter = Math.max(in.highestTombstoneCounter, entry.version().counter());
    }
    in.order.append(tag, ref, replacedSequence);
  }

  /** Removes a key's entry, unless it is newer than a sequence number. */
  public void remove(int partition, byte[] key, long sequence) {
    PartitionIndex in = at(partition);
    long hash = KeyOrder.hash(key);
    int ref = find(partition, key, hash);
    if (in == null || ref == NONE || entries.sequence(ref) > sequence) {
      return;
    }
    count(-1, in, ref);
    removeAtCursor(in, ref);
    in.order.sweepSome();
    if (in.tally.entries() == 0) {
      drop(partition);
    }
  }

  /** Says whether the entry was still there. */
  public boolean move(Move move) {
    PartitionIndex in = durable(move.partition());
    int ref = in == null ? NONE : in.find(move.tag(), move.sequence());
    if (ref == NONE || entries.isTombstone(ref)) {
      return false;
    }
    countUsage(-1, ref);
    entries.setLocation(ref, move.location());
    countUsage(1, ref);
    return true;
  }

  /**
   * Keeps a partition and its records from readers while a drop waits for the log (1), or no longer
   * (-1). Puts, moves and runs still see them, so that no run has to wait for the drop.
   */
  public void veil(int sign, int partition) {
    veils.addAndGet(partition, sign);
  }

  /** A large partition's memory and log are let go by {@link #sweepDropped}. */
  public void drop(int partition) {
    PartitionIndex in = durable(partition);
    if (in != null) {
      partitions[slotOf(partition)] = null;
      countPartition(-1, partition);
      tally.subtract(in.tally);
      if (Records.isHidden(partition)) {
        hidden.subtract(in.tally);
      }
      if (Records.isPages(partition)) {
        paged.subtract(in.tally);
      }
      in.order.free();
      dropped.addFirst(in);
      sweepDropped(DROPPED_AT_ONCE);
    }
  }

  public boolean hasDropped() {
    return !dropped.isEmpty();
  }

  public void sweepDropped() {
    if (hasDropped()) {
      sweepDropped(DROPPED_PER_SLICE);
    }
  }

  /** The first partition with entries from this one onward, or {@link #NONE}. */
  public int nextPartition(int from) {
    int nextKind = from - Records.owner(from) + Records.FIRST;
    for (int partition = from;
        partition < nextKind && slotOf(partition) < partitions.length;
        partition++) {
      if (partitions[slotOf(partition)] != null) {
        return partition;
      }
    }
    return Records.isPages(from) ? NONE : nextPartition(nextKind);
  }

  /** Visits the entries past a sequence number, oldest first. False if the visitor stopped it. */
  public boolean walk(int partition, long afterSequence, IntPredicate visitor) {
    return at(partition) == null || walkDurable(partition, afterSequence, visitor);
  }

  /** The same, even if the partition is veiled. */
  public boolean walkDurable(int partition, long afterSequence, IntPredicate visitor) {
    PartitionIndex in = durable(partition);
    return in == null || in.lastSequence <= afterSequence || in.order.walk(afterSequence, visitor);
  }

  /**
   * Visits a few dozen entries as they lie in memory, which is the quickest way through them all.
   * It may repeat one, or show one of a dropped partition.
   *
   * @param cursor {@link #FIRST_STRETCH}, or what the last call returned
   * @return {@link #NO_STRETCH} at the end
   */
  public long walkStretch(long cursor, IntConsumer visitor) {
    return entries.shelves.visitBefore(cursor, visitor);
  }

  public void walkTombstones(int partition, long upToSequence, IntPredicate visitor) {
    PartitionIndex in = at(partition);
    if (in != null && in.tally.tombstones() > 0) {
      in.order.walkTombstones(0, upToSequence, visitor);
    }
  }

  /** Like {@link #walk}, but visits only tombstones, and takes little time over the rest. */
  public boolean walkTombstonesAfter(int partition, long afterSequence, IntPredicate visitor) {
    PartitionIndex in = at(partition);
    return in == null
        || in.tally.tombstones() == 0
        || in.order.walkTombstones(afterSequence, Long.MAX_VALUE, visitor);
  }

  public void walkExpired(int partition, long nowMillis, IntPredicate visitor) {
    PartitionIndex in = at(partition);
    if (in != null) {
      in.order.walkExpired(nowMillis, visitor);
    }
  }

  /** The place in {@link KeyOrder} that is about so many keys further. It splits no tag's keys. */
  public long placeAfter(int partition, long fromPlace, int count) {
    PartitionIndex in = at(partition);
    return in == null ? KeyOrder.END : in.placeAfter(fromPlace, count);
  }

  /** Visits the entries between two such places. False if the visitor stopped it. */
  public boolean walkPlaces(int partition, long fromPlace, long toPlace, IntPredicate visitor) {
    PartitionIndex in = at(partition);
    return in == null || in.walkPlaces(fromPlace, toPlace, visitor);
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
    PartitionIndex itsPages = Records.isHidden(partition) ? null : at(Records.pagesOf(partition));
    long liveBytes = of.liveBytes() + (itsPages == null ? 0 : itsPages.tally.liveBytes());
    return new Store.PartitionSize(
        of.values(), of.tombstones(), liveBytes, in.highestTombstoneCounter);
  }

  public boolean hasPages(int partition) {
    return !Records.isHidden(partition) && at(Records.pagesOf(partition)) != null;
  }

  private int lengthInPages(int partition, byte[] key) {
    int ref = find(Records.pagesOf(partition), Root.keyOf(key, Root.NUMBER));
    Invariant.check(ref != NONE, "a head comes with its root");
    return Math.min(Root.decode(entries.version(ref)).length(), Limits.MAX_VALUE_BYTES);
  }

  /** The mark lasts until the entry is replaced. */
  public void markDamaged(int partition, int ref) {
    if (!entries.isDamaged(ref)) {
      entries.markDamaged(ref);
      atOrNew(partition).damagedValues++;
    }
  }

  public long versionSum(int partition) {
    PartitionIndex in = at(partition);
    return in == null ? 0 : in.versionSum;
  }

  public long puts(int partition) {
    PartitionIndex in = at(partition);
    return in == null ? 0 : in.puts;
  }

  public int damagedValues(int partition) {
    PartitionIndex in = at(partition);
    return in == null ? 0 : in.damagedValues;
  }

  /**
   * Whether a new key must be refused. Copies may go a quarter further than clients, since the same
   * keys take more room on one replica than on another. A replica that could not take them would
   * never be whole, and then no tombstone could be purged to make room.
   */
  public boolean isFull(boolean forCopy) {
    return shareOfBudget() >= (forCopy ? SHARE_FOR_COPIES : 1);
  }

  /**
   * Whether keys of so many bytes would leave most of the room for copies. Keys count only once
   * they are durable, so a burst that was admitted all at once could use that room up.
   */
  public boolean hasRoomForKeysUnderWay(long bytes) {
    return shareOfBudget() + budget.shareOfGrowth(bytes) < SHARE_WITH_KEYS_UNDER_WAY;
  }

  /**
   * Whether an item must be refused because its entry would be larger than the one that it
   * replaces, as with an expiry. Copies again go a little further, which is still short of what
   * refs address.
   */
  public boolean isTooFullToEnlarge(int partition, Item item, boolean forCopy) {
    if (shareOfBudget() < SHARE_FOR_COPIES + (forCopy ? 1.0 / 24 : 0)) {
      return false;
    }
    int ref = find(partition, item.key());
    int valueBytes = item.value() == null ? Entry.TOMBSTONE : item.value().length;
    return ref != NONE
        && entries.isSmallerThan(
            ref,
            new Indexed(
                partition,
                0,
                item.key(),
                item.version(),
                item.expiresAtMillis(),
                valueBytes,
                item.type(),
                0));
  }

  public double shareOfBudget() {
    return budget.indexShare(pages.usedBytes());
  }

  public long heldBytes() {
    return pages.heldBytes();
  }

  /** Gives a little unused memory back, and says whether there was any. */
  public boolean trim() {
    long before = heldBytes() + cached.heldBytes();
    pages.trim(SLABS_PER_TRIM);
    cached.cache.trim(SLABS_PER_TRIM);
    cached.cache.resizeTowards(budget.cacheParts(partitionCount));
    return heldBytes() + cached.heldBytes() < before;
  }

  private void count(int sign, PartitionIndex in, int ref) {
    int keyBytes = entries.keyBytes(ref);
    int valueBytes = entries.valueBytes(ref);
    boolean expires = entries.dueMillis(ref) != Long.MAX_VALUE;
    in.tally.count(sign, keyBytes, valueBytes, expires);
    tally.count(sign, keyBytes, valueBytes, expires);
    if (Records.isHidden(in.partition)) {
      hidden.count(sign, keyBytes, valueBytes, expires);
      if (Records.isPages(in.partition)) {
        paged.count(sign, keyBytes, valueBytes, expires);
      }
    }
    in.versionSum += sign * entries.versionHash(ref);
    in.damagedValues += entries.isDamaged(ref) ? sign : 0;
    countUsage(sign, ref);
  }

  private void countPartition(int sign, int partition) {
    if (!Records.isHidden(partition)) {
      partitionCount += sign;
      budget.countPartition(sign);
    }
  }

  private void countUsage(int sign, int ref) {
    int valueBytes = entries.valueBytes(ref);
    if (valueBytes >= 0) {
      usage.count(sign, entries.segment(ref), valueBytes);
    }
  }

  private void sweepDropped(int most) {
    PartitionIndex in = dropped.getFirst();
    for (int i = 0; i < most && in.table.count() > 0; i++) {
      in.sweptToTag = in.table.nextTag(in.sweptToTag);
      int ref = in.table.first(in.sweptToTag);
      countUsage(-1, ref);
      removeAtCursor(in, ref);
    }
    if (in.table.count() == 0) {
      dropped.removeFirst().table.free();
    }
  }

  private void removeAtCursor(PartitionIndex in, int ref) {
    cached.forget(ref);
    in.table.removeAtCursor();
    vacate(ref);
  }

  /** Gives the place of an entry that is in no table to the last of its shape. */
  private void vacate(int ref) {
    int shape = entries.shelves.shapeOf(ref);
    int last = entries.shelves.last(shape);
    if (last != ref) {
      Invariant.check(repoint(last, ref), "every entry is in a table");
      entries.move(last, ref);
    }
    entries.shelves.removeLast(shape);
  }

  private boolean repoint(int from, int to) {
    int partition = entries.partition(from);
    int tag = entries.tag(from);
    PartitionIndex in = durable(partition);
    if (in != null && in.table.replace(tag, from, to)) {
      return true;
    }
    for (PartitionIndex gone : dropped) {
      if (gone.partition == partition && gone.table.replace(tag, from, to)) {
        return true;
      }
    }
    return false;
  }

  private @Nullable PartitionIndex at(int partition) {
    boolean isVeiled =
        !veils.isEmpty()
            && (veils.containsKey(partition) || veils.containsKey(Records.owner(partition)));
    return isVeiled ? null : durable(partition);
  }

  private @Nullable PartitionIndex durable(int partition) {
    int slot = slotOf(partition);
    return slot < partitions.length ? partitions[slot] : null;
  }

  /** A hidden partition lies beside its owner, so that few partitions need only a short array. */
  private static int slotOf(int partition) {
    return partition >= Records.END_OF_PAGES
        ? Integer.MAX_VALUE
        : Records.owner(partition) * KINDS + partition / Records.FIRST;
  }

  private PartitionIndex atOrNew(int partition) {
    PartitionIndex in = durable(partition);
    if (in == null) {
      int slot = slotOf(partition);
      if (slot >= partitions.length) {
        partitions = Arrays.copyOf(partitions, Math.min(2 * (slot + 1), Records.END_OF_PAGES));
      }
      int expected =
          Records.isHidden(partition) ? 0 : (int) Math.min(expectedKeys, mostKeysExpected);
      mostKeysExpected -= expected;
      in = new PartitionIndex(partition, pages, entries, block, expected);
      partitions[slot] = in;
      countPartition(1, partition);
    }
    return in;
  }
}
