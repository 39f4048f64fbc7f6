package io.steadytail.replica.serve;

import io.steadytail.engine.Entry;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.slot.Claim;
import java.util.function.Consumer;

/**
 * Holds back a read that would show a key as expired while a round may still renew it (C8).
 *
 * <p>That round is nearly always under way, and a rival would only delay it. So the read first
 * waits for it, then starts an empty round, and in the end abstains.
 */
final class Pins {
  private static final long LOOK_AGAIN_NANOS = 1_000_000;
  private static final long CLOSE_AFTER_NANOS = 10_000_000;
  private static final long ABSTAIN_AFTER_NANOS = 50_000_000;

  private final ShardContext shard;
  private final Changes changes;

  Pins(ShardContext shard, Changes changes) {
    this.shard = shard;
    this.changes = changes;
  }

  /** Whether a key that has an expiry tombstone, or is due for one, must not be shown. */
  static boolean hides(Partition partition, Entry entry, boolean due) {
    return (due || entry.version().isExpiry())
        && (partition.records.pins(entry.key())
            || partition.slots.isClaimed(entry.key())
            || partition.reservations.mayLackAResultOf(entry));
  }

  /** Whether a read of a hidden key should wait a little longer. */
  boolean isWorthWaiting(Partition partition, byte[] key, long arrivedNanos) {
    long waitedNanos = shard.now() - arrivedNanos;
    if (waitedNanos >= CLOSE_AFTER_NANOS) {
      changes.close(partition, key);
    }
    return waitedNanos < ABSTAIN_AFTER_NANOS;
  }

  /** The same for a request that a transaction's claim holds up (S7). */
  boolean isWorthWaiting(Partition partition, byte[] key, Claim claim, long arrivedNanos) {
    if (claim.isDecided()) {
      shard.store().commitSoon();
      return shard.now() - arrivedNanos < ABSTAIN_AFTER_NANOS;
    }
    return isWorthWaiting(partition, key, arrivedNanos);
  }

  /** An event for {@link Holdups#await}: the claim has ended, or is worth another look. */
  Consumer<Runnable> endOf(Claim claim) {
    return task -> {
      claim.afterwards(task);
      Runnable lookAgain =
          () -> {
            if (claim.cancel(task)) {
              task.run();
            }
          };
      shard.loop().schedule(CLOSE_AFTER_NANOS, lookAgain);
    };
  }

  /** An event for {@link Holdups#await}. */
  Consumer<Runnable> aMomentLater() {
    return task -> shard.loop().schedule(LOOK_AGAIN_NANOS, task);
  }
}
