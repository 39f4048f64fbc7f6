package io.steadytail.replica.chain;

import io.steadytail.core.Item;
import io.steadytail.core.Limits;
import io.steadytail.core.Version;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Entry;
import io.steadytail.engine.PagedValues;
import io.steadytail.engine.Store;
import io.steadytail.protocol.change.Command;
import io.steadytail.replica.paged.PageReader;
import io.steadytail.replica.paged.PageReader.Base;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes keys' bases from the store, or from the entries that it has yet to sync. */
final class Bases {
  /** Hears how the taking of one base ended. */
  interface Taker {
    void take(Base base);

    /** Asked only for a value in pages. It is told of the pages that commands turn out to need. */
    PageReader reader();

    /** Those that the pages are read for. */
    List<Command> commands();

    /** Its value is not needed, or is too large to change. */
    void takeUnread(Entry held);

    void unreadable();
  }

  private Bases() {}

  /** The base is at least as new as all that the replica has accepted by now. */
  static void take(Home home, byte[] key, boolean needsValue, Taker taker) {
    Partition partition = home.partition;
    Store store = partition.shard.store();
    Version newest = store.newestAccepted(partition.id, key);
    Item unsynced = home.log().claimedItem(key, newest);
    if (unsynced != null && unsynced.type().isPaged()) {
      readPages(home, key, needsValue, taker);
      return;
    } else if (unsynced != null) {
      taker.take(Base.of(unsynced));
      return;
    }
    Store.Found found = store.getWithValue(partition.id, key);
    if (newest.equals(found == null ? Version.ABSENT : found.entry().version())) {
      read(home, key, found, needsValue, taker);
    } else {
      store.commitSoon();
      store.whenDurable(
          () -> read(home, key, store.getWithValue(partition.id, key), needsValue, taker));
    }
  }

  private static void read(
      Home home, byte[] key, Store.@Nullable Found found, boolean needsValue, Taker taker) {
    Partition partition = home.partition;
    ShardContext shard = partition.shard;
    Entry held = found == null ? null : found.entry();
    ByteBuffer cached = found == null ? null : found.cached();
    if (held == null || held.isTombstone()) {
      taker.take(Base.of(Item.tombstone(key, held == null ? Version.ABSENT : held.version())));
    } else if (held.type().isPaged()) {
      readPages(home, key, needsValue, taker);
    } else if (!needsValue || held.valueBytes() > Limits.MAX_CHANGED_VALUE_BYTES) {
      taker.takeUnread(held);
    } else if (cached != null) {
      byte[] value = new byte[cached.remaining()];
      cached.get(cached.position(), value);
      taker.take(Base.of(held.with(value)));
    } else {
      Consumer<byte @Nullable []> read =
          value -> hand(value == null ? null : Base.of(held.with(value)), taker);
      shard.store().readValue(partition.id, key, Work.FOREGROUND, deadlineNanos(shard), read);
    }
  }

  /** The store shows the pages that it has yet to sync too. */
  private static void readPages(Home home, byte[] key, boolean needsValue, Taker taker) {
    PageReader reader = taker.reader();
    PagedValues.Layout layout = reader.layout();
    if (layout == null) {
      take(home, key, needsValue, taker); // A plain write has come meanwhile.
      return;
    }
    BitSet numbers = needsValue ? reader.pagesFor(layout, taker.commands()) : new BitSet();
    long deadlineNanos = deadlineNanos(home.partition.shard);
    reader.read(layout, numbers, Work.FOREGROUND, deadlineNanos, base -> hand(base, taker));
  }

  private static void hand(@Nullable Base base, Taker taker) {
    if (base == null) {
      taker.unreadable();
    } else {
      taker.take(base);
    }
  }

  private static long deadlineNanos(ShardContext shard) {
    return shard.now() + shard.settings().retryInterval().toNanos();
  }
}
