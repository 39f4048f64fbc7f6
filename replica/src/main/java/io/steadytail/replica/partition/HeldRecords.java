package io.steadytail.replica.partition;

import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Entry;
import io.steadytail.engine.Records;
import io.steadytail.engine.Store;
import io.steadytail.replica.peer.KeyCopy;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One partition's hidden records (C1), which the store keeps apart from its items.
 *
 * <p>In place of an expiry, a record's entry says whether it is open, so that neither reads nor
 * purging wait for the disk. That errs toward "open" until a commit brings the spent record.
 *
 * <p>Invariant: a spent record is held only with an item that has reached it. So the item is stored
 * first, and removed last.
 */
public final class HeldRecords {
  /** The mark of an open record. */
  public static final long OPEN = 1;

  /** The mark of an open record whose pin the item had not passed when it was stored. */
  public static final long PINNING = 2;

  private static final long UNKNOWN = Long.MAX_VALUE;

  /** Where the store keeps them. */
  public final int id;

  private final Partition partition;
  private final Store store;
  private int unsynced;

  /** Found only when it is needed, since asking for the head makes the store save its opening. */
  private long lastSequence = UNKNOWN;

  HeldRecords(Partition partition) {
    this.partition = partition;
    this.store = partition.shard.store();
    this.id = Records.of(partition.id);
  }

  public @Nullable Entry get(byte[] key) {
    return store.get(id, key);
  }

  /** Of the highest record accepted, durable or not yet, or {@link Version#ABSENT}. */
  public Version newestRank(byte[] key) {
    return store.newestAccepted(id, key);
  }

  /** Whether no record of the key is on its way to the disk. */
  public boolean isDurable(byte[] key) {
    Entry record = get(key);
    return newestRank(key).equals(record == null ? Version.ABSENT : record.version());
  }

  /** Whether no record of any key is on its way to the disk. */
  public boolean areAllDurable() {
    return unsynced == 0;
  }

  void noteTaken() {
    unsynced++;
    lastSequence = UNKNOWN;
    store.whenDurable(() -> unsynced--);
  }

  /** A peer that has pulled the log up to here has had every record. */
  public long lastSequence() {
    if (lastSequence == UNKNOWN && areAllDurable()) {
      lastSequence = store.replication().head().sequence();
    }
    return lastSequence;
  }

  public boolean isEmpty() {
    return store.size(id).values() == 0;
  }

  public static boolean isOpen(@Nullable Entry record) {
    return record != null && record.hasExpiry();
  }

  public List<Entry> open(int limit) {
    return store.expired(id, PINNING, limit);
  }

  /** Whether the key may be neither expired nor shown as expired (C8). */
  public boolean pins(byte[] key) {
    Entry record = get(key);
    return record != null && record.expiresAtMillis() == PINNING;
  }

  /**
   * Reads a key's item and record as they are now.
   *
   * @param done gets null if either can't be read. It may run within this call
   */
  public void read(byte[] key, Work work, Consumer<@Nullable KeyCopy> done) {
    Reading reading = new Reading(done);
    read(partition.id, key, work, reading, item -> reading.item = item);
    read(id, key, work, reading, record -> reading.record = record);
  }

  /** For a known-bad disk, whose items may have fallen behind its records. */
  public void dropAll() {
    store.replication().drop(id);
  }

  /** An open record may keep its key from being read, so a full disk must let its round end. */
  public <T> T closing(byte[] key, Supplier<T> put) {
    return isOpen(get(key)) ? store.drawingOnReserve(put) : put.get();
  }

  private void read(int from, byte[] key, Work work, Reading reading, Consumer<Item> found) {
    Entry entry = store.get(from, key);
    if (entry == null) {
      reading.endOne(true);
    } else if (entry.isTombstone()) {
      found.accept(Item.tombstone(key, entry.version()));
      reading.endOne(true);
    } else {
      ShardContext shard = partition.shard;
      store.readValue(
          from,
          key,
          work,
          shard.now() + 10 * shard.settings().retryInterval().toNanos(),
          value -> {
            found.accept(entry.with(value));
            reading.endOne(value != null);
          });
    }
  }

  private static final class Reading {
    private final Consumer<@Nullable KeyCopy> done;
    private @Nullable Item item;
    private @Nullable Item record;
    private boolean failed;
    private int left = 2;

    Reading(Consumer<@Nullable KeyCopy> done) {
      this.done = done;
    }

    void endOne(boolean read) {
      failed |= !read;
      if (--left == 0) {
        done.accept(failed ? null : new KeyCopy(item, record));
      }
    }
  }
}
