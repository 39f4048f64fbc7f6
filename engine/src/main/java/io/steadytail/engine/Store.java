package io.steadytail.engine;

import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.core.pace.Work;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One shard's durable items, by partition, as requests need them. It belongs to the shard's loop
 * and never blocks.
 *
 * <p>Changes become durable in the order of the calls: a crash keeps a prefix of them. Lookups show
 * an item only once it is durable (R2), but stop showing a removed one at once.
 *
 * <p>Wherever a partition is named, it may be a hidden one: see {@link Records}.
 */
public interface Store {
  @Nullable Entry get(int partition, byte[] key);

  /** Says which keys are about to be looked up, which makes that quicker and changes nothing. */
  void prefetch(Lookups lookups);

  /** The newest version accepted, durable or not yet, or {@link Version#ABSENT}. */
  Version newestAccepted(int partition, byte[] key);

  /** The same lookup as {@link #get}, for a client that wants the value too. */
  @Nullable Found getWithValue(int partition, byte[] key);

  /**
   * Reads the value of the entry that {@link #get} shows now, even if it is replaced meanwhile.
   * Only foreground reads fill the cache. A value in pages comes as a whole patch.
   *
   * @param done gets null if the value is damaged, or the read could not start by the deadline
   */
  void readValue(
      int partition, byte[] key, Work work, long deadlineNanos, Consumer<byte @Nullable []> done);

  /**
   * Makes large or many values cheap to put, by first writing them apart from the log. It changes
   * nothing that can be seen. While the task runs, a put of one of these very objects logs only the
   * key, so its value is written once and delays no other change.
   *
   * @param task runs even if nothing could be written, and maybe within this call
   * @return false if too much is waiting for the disk; then the task never runs
   */
  boolean writeAhead(List<Item> items, Work work, Runnable task);

  /**
   * Makes puts that a read or a delete may wait for, such as a write-back. A full disk takes these
   * for as long as it has room that deletes and cleaning don't need. A large value must be written
   * ahead in the same way first.
   */
  <T> T drawingOnReserve(Supplier<T> puts);

  /** Whether to admit a client's write. It says {@link Put#BUSY} well before a put does. */
  Put room(boolean newKey, boolean tombstone);

  /** The same for the items of a {@link Group} that a client's request would make. */
  Put roomFor(int partition, List<Item> items);

  /** Whether to admit a new key, beside admitted writes that may add so much to the index. */
  boolean hasRoomForKeysUnderWay(long bytes);

  EngineStats stats();

  /** How much of its budget the index uses. From 1, new keys are refused. */
  double indexShare();

  /** Why it can't store, if so (R12). It is found within seconds, even while nothing is put. */
  Trouble trouble();

  /** Runs a task once every change made so far is durable. That may be within this call. */
  void whenDurable(Runnable task);

  /** Keeps the wait for the next commit as short as it is under a light load. */
  void commitSoon();

  /** A read waits for the changes made so far, so they are worth a commit of their own. */
  void hurry();

  /**
   * About {@code limit} entries, in the order of {@link KeyOrder}, from one place onward. Keys that
   * share a hash come together, however many they are.
   */
  Page scan(int partition, long fromPlace, int limit);

  /** Up to {@code limit} entries that have expired. Cheap when there are none. */
  List<Entry> expired(int partition, long nowMillis, int limit);

  /** Counts that are cheap to ask for. */
  PartitionSize size(int partition);

  /**
   * @param cached the value if it is in memory. It is only lent: read it before the store changes,
   *     and don't write to it
   */
  record Found(Entry entry, @Nullable ByteBuffer cached) {}

  Replication replication();

  PagedValues paged();

  Integrity integrity();

  /** How a store took an item. */
  enum Put {
    /** It, or a newer one, is held or on its way to the disk. */
    ACCEPTED,
    /** Too much is waiting for the disk, or cleaning has fallen behind the writes. */
    BUSY,
    DISK_FULL,
    /** The index has no memory for another key. */
    INDEX_FULL;

    public boolean isFull() {
      return this == DISK_FULL || this == INDEX_FULL;
    }
  }

  /**
   * Every entry from the place asked for up to, but not including, {@code nextPlace}.
   *
   * @param nextPlace {@link KeyOrder#END} on the last page
   */
  record Page(List<Entry> entries, long nextPlace) {}

  /**
   * @param highestTombstoneCounter at least the counter of every tombstone held
   */
  record PartitionSize(
      long values, long tombstones, long liveBytes, long highestTombstoneCounter) {}
}
