package io.steadytail.replica.catchup;

import io.steadytail.core.pace.Work;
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

  /** A start's partitions fence within moments of each other. */
  private static final int MAX_WAITS_FOR_COMPANY = 10;

  /** Moves begin at the leader's pace. Meanwhile those that have a turn are pulled. */
  private static final int MAX_WAITS_FOR_MOVES = 20;

  private static final int FIRST_PAGE_ENTRIES = 8;

  /** Values are taken under their listing's era, so a leg must be much shorter than one. */
  private static final int RETRIES_A_LEG_LASTS = 5;

  private final ShardContext shard;
  private final Work work;
  private final boolean isOfMoves;

  /** Those who come once it has left take the next trip. */
  private final List<Rider> waiting = new ArrayList<>();

  private boolean busy;
  private int pageEntries;

  /** How many more of this trip's values were shipped than were left to be fetched. */
  private long shippedLead;

  Convoy(ShardContext shard, Work work, boolean isOfMoves) {
    this.shard = shard;
    this.work = work;
    this.isOfMoves = isOfMoves;
  }

  void join(Rider rider) {
    waiting.add(rider);
    if (!busy) {
      busy = true;
      gather(0, 0);
    }
  }

  private void gather(int waits, int seen) {
    if (waiting.size() > seen
        && waits < (isOfMoves ? MAX_WAITS_FOR_MOVES : MAX_WAITS_FOR_COMPANY)) {
      int now = waiting.size();
      // It outlasts the pause of those whose first try at a fence came before their links were up.
      long pauseNanos = shard.settings().retryInterval().toNanos() / 2;
      shard.loop().schedule(pauseNanos, () -> gather(waits + 1, now));
      return;
    }
    List<Rider> first = waiting.subList(0, Math.min(waiting.size(), MAX_RIDERS));
    List<Rider> riders = List.copyOf(first);
    first.clear();
    if (riders.size() == 1) {
      riders.getFirst().leave(false);
    }
    pageEntries = FIRST_PAGE_ENTRIES;
    shippedLead = 0;
    step(riders, null, null);
  }

  private void step(List<Rider> riders, @Nullable Leg listed, @Nullable Leg shipped) {
    waiting.removeIf(rider -> !rider.isAboard());
    // Values that lie far apart gain nothing here, and their moves are better finished one by one.
    List<Rider> going =
        isOfMoves && shippedLead < 0
            ? List.of()
            : riders.stream().filter(rider -> rider.isAboard() && !rider.isListedToHead).toList();
    if (going.isEmpty() && listed == null && shipped == null) {
      riders.forEach(rider -> rider.leave(false));
      busy = !waiting.isEmpty();
      if (busy) {
        gather(0, 0);
      }
      return;
    }
    Leg next = going.isEmpty() ? null : new Leg(shard, work, isOfMoves, pageEntries);
    int stages = (next == null ? 0 : 1) + (listed == null ? 0 : 1) + (shipped == null ? 0 : 1);
    Countdown all = new Countdown(stages, () -> step(riders, next, listed));
    if (next != null) {
      next.list(going, all::tick);
    }
    if (listed != null) {
      ship(listed, all::tick);
    }
    if (shipped != null) {
      shipped.finish(all::tick);
    }
    all.tick();
  }

  private void ship(Leg leg, Runnable done) {
    long startNanos = shard.now();
    leg.ship(
        () -> {
          long aimNanos = RETRIES_A_LEG_LASTS * shard.settings().retryInterval().toNanos();
          long fitting = leg.pageEntries() * aimNanos / Math.max(1, shard.now() - startNanos);
          pageEntries = Math.clamp(fitting, 1, LEG_ENTRIES);
          shippedLead += leg.shippedLead();
          done.run();
        });
  }
}
