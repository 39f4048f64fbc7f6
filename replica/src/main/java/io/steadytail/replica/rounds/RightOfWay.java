package io.steadytail.replica.rounds;

import io.steadytail.core.Item;
import io.steadytail.core.Loop;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.peer.Ballot;
import io.steadytail.replica.peer.KeyCopy;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * Has a key's rival proposers take turns. A prepare voids the round that is under way, so a replica
 * that knows of one waits for its commit, or until that is overdue. No answer depends on this.
 */
final class RightOfWay {
  /** A round that has lasted this many usual ones has probably been given up. */
  private static final int OVERDUE_ROUNDS = 3;

  private final Partition partition;
  private final Promises promises;
  private final RoundTime usual;
  private final Map<ByteBuffer, Waiter> waiters = new HashMap<>();

  private record Waiter(Loop.Timer timer, Runnable goOn) {}

  /** How long a shard has lately waited from a promise to its commit, whoever proposed. */
  static final class RoundTime {
    private long nanos;
    private long timedNanos;

    /** All the rounds that one stall held up are one piece of evidence. */
    private void record(long promisedNanos, long now) {
      long tookNanos = now - promisedNanos;
      if (nanos == 0 || promisedNanos - timedNanos >= 0) {
        nanos = nanos == 0 ? tookNanos : nanos + (tookNanos - nanos) / 8;
        timedNanos = now;
      }
    }
  }

  RightOfWay(Partition partition, Promises promises, RoundTime usual) {
    this.partition = partition;
    this.promises = promises;
    this.usual = usual;
  }

  void onCommit(KeyCopy result) {
    Item record = result.record();
    if (record != null) {
      onCommit(record.key(), Ballot.of(record.version()).number());
    }
  }

  private void onCommit(byte[] key, long number) {
    Promises.Promise promise = promises.of(key);
    if (promise != null && promise.number > number) {
      return; // A later round is under way.
    }
    if (promise != null && !promise.committed) {
      promise.committed = true;
      if (promise.number == number) {
        usual.record(promise.madeNanos, partition.shard.now());
      }
    }
    Waiter waiter = waiters.isEmpty() ? null : waiters.remove(ByteBuffer.wrap(key));
    if (waiter != null) {
      waiter.timer().cancel();
      partition.shard.loop().execute(waiter.goOn());
    }
  }

  /**
   * Whether a rival's round is under way. If so, {@code goOn} runs after it.
   *
   * @param cutInBy the ballot number that has just voided this replica's round, or zero. Only the
   *     third replica may have heard its prepare
   * @param leastNanos what a round is known to take, whatever the last commits took
   */
  boolean yields(byte[] key, long cutInBy, long leastNanos, Runnable goOn) {
    Promises.Promise promise = promises.of(key);
    long nanos = OVERDUE_ROUNDS * Math.max(usual.nanos, leastNanos);
    nanos = Math.min(nanos, partition.shard.settings().retryInterval().toNanos());
    if (promise != null && promise.number >= cutInBy) {
      nanos = isOfARivalAtWork(promise) ? promise.madeNanos + nanos - partition.shard.now() : 0;
    } else if (cutInBy == 0) {
      nanos = 0;
    }
    if (nanos <= 0) {
      return false;
    }
    ByteBuffer name = ByteBuffer.wrap(key);
    Runnable overdue =
        () -> {
          waiters.remove(name);
          goOn.run();
        };
    waiters.put(name, new Waiter(partition.shard.loop().schedule(nanos, overdue), goOn));
    return true;
  }

  private boolean isOfARivalAtWork(Promises.Promise promise) {
    int place = (int) (promise.number % 3);
    return !promise.committed
        && place != partition.place()
        && partition.reaches(partition.state.placement().members().get(place));
  }
}
