package io.steadytail.replica.catchup;

import io.steadytail.replica.partition.ShardContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Copies many partitions from one shard abreast, so that it can read its log in large pieces.
 *
 * <p>One partition's values lie far apart in that log. But the values that all partitions got in
 * one range of sequence numbers lie close together, and stay so when they are cleaned. So the
 * convoy goes through the source's history one such range at a time, which is a {@link Leg}. While
 * one leg is shipped, the next is listed and the last is finished.
 *
 * <p>It only moves cursors. An ordinary pull follows, and alone decides that a replica is whole.
 */
final class Convoy {
  /** About how many entries a leg lists. They wait on the heap for their values. */
  static final int LEG_ENTRIES = 65_536;

  private static final int MAX_RIDERS = 2048;
  private static final int MAX_WAITS_FOR_COMPANY = 10;

  private final ShardContext shard;

  /** Those who come once it has left take the next trip. */
  private final List<Rider> waiting = new ArrayList<>();

  private boolean busy;

  Convoy(ShardContext shard) {
    this.shard = shard;
  }

  void join(Rider rider) {
    waiting.add(rider);
    if (!busy) {
      busy = true;
      gather(0, 0);
    }
  }

  /** A start's partitions fence within moments of each other. */
  private void gather(int waits, int seen) {
    if (waiting.size() > seen && waits < MAX_WAITS_FOR_COMPANY) {
      int now = waiting.size();
      long pauseNanos = shard.settings().retryInterval().toNanos() / 4;
      shard.loop().schedule(pauseNanos, () -> gather(waits + 1, now));
      return;
    }
    List<Rider> first = waiting.subList(0, Math.min(waiting.size(), MAX_RIDERS));
    List<Rider> riders = List.copyOf(first);
    first.clear();
    if (riders.size() == 1) {
      riders.getFirst().leave(false);
    }
    step(riders, null, null);
  }

  private void step(List<Rider> riders, @Nullable Leg listed, @Nullable Leg shipped) {
    waiting.removeIf(rider -> !rider.isAboard());
    List<Rider> going =
        riders.stream().filter(rider -> rider.isAboard() && !rider.isListedToHead).toList();
    if (going.isEmpty() && listed == null && shipped == null) {
      busy = !waiting.isEmpty();
      if (busy) {
        gather(0, 0);
      }
      return;
    }
    Leg next = going.isEmpty() ? null : new Leg(shard);
    int stages = (next == null ? 0 : 1) + (listed == null ? 0 : 1) + (shipped == null ? 0 : 1);
    Countdown all = new Countdown(stages, () -> step(going, next, listed));
    if (next != null) {
      next.list(going, all::tick);
    }
    if (listed != null) {
      listed.ship(all::tick);
    }
    if (shipped != null) {
      shipped.finish(all::tick);
    }
    all.tick();
  }
}
