package io.steadytail.engine;

import io.steadytail.core.Invariant;
import io.steadytail.core.Item;
import io.steadytail.core.Limits;
import io.steadytail.core.Patch;
import io.steadytail.core.ValueType;
import io.steadytail.core.Version;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Store.Put;
import io.steadytail.engine.format.Caching;
import io.steadytail.engine.format.Change;
import io.steadytail.engine.format.ChangeCodec;
import io.steadytail.engine.format.Location;
import io.steadytail.engine.index.Entries;
import io.steadytail.engine.index.Index;
import io.steadytail.engine.index.Root;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Admits changes, numbers them, and takes them through the log into memory.
 *
 * <p>Removals of keys reach memory at once, and all else once the log has it. A drop veils its
 * partition meanwhile.
 */
final class Writes {
  private static final int MAX_REMOVAL_BYTES =
      ChangeCodec.maxBytes(new Change.Remove(0, new byte[Root.MAX_KEY_BYTES], 0));

  final PagedValues paged;

  private final PendingPuts pending = new PendingPuts();
  final PageSweep pageSweep;
  private final Parts parts;
  private final Index index;
  private final Entries entries;
  private long lastSequence;
  private boolean drawsOnReserve;

  Writes(Parts parts) {
    this.parts = parts;
    index = parts.index;
    entries = index.entries;
    paged = new PagedValues(parts, pending, this::stage);
    pageSweep = new PageSweep(parts, this, paged);
    parts.log.findNewestWith(this::newestSequence);
  }

  /** Call it once the folder is recovered. */
  void start() {
    lastSequence = parts.memtable.sequence();
    pageSweep.start();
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
    if (item.type().isPaged()
        && Patch.baseOf(Objects.requireNonNull(value)).equals(item.version())
        && !isNews(partition, item)) {
      return Put.ACCEPTED; // It has no pages to heal any with.
    }
    Invariant.check(!paged.lacksBaseOf(partition, item), "a patch is put on its base");
    if (item.type().isPaged() && !fitOneBatch(List.of(item))) {
      return Put.BUSY;
    } else if (index.isTooFullToEnlarge(partition, item, work != Work.FOREGROUND)) {
      return Put.INDEX_FULL;
    }
    boolean newKey = (earlier == null && ref == Index.NONE) || paged.addsPages(partition, item);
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
      append(partition, item, hash, Caching.of(work, expectsReads), ahead, false, work);
    }
    return room;
  }

  private @Nullable Staging stage(int partition, byte[] key) {
    return pageSweep.open(partition, key);
  }

  Put roomToStage(int bytes, Work work) {
    Put room = room(true, false, work);
    return room == Put.ACCEPTED && !parts.space.admitsToLog(bytes) ? Put.DISK_FULL : room;
  }

  /** Logs an entry among a partition's pages. */
  void appendPiece(int partition, Item piece, boolean joined, Work work) {
    appendPiece(partition, piece, Caching.of(work, true), joined, work);
  }

  private void appendPiece(int partition, Item piece, Caching caching, boolean joined, Work work) {
    int place = Records.pagesOf(partition);
    long hash = KeyOrder.hash(piece.key());
    append(
        new Change.Put(place, ++lastSequence, piece, hash, caching, Location.NONE, joined), work);
  }

  /** See {@link WritableStore#putStaged}. */
  Put putStaged(Item item, Staging staging, Work work) {
    int partition = staging.partition;
    byte[] key = item.key();
    Patch last = Patch.decode(Objects.requireNonNull(item.value()));
    Invariant.check(staging.hasPages(last.pageCount()), "a staged value has all its pages");
    int order = newestAccepted(partition, key).compareTo(item.version());
    if (order < 0 || (order == 0 && paged.isDamaged(partition, key))) {
      staging
          .swap(item.version(), last.pageCount(), last.length())
          .forEach(piece -> appendPiece(partition, piece, true, work));
      Item head = item.withValue(last.head());
      Caching caching = Caching.of(work, true);
      long hash = KeyOrder.hash(key);
      append(new Change.Put(partition, ++lastSequence, head, hash, caching, Location.NONE), work);
    }
    staging.close();
    return Put.ACCEPTED;
  }

  /** See {@link WritableStore#putTogether}. */
  Put putTogether(Group group, boolean admitted) {
    int partition = group.partition();
    List<Item> news = group.items().stream().filter(item -> isNews(partition, item)).toList();
    Invariant.check(
        news.stream().noneMatch(item -> paged.lacksBaseOf(partition, item)),
        "a patch is put on its base");
    Put room = roomFor(partition, news, admitted);
    if (room != Put.ACCEPTED) {
      return room;
    }
    Caching caching = Caching.of(Work.FOREGROUND, group.expectsReads());
    for (Item item : news) {
      long hash = KeyOrder.hash(item.key());
      append(partition, item, hash, caching, Location.NONE, true, Work.FOREGROUND);
    }
    parts.log.append(new Change.State(group.stateNumber(), group.state()), Work.FOREGROUND);
    return Put.ACCEPTED;
  }

  private boolean isNews(int partition, Item item) {
    return !newestAccepted(partition, item.key()).isAtLeast(item.version());
  }

  /** Another replica has decided on these, so at the least they get the room of a copy. */
  private Put roomFor(int partition, List<Item> items, boolean admitted) {
    if (!fitOneBatch(items)) {
      return Put.BUSY;
    }
    int valueBytes = Group.valueBytesOf(items);
    boolean newKey = items.stream().anyMatch(item -> addsEntries(partition, item));
    if ((newKey && index.isFull(true))
        || items.stream().anyMatch(item -> index.isTooFullToEnlarge(partition, item, true))) {
      return Put.INDEX_FULL;
    }
    boolean onlyDeletes = items.stream().allMatch(item -> item.value() == null);
    boolean fits =
        onlyDeletes
            ? (!newKey || takesNewTombstone())
            : (!parts.space.refusesValues() || (admitted && canSpare(valueBytes)));
    if (!fits || !parts.space.admitsToLog(valueBytes)) {
      return Put.DISK_FULL;
    }
    return !admitted && parts.log.isOverrun() ? Put.BUSY : Put.ACCEPTED;
  }

  /** The limits on requests bound all else, but not what many small pages add. */
  private static boolean fitOneBatch(List<Item> items) {
    long bytes = 0;
    for (Item item : items) {
      byte[] value = item.value();
      if (value != null) {
        bytes +=
            item.type().isPaged() ? Patch.loggedBytesOf(value, item.key().length) : value.length;
      }
    }
    return bytes <= Patch.MOST_LOGGED_BYTES;
  }

  boolean addsEntries(int partition, Item item) {
    return newestAccepted(partition, item.key()).equals(Version.ABSENT)
        || paged.addsPages(partition, item);
  }

  private void append(
      int partition, Item item, long hash, Caching caching, long ahead, boolean joined, Work work) {
    Root old = mayHavePages(partition, item.key(), hash) ? rootOf(partition, item) : null;
    Item head = item;
    int pageCount = 0;
    if (item.type().isPaged()) {
      Patch patch = Patch.decode(Objects.requireNonNull(item.value()));
      for (Item piece : paged.piecesOf(partition, item, patch)) {
        appendPiece(partition, piece, caching, true, work);
      }
      head = item.withValue(patch.head());
      pageCount = patch.pageCount();
    }
    append(new Change.Put(partition, ++lastSequence, head, hash, caching, ahead, joined), work);
    if (old != null && old.pageCount() > pageCount) {
      pageSweep.suspect(partition, item.key());
    }
  }

  private @Nullable Root rootOf(int partition, Item item) {
    return paged.rootOf(partition, item.key(), PagedValues.View.ACCEPTED);
  }

  /** It spares nearly every other put the lookup of a root. */
  private boolean mayHavePages(int partition, byte[] key, long hash) {
    Change.Put put = pending.get(partition, hash, key);
    if (put != null) {
      return !Records.isHidden(partition) && mayHavePages(put.item().type(), put.item().version());
    }
    int ref = index.hasPages(partition) ? index.find(partition, key, hash) : Index.NONE;
    return ref != Index.NONE && mayHavePages(entries.type(ref), entries.version(ref));
  }

  private static boolean mayHavePages(ValueType type, Version version) {
    return type.isPaged() || version.isExpiry();
  }

  private void append(Change.Put put, Work work) {
    byte[] value = put.item().value();
    pending.add(put);
    parts.log.append(put, work);
    parts.device.counters.ingestedBytes +=
        put.item().key().length + (value == null ? 0 : value.length);
  }

  boolean writeAhead(List<Item> items, Work work, Runnable task) {
    // A value in pages is logged as such.
    List<Item> plain = items.stream().filter(item -> !item.type().isPaged()).toList();
    return parts.ahead.write(plain, work, drawsOnReserve, task);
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

  Change.Remove removal(int partition, int ref) {
    return new Change.Remove(partition, entries.key(ref), entries.sequence(ref));
  }

  void remove(Change.Remove removal) {
    int partition = removal.partition();
    byte[] key = removal.key();
    parts.memtable.apply(removal);
    parts.log.append(removal, Work.COMPACTION);
    if (index.hasPages(partition)
        && paged.rootOf(partition, key, PagedValues.View.DURABLE) != null) {
      pageSweep.suspect(partition, key);
    }
  }

  /** See {@link Replication#roomToPurge}. */
  int roomToRemove(int most) {
    long bytes = parts.supply.assuredLogBytes() - parts.log.pendingBytes();
    return Math.clamp(bytes / MAX_REMOVAL_BYTES, 0, most);
  }

  void drop(int partition) {
    pending.drop(partition);
    if (!Records.isHidden(partition)) {
      pending.drop(Records.of(partition));
      pending.drop(Records.pagesOf(partition));
      pageSweep.onDrop(partition);
    }
    index.veil(1, partition);
    parts.log.append(new Change.Drop(partition), Work.COMPACTION);
  }

  void applyDurable(Change change, long endLocation) {
    if (change instanceof Change.Put put) {
      pending.settle(put);
      index.put(put.endingAt(endLocation), put.hash(), put.item().value(), put.caching());
      parts.memtable.advanceTo(put.sequence());
      if (put.item().type().isPaged()) {
        paged.markIfDamaged(put.partition(), put.item().key());
      }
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
