package io.steadytail.replica.serve;

import io.steadytail.engine.Entry;
import io.steadytail.replica.change.Rounds;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;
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
  private final Rounds rounds;

  Pins(ShardContext shard, Rounds rounds) {
    this.shard = shard;
    this.rounds = rounds;
  }

  /** Whether a key that has an expiry tombstone, or is due for one, must not be shown. */
  static boolean hides(Partition partition, Entry entry, boolean due) {
    return (due || entry.version().isExpiry()) && partition.records.pins(entry.key());
  }

  /** Whether a read of a hidden key should wait a little longer. */
  boolean isWorthWaiting(Partition partition, byte[] key, long arrivedNanos) {
    long waitedNanos = shard.now() - arrivedNanos;
    if (waitedNanos >= CLOSE_AFTER_NANOS) {
      rounds.close(partition, key);
    }
    return waitedNanos < ABSTAIN_AFTER_NANOS;
  }

  /** An event for {@link Holdups#await}. */
  Consumer<Runnable> aMomentLater() {
    return task -> shard.loop().schedule(LOOK_AGAIN_NANOS, task);
  }
}
