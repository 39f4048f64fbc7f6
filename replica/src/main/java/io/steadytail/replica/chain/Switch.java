package io.steadytail.replica.chain;

import io.steadytail.core.Version;
import io.steadytail.engine.Entry;
import io.steadytail.protocol.map.Slots;
import io.steadytail.replica.partition.HeldRecords;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.peer.ChainMessage.Base;
import io.steadytail.replica.peer.ChainMessage.Offer;
import io.steadytail.replica.peer.ChainMessage.Pulled;
import io.steadytail.replica.peer.Cursor;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A slot's first entry that names a key is its switch from rounds (S14). Its home and second have
 * no open record there, and their claims keep out further steps. So no round is chosen but not yet
 * committed, and since they have had the same records, both have every result. Any open record
 * elsewhere is void.
 *
 * <p>An empty entry does not switch. It can therefore close a claim at once, and free the rounds
 * that must close a record first.
 */
final class Switch {
  private static final int DROPPED_PER_TICK = 64;

  private Switch() {}

  /** Zero once the slot has switched, and empty while this replica can't take part in that. */
  static OptionalLong sumOfRecords(Partition partition, int slot) {
    HeldRecords records = partition.records;
    if (partition.slots.of(slot).isSwitched()) {
      return OptionalLong.of(0);
    }
    boolean isSettled =
        records.areAllDurable()
            && (records.isEmpty() || partition.isWhole())
            && records.open(Integer.MAX_VALUE).stream()
                .noneMatch(record -> Slots.of(record.key()) == slot);
    return isSettled
        ? OptionalLong.of(partition.shard.store().replication().versionSum(records.id))
        : OptionalLong.empty();
  }

  /** For an offer that is sent now. Null if it can't help, or a record has come since the draft. */
  static @Nullable Pulled pulledFrom(Partition partition, int second, Offer offer) {
    boolean matters = !partition.slots.of(offer.slot()).isSwitched();
    for (Base base : offer.bases()) {
      matters |= base.record() != null;
    }
    return matters && hasNoLaterRecord(partition, offer)
        ? new Pulled(partition.records.lastSequence(), cursorInto(partition, second))
        : null;
  }

  /**
   * Whether the home of a new entry knows of every round that this second does. Each purges by its
   * own marks, so their records may differ for as long as the third is away. Their cursors tell
   * then.
   */
  static boolean agrees(Partition partition, int home, Offer offer) {
    OptionalLong own = sumOfRecords(partition, offer.slot());
    Pulled pulled = offer.pulled();
    boolean haveHadTheSame =
        pulled != null
            && pulled.cursor() >= partition.records.lastSequence()
            && cursorInto(partition, home) >= pulled.lastRecord();
    return own.isPresent()
        && (haveHadTheSame
            || (own.getAsLong() == offer.records() && hasNoLaterRecord(partition, offer)));
  }

  private static boolean hasNoLaterRecord(Partition partition, Offer offer) {
    for (Base base : offer.bases()) {
      Version shown = base.record();
      if (shown != null && !shown.isAtLeast(partition.records.newestRank(base.key()))) {
        return false;
      }
    }
    return true;
  }

  /** One from an earlier fence may be into a disk that is gone. */
  private static long cursorInto(Partition partition, int node) {
    Cursor cursor = partition.state.cursorInto(node);
    return cursor.fenceRank() == partition.state.fence().rank() ? cursor.position().sequence() : -1;
  }

  static void dropVoidRecords(Partition partition) {
    HeldRecords records = partition.records;
    if (records.isEmpty()
        || records.open(Integer.MAX_VALUE).stream().noneMatch(each -> isVoid(partition, each))) {
      return;
    }
    var replication = partition.shard.store().replication();
    replication.purge(
        records.id,
        replication.head().sequence(),
        replication.roomToPurge(DROPPED_PER_TICK),
        record -> isVoid(partition, record));
  }

  private static boolean isVoid(Partition partition, Entry record) {
    return HeldRecords.isOpen(record)
        && partition.slots.of(Slots.of(record.key())).isDurablySwitched();
  }
}
