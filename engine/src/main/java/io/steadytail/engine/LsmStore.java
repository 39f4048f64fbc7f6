package io.steadytail.engine;

import io.steadytail.core.Item;
import io.steadytail.core.Loop;
import io.steadytail.core.Version;
import io.steadytail.core.disk.Completion;
import io.steadytail.core.disk.Disk;
import io.steadytail.core.pace.Pacer;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.clean.Refill;
import io.steadytail.engine.format.Change;
import io.steadytail.engine.index.Entries;
import io.steadytail.engine.index.Index;
import io.steadytail.engine.log.HighWater;
import io.steadytail.engine.log.LogWriter;
import io.steadytail.engine.log.StoredValue;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An LSM tree whose values stay in the log and whose keys all stay in memory. A version is never
 * read from the disk, and a value costs at most one read, however much compaction is owed.
 */
public final class LsmStore implements WritableStore, AutoCloseable {
  private final Parts parts;
  private final Index index;
  private final Entries entries;
  private final LogWriter log;
  private final Upkeep upkeep;
  private final Writes writes;
  private final Replication replication;
  private final Integrity integrity;

  private LsmStore(
      Loop loop,
      Disk disk,
      Pacer pacer,
      EngineSettings settings,
      MemoryBudget memory,
      UUID clusterId) {
    parts =
        new Parts(
            loop,
            disk,
            pacer,
            settings,
            memory,
            clusterId,
            this::applyDurable,
            value -> integrity().found(value));
    index = parts.index;
    entries = index.entries;
    log = parts.log;
    writes = new Writes(parts);
    upkeep = new Upkeep(parts);
    replication = new Replication(parts, writes);
    integrity = new Integrity(parts, writes);
  }

  /** Call it on the loop. Damage doesn't fail it; another cluster's or format's files do. */
  public static void open(
      Loop loop,
      Disk disk,
      Pacer pacer,
      EngineSettings settings,
      UUID clusterId,
      Completion<LsmStore> done) {
    open(
        loop,
        disk,
        pacer,
        settings,
        new MemoryBudget(settings, 1),
        new HighWater(),
        clusterId,
        done);
  }

  /**
   * The same for a store that shares its memory with others.
   *
   * @param highWater a store that opens behind it has lost keys. The store then keeps it current
   * @return a count that rises for as long as the opening gets anything done
   */
  public static LongSupplier open(
      Loop loop,
      Disk disk,
      Pacer pacer,
      EngineSettings settings,
      MemoryBudget memory,
      HighWater highWater,
      UUID clusterId,
      Completion<LsmStore> done) {
    var store = new LsmStore(loop, disk, pacer, settings, memory, clusterId);
    new Recovery(
            store.parts,
            highWater,
            () -> {
              store.start();
              done.succeeded(store);
            },
            cause -> {
              store.close();
              done.failed(cause);
            })
        .start();
    return store.parts.device::answers;
  }

  @Override
  public @Nullable Entry get(int partition, byte[] key) {
    int ref = index.find(partition, key);
    return ref == Index.NONE ? null : entries.entry(ref, key);
  }

  @Override
  public void prefetch(Lookups lookups) {
    index.prefetch(lookups);
  }

  @Override
  public Version newestAccepted(int partition, byte[] key) {
    return writes.newestAccepted(partition, key);
  }

  @Override
  public @Nullable Found getWithValue(int partition, byte[] key) {
    int ref = index.find(partition, key);
    if (ref == Index.NONE) {
      return null;
    }
    ByteBuffer cached = entries.type(ref).isPaged() ? null : index.cached.lend(ref);
    parts.device.counters.cacheHits += cached == null ? 0 : 1;
    return new Found(entries.entry(ref, key), cached);
  }

  @Override
  public void readValue(
      int partition, byte[] key, Work work, long deadlineNanos, Consumer<byte @Nullable []> done) {
    int ref = index.find(partition, key);
    if (ref != Index.NONE && entries.type(ref).isPaged()) {
      writes.paged.readWhole(partition, key, work, deadlineNanos, done);
      return;
    }
    byte[] value = ref == Index.NONE ? null : cached(ref, work);
    if (value != null || ref == Index.NONE || entries.valueBytes(ref) == Entry.TOMBSTONE) {
      done.accept(value);
    } else {
      parts.reads.read(StoredValue.of(partition, entries, ref), work, deadlineNanos, done);
    }
  }

  @Override
  public Put put(int partition, Item item, Work work) {
    return writes.put(partition, item, work, true);
  }

  @Override
  public Put putStandby(int partition, Item item, Work work) {
    return writes.put(partition, item, work, false);
  }

  @Override
  public Put putStaged(Item item, Staging staging, Work work) {
    return writes.putStaged(item, staging, work);
  }

  @Override
  public Put putTogether(Group group, boolean admitted) {
    return writes.putTogether(group, admitted);
  }

  @Override
  public Put roomFor(int partition, List<Item> items) {
    for (Item item : items) {
      boolean newKey = writes.addsEntries(partition, item);
      Put room =
          index.isTooFullToEnlarge(partition, item, false)
              ? Put.INDEX_FULL
              : room(newKey, item.value() == null);
      if (room != Put.ACCEPTED) {
        return room;
      }
    }
    return parts.space.admitsToLog(Group.valueBytesOf(items)) ? Put.ACCEPTED : Put.DISK_FULL;
  }

  @Override
  public boolean writeAhead(List<Item> items, Work work, Runnable task) {
    return writes.writeAhead(items, work, task);
  }

  @Override
  public <T> T drawingOnReserve(Supplier<T> puts) {
    return writes.drawingOnReserve(puts);
  }

  @Override
  public Put room(boolean newKey, boolean tombstone) {
    boolean passesFullDisk = tombstone && (!newKey || writes.admitsNewTombstone());
    Put room = writes.room(newKey, passesFullDisk, Work.FOREGROUND);
    // The value's size is not known yet, and a later refusal would leave the outcome uncertain.
    boolean mayBeRefused = parts.ahead.isBackedUp(Work.FOREGROUND);
    return room == Put.ACCEPTED
            && (tombstone ? parts.supply.isSpent() : mayBeRefused || parts.debt.refusesValue())
        ? Put.BUSY
        : room;
  }

  @Override
  public boolean hasRoomForKeysUnderWay(long bytes) {
    return index.hasRoomForKeysUnderWay(bytes);
  }

  @Override
  public double indexShare() {
    return index.shareOfBudget();
  }

  @Override
  public Trouble trouble() {
    return parts.checkup.trouble();
  }

  @Override
  public void whenDurable(Runnable task) {
    log.whenDurable(task);
  }

  @Override
  public void commitSoon() {
    log.commitSoon();
  }

  @Override
  public void hurry() {
    log.hurry();
  }

  @Override
  public Page scan(int partition, long fromPlace, int limit) {
    return index.scan(partition, fromPlace, limit);
  }

  @Override
  public List<Entry> expired(int partition, long nowMillis, int limit) {
    var found = new ArrayList<Entry>();
    index.walkExpired(partition, nowMillis, ref -> found.size() < limit && found.add(entryAt(ref)));
    return found;
  }

  @Override
  public PartitionSize size(int partition) {
    return index.size(partition);
  }

  /** See {@link Refill#start}. */
  public void refillCache(BiPredicate<Integer, byte[]> isReadHere, Runnable done) {
    parts.refill.start(isReadHere, done);
  }

  /** Call it just before {@link #close}. A disk that hangs never runs {@code done}. */
  public void saveCache(Runnable done) {
    parts.refill.save(done);
  }

  @Override
  public Replication replication() {
    return replication;
  }

  @Override
  public PagedValues paged() {
    return writes.paged;
  }

  @Override
  public Integrity integrity() {
    return integrity;
  }

  @Override
  public EngineStats stats() {
    return parts.stats();
  }

  /**
   * Call it on the loop. What is not yet durable may be lost, as in a crash. Lookups stay true,
   * since requests may still arrive, and an emptied index would vote "absent" (R2).
   */
  @Override
  public void close() {
    parts.device.shutDown();
  }

  private void start() {
    writes.start();
    replication.start();
    integrity.start();
    upkeep.start();
  }

  private byte @Nullable [] cached(int ref, Work work) {
    byte[] value = index.cached.get(ref, work == Work.FOREGROUND);
    parts.device.counters.cacheHits += value == null ? 0 : 1;
    return value;
  }

  private Entry entryAt(int ref) {
    return entries.entry(ref, entries.key(ref));
  }

  private void applyDurable(Change change, long endLocation) {
    writes.applyDurable(change, endLocation);
    upkeep.changed();
  }
}
