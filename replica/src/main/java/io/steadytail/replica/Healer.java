package io.steadytail.replica;

import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Entry;
import io.steadytail.engine.Records;
import io.steadytail.engine.Store;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.KeyCopy;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refetches damaged values and hidden records from peers, one at a time. Their versions count
 * meanwhile (R9).
 */
final class Healer {
  /** Damage beyond this is dropped here, and found again by the next read or scrub. */
  private static final int MAX_WAITING = 4096;

  private final ShardContext shard;
  private final Store store;
  private final Queue<Damage> waiting = new ArrayDeque<>();
  private boolean busy;

  /** By partition, the lost disks on which a value that is lost here too may have been. */
  private final Map<Integer, Deadlock> deadlocks = new TreeMap<>();

  private record Deadlock(Damage damage, List<Integer> lostDisks, long sinceNanos) {}

  /** The store names the place: a partition, or its hidden one. */
  private record Damage(Replica replica, int place, byte[] key, Version version) {
    boolean isOfRecord() {
      return Records.isRecords(place);
    }
  }

  /** A peer's answer: its copy, if it sent one, and whether it otherwise has none. */
  private record Fetched(KeyCopy copy, boolean complete) {
    static @Nullable Fetched of(Body answer) {
      KeyCopy none = new KeyCopy(null, null);
      return switch (answer) {
        case Body.Items(List<Item> items, boolean complete) ->
            new Fetched(items.isEmpty() ? none : new KeyCopy(items.getFirst(), null), complete);
        case Body.Copies(List<KeyCopy> copies, boolean complete) ->
            new Fetched(copies.isEmpty() ? none : copies.getFirst(), complete);
        default -> null;
      };
    }
  }

  Healer(ShardContext shard) {
    this.shard = shard;
    this.store = shard.store();
  }

  void report(Replica replica, int place, byte[] key) {
    Entry entry = store.get(place, key);
    if (entry != null
        && waiting.size() < MAX_WAITING
        && waiting.stream()
            .noneMatch(
                known ->
                    Arrays.equals(known.key(), key) && known.version().equals(entry.version()))) {
      waiting.add(new Damage(replica, place, key, entry.version()));
      tick();
    }
  }

  void tick() {
    Damage damage = waiting.peek();
    if (!busy && damage != null) {
      busy = true;
      shard
          .loop()
          .execute(() -> ask(damage, damage.replica().partition.sources(), true, List.of()));
    }
  }

  /**
   * A peer with a lost disk can't catch up without the value, and the value can't be given up until
   * that peer has. It may have been acknowledged by those two, so only an operator can end that.
   */
  List<ShardStatus.Behind> waits() {
    return deadlocks.values().stream().map(this::describe).toList();
  }

  private ShardStatus.Behind describe(Deadlock deadlock) {
    Partition partition = deadlock.damage().replica().partition;
    return new ShardStatus.Behind(
        partition.id,
        ShardStatus.Stage.WAITING_FOR_OPERATOR,
        with(deadlock.lostDisks(), shard.self()),
        partition.votes(),
        0,
        (shard.now() - deadlock.sinceNanos()) / 1_000_000,
        partition.state.bad,
        store.size(partition.id).values());
  }

  /**
   * @param nobodyHasIt whether each peer asked so far is removed, or has nothing as new
   * @param lostDisks those of them that are removed or known bad
   */
  private void ask(
      Damage damage, List<Integer> sources, boolean nobodyHasIt, List<Integer> lostDisks) {
    Partition partition = damage.replica().partition;
    if (partition.isClosed()
        || !store.newestAccepted(damage.place(), damage.key()).equals(damage.version())) {
      finish();
    } else if (!sources.isEmpty()) {
      int source = sources.getFirst();
      partition.call(
          source,
          damage.isOfRecord()
              ? new Body.FetchRecords(List.of(damage.key()), Work.REPAIR)
              : new Body.Fetch(List.of(damage.key()), Work.REPAIR),
          answer -> {
            boolean lacksIt = shard.peers().isRemoved(source);
            boolean isLost = lacksIt || (answer != null && !partition.isGood(answer.standing()));
            Fetched fetched = answer == null ? null : Fetched.of(answer.body());
            if (answer != null && fetched != null) {
              KeyCopy copy = fetched.copy();
              if (!(damage.isOfRecord() ? copy.rank() : copy.version())
                  .isAtLeast(damage.version())) {
                lacksIt = fetched.complete();
              } else if (partition.mayTakeFrom(answer.standing())
                  && partition.records.put(copy, Work.REPAIR) == Store.Put.ACCEPTED) {
                shard.counters().add(Event.VALUES_HEALED, 1);
                finish();
                return;
              }
            }
            ask(
                damage,
                sources.subList(1, sources.size()),
                nobodyHasIt && lacksIt,
                isLost ? with(lostDisks, source) : lostDisks);
          });
    } else if (nobodyHasIt && lostDisks.isEmpty()) {
      if (store.integrity().isValueLost(damage.place(), damage.key())) {
        forget(damage);
      }
      finish();
    } else {
      if (nobodyHasIt && store.integrity().isValueLost(damage.place(), damage.key())) {
        deadlocks.merge(
            partition.id,
            new Deadlock(damage, lostDisks, shard.now()),
            (old, _) -> new Deadlock(damage, lostDisks, old.sinceNanos()));
      } else {
        endDeadlockOf(damage);
      }
      // Tried again at a later tick, behind the others.
      waiting.add(waiting.remove());
      busy = false;
    }
  }

  /**
   * No other disk got this write, so nobody was told that it is saved. But our own vote for it may
   * still be on its way, and only a new fence voids that.
   */
  private void forget(Damage damage) {
    Partition partition = damage.replica().partition;
    // The lost item may have replaced an older one, which must be pulled again.
    partition.state.markDamaged();
    partition.save();
    // A record must not outlive its item (C7).
    partition.records.dropAll();
    store.integrity().forget(damage.place(), damage.key());
    damage.replica().startOver();
  }

  private void finish() {
    endDeadlockOf(waiting.remove());
    busy = false;
    tick();
  }

  private void endDeadlockOf(Damage damage) {
    deadlocks.values().removeIf(deadlock -> deadlock.damage().equals(damage));
  }

  private static List<Integer> with(List<Integer> nodes, int node) {
    return Stream.concat(nodes.stream(), Stream.of(node)).sorted().toList();
  }
}
