package io.steadytail.engine;

import io.steadytail.core.Invariant;
import io.steadytail.core.Item;
import io.steadytail.core.Limits;
import io.steadytail.core.Version;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Store.Put;
import io.steadytail.engine.format.Caching;
import io.steadytail.engine.format.Change;
import io.steadytail.engine.format.Location;
import io.steadytail.engine.index.Entries;
import io.steadytail.engine.index.Index;
import java.util.List;
import java.util.function.Supplier;

/**
 * Admits changes, numbers them, and takes them through the log into memory.
 *
 * <p>Removals of keys reach memory at once, and all else once the log has it. A drop veils its
 * partition meanwhile.
 */
final class Writes {
  private final PendingPuts pending = new PendingPuts();
  private final Parts parts;
  private final Index index;
  private final Entries entries;
  private long lastSequence;
  private boolean drawsOnReserve;

  Writes(Parts parts) {
    this.parts = parts;
    index = parts.index;
    entries = index.entries;
    parts.log.findNewestWith(this::newestSequence);
  }

  /** Call it once the folder is recovered. */
  void start() {
    lastSequence = parts.memtable.sequence();
  }

  Version newestAccepted(int partition, byte[] key) {
    long hash = KeyOrder.hash(key);
    Change.Put put = pending.get(partition, hash, key);
    if (put != null) {
      return put.item().version();
    }
    int ref = index.find(partition, key, hash);
    return ref == Index.NONE ? Version.ABSENT : entries.version(ref);
  }

  Put put(int partition, Item item, Work work, boolean expectsReads) {
    byte[] key = item.key();
    byte[] value = item.value();
    int valueBytes = value == null ? 0 : value.length;
    Invariant.check(
        key.length <= Limits.MAX_KEY_BYTES
            && valueBytes <= Limits.MAX_VALUE_BYTES
            && partition < Records.END,
        "items are within the limits");
    long hash = KeyOrder.hash(key);
    Change.Put earlier = pending.get(partition, hash, key);
    int ref = earlier == null ? index.find(partition, key, hash) : Index.NONE;
    if (earlier != null ? earlier.item().version().isAtLeast(item.version()) : holds(ref, item)) {
      return Put.ACCEPTED;
    }
    if (index.isTooFullToEnlarge(partition, item, work != Work.FOREGROUND)) {
      return Put.INDEX_FULL;
    }
    boolean newKey = earlier == null && ref == Index.NONE;
    boolean passesFullDisk =
        value == null
            ? !newKey || takesNewTombstone()
            : drawsOnReserve && (parts.ahead.holds(item) || canSpare(valueBytes));
    Put room = room(newKey, passesFullDisk, work);
    if (room == Put.BUSY && work == Work.FOREGROUND && !parts.log.isOverrun()) {
      room = Put.ACCEPTED;
    }
    if (room == Put.ACCEPTED) {
      long ahead = parts.ahead.take(item);
      if (ahead == Location.NONE && !parts.space.admitsToLog(valueBytes)) {
        return Put.DISK_FULL;
      }
      var put =
          new Change.Put(
              partition, ++lastSequence, item, hash, Caching.of(work, expectsReads), ahead);
      pending.add(put);
      parts.log.append(put, work);
      parts.device.counters.ingestedBytes += key.length + valueBytes;
    }
    return room;
  }

  boolean writeAhead(List<Item> items, Work work, Runnable task) {
    return parts.ahead.write(items, work, drawsOnReserve, task);
  }

  /** See {@link Store#drawingOnReserve}. */
  <T> T drawingOnReserve(Supplier<T> puts) {
    boolean before = drawsOnReserve;
    drawsOnReserve = true;
    T result = puts.get();
    drawsOnReserve = before;
    return result;
  }

  Put room(boolean newKey, boolean passesFullDisk, Work work) {
    if (!passesFullDisk && parts.space.refusesValues()) {
      return Put.DISK_FULL;
    }
    if (newKey && index.isFull(work != Work.FOREGROUND)) {
      return Put.INDEX_FULL;
    }
    return parts.log.isBackedUp(work) ? Put.BUSY : Put.ACCEPTED;
  }

  Change removal(int partition, int ref) {
    return new Change.Remove(partition, entries.key(ref), entries.sequence(ref));
  }

  void remove(Change removal) {
    parts.memtable.apply(removal);
    parts.log.append(removal, Work.COMPACTION);
  }

  void drop(int partition) {
    pending.drop(partition);
    pending.drop(Records.of(partition));
    index.veil(1, partition);
    parts.log.append(new Change.Drop(partition), Work.COMPACTION);
  }

  void applyDurable(Change change, long endLocation) {
    if (change instanceof Change.Put put) {
      pending.settle(put);
      index.put(put.endingAt(endLocation), put.hash(), put.item().value(), put.caching());
      parts.memtable.advanceTo(put.sequence());
    } else if (change instanceof Change.Drop) {
      parts.memtable.apply(change);
      index.veil(-1, change.partition());
    } else if (!(change instanceof Change.Remove)) {
      parts.memtable.apply(change);
    }
  }

  /** A tombstone for a new key frees nothing, and every image must hold it. */
  boolean admitsNewTombstone() {
    return !parts.space.isFull()
        || (parts.space.letsImageGrow(parts.log.pendingBytes(), true) && !parts.supply.isStarved());
  }

  private boolean takesNewTombstone() {
    return !parts.space.isFull()
        || parts.space.letsImageGrow(parts.log.pendingBytes(), false)
        || canSpare(0);
  }

  private boolean canSpare(int valueBytes) {
    return !parts.space.refusesValues()
        || parts.supply.canSpare(parts.log.pendingBytes() + valueBytes);
  }

  private long newestSequence(Change.Put put) {
    Change.Put newest = pending.get(put.partition(), put.hash(), put.item().key());
    return newest == null ? put.sequence() : newest.sequence();
  }

  private boolean holds(int ref, Item item) {
    if (ref == Index.NONE) {
      return false;
    }
    int order = entries.version(ref).compareTo(item.version());
    return order > 0 || (order == 0 && !(entries.isDamaged(ref) && item.value() != null));
  }
}
