package io.steadytail.replica.serve;

import io.steadytail.core.Item;
import io.steadytail.engine.Entry;
import io.steadytail.protocol.quorum.Time;
import io.steadytail.replica.partition.Partition;
import org.jspecify.annotations.Nullable;

/** What a vote may say of a value whose time is up, or may be (R7, R16, C8). */
final class Expiring {
  private Expiring() {}

  /**
   * The time that a vote on an expiring value, or for a write, shows. On a standby it stops just
   * short of the value's end. It has no say there in a write, since a mirror's carry their own.
   */
  static Time shown(Partition partition, @Nullable Entry entry, boolean toWrite) {
    Time now = partition.time.shown();
    if (partition.endsLives()) {
      return now;
    } else if (toWrite) {
      return Time.UNKNOWN;
    }
    return entry != null && entry.hasExpiredBy(now.millis())
        ? new Time(entry.expiresAtMillis() - 1, now.settled())
        : now;
  }

  /** If the time may have come and is not yet proven, the coordinator asks again. */
  static boolean isDue(Partition partition, Entry entry, Time now) {
    boolean due = partition.endsLives() && entry.hasExpiredBy(partition.time.agreedMillis());
    if (!due && entry.hasExpiredBy(now.millis())) {
      partition.time.askPeers();
    }
    return due;
  }

  /** A pin is acknowledged before it is durable. None is taken once the value has been expired. */
  static boolean mayBeRenewed(Partition partition, Entry due) {
    return !partition.records.isDurable(due.key());
  }

  static Entry tombstoneOf(Entry due) {
    return new Entry(due.key(), due.version().expired(), Item.NEVER, Entry.TOMBSTONE);
  }

  /** Whether a later plain write's value has taken its place, and expires too. */
  static boolean hasSuccessor(Partition partition, Entry due) {
    Entry held = partition.shard.store().get(partition.id, due.key());
    return held != null
        && held.hasExpiry()
        && held.version().step() == 0
        && held.version().isAtLeast(due.version().expired());
  }
}
