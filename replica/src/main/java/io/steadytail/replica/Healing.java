package io.steadytail.replica;

import io.steadytail.core.Item;
import io.steadytail.core.Limits;
import io.steadytail.core.Version;
import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Entry;
import io.steadytail.engine.Integrity;
import io.steadytail.engine.Store;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.replica.paged.PartCopies;
import io.steadytail.replica.partition.Ingest;
import io.steadytail.replica.partition.ItemSource;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.KeyCopy;
import io.steadytail.replica.peer.PeerMessage.Exchange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One pass over a replica's damaged values and hidden records, which fetches them from its peers,
 * many at a time. Their versions count meanwhile (R9).
 */
final class Healing {
  private static final int FETCH_BYTES = 64 << 10;

  static final int MOST_KEYS_NAMED = 100;

  /**
   * Why some value can't be healed, although every peer has answered.
   *
   * @param unreadable the first keys that no member can read, which an operator must settle
   */
  record Obstacle(Stage stage, List<Integer> nodes, List<byte[]> unreadable) {
    /** Whether it says more than catch-up does. */
    boolean outranks(Replica replica) {
      return stage == Stage.WAITING_FOR_OPERATOR
          || replica.catchUp.describe().stage() == Stage.MENDING_DAMAGE;
    }
  }

  /**
   * An operator's word that this disk's damaged values may be given up.
   *
   * @param removed the removed nodes that were named with this one
   * @param keepers the nodes that had a copy of the partition then (R11)
   */
  record Permission(List<Integer> removed, List<Integer> keepers) {
    static final Permission NONE = new Permission(List.of(), List.of());
  }

  private final Replica replica;
  private final Permission permission;
  private final Partition partition;
  private final ShardContext shard;
  private final Store store;
  private final Consumer<@Nullable Obstacle> done;

  /** Where the store keeps those that it is at: the partition, and then its hidden one. */
  private int place;

  private final List<byte[]> unreadable = new ArrayList<>();
  private boolean outOfRoom;
  private @Nullable Obstacle obstacle;

  /** Some damaged values, and what the peers that were asked so far have said of them. */
  private static final class Batch {
    final List<Entry> left;
    final int asked;
    final Runnable done;

    /** Those that are removed or known bad. */
    final SortedSet<Integer> lostDisks = new TreeSet<>();

    /** Those that answered, but may have a copy that they did not send. */
    final SortedSet<Integer> unsure = new TreeSet<>();

    boolean allAnswered = true;
    boolean keepersAnswered = true;

    Batch(List<Entry> damaged, Runnable done) {
      left = new ArrayList<>(damaged);
      asked = damaged.size();
      this.done = done;
    }
  }

  Healing(Replica replica, Permission permission, Consumer<@Nullable Obstacle> done) {
    this.replica = replica;
    this.permission = permission;
    this.partition = replica.partition;
    this.shard = partition.shard;
    this.store = shard.store();
    this.done = done;
    place = partition.id;
  }

  void start() {
    healAfter(0);
  }

  private void healAfter(long sequence) {
    Integrity.Damaged page =
        store.integrity().damagedAfter(place, sequence, Body.Fetch.MAX_KEYS, FETCH_BYTES);
    Runnable next =
        () -> {
          if (partition.isClosed() || outOfRoom || (page.last() && isAtRecords())) {
            done.accept(obstacle);
          } else if (page.last()) {
            place = partition.records.id;
            healAfter(0);
          } else {
            healAfter(page.reached());
          }
        };
    heal(page.entries(), () -> store.whenDurable(() -> shard.loop().execute(next)));
  }

  private void heal(List<Entry> damaged, Runnable then) {
    List<Integer> sources = partition.sources();
    // Half of the partitions begin with each peer.
    ask(new Batch(damaged, then), partition.id % 2 == 0 ? sources : sources.reversed());
  }

  private void ask(Batch batch, List<Integer> sources) {
    batch.left.removeIf(entry -> !isCurrent(entry));
    if (batch.left.isEmpty() || outOfRoom) {
      batch.done.run();
      return;
    }
    if (sources.isEmpty()) {
      askKeepers(batch, keepersFor(batch));
      return;
    }
    int source = sources.getFirst();
    List<byte[]> keys = batch.left.stream().map(Entry::key).toList();
    PartCopies.Source peer = (body, heard) -> partition.call(source, body, heard);
    Consumer<@Nullable Exchange> answered =
        answer -> hear(batch, source, answer, () -> ask(batch, sources.subList(1, sources.size())));
    paced(
        batch,
        isAtRecords()
            ? () -> peer.call(new Body.FetchRecords(keys, Work.REPAIR), answered)
            : () ->
                partition.copies.fetch(
                    peer, new Body.Fetch(keys, Work.REPAIR), _ -> true, answered));
  }

  /** A kept copy serves no records, since none of them holds an acknowledged write. */
  private List<Integer> keepersFor(Batch batch) {
    if (isAtRecords() || !isAccepted(batch.lostDisks)) {
      return List.of();
    }
    return permission.keepers().stream()
        .filter(node -> node != shard.self())
        .filter(node -> !partition.sources().contains(node) || batch.lostDisks.contains(node))
        .toList();
  }

  private void askKeepers(Batch batch, List<Integer> keepers) {
    if (keepers.isEmpty() || batch.left.isEmpty()) {
      rereadOwn(batch, 0);
      return;
    }
    int keeper = keepers.getFirst();
    var fetch = new Body.Fetch(batch.left.stream().map(Entry::key).toList(), Work.REPAIR);
    Consumer<@Nullable Exchange> answered =
        answer -> {
          hearKeeper(batch, keeper, answer);
          askKeepers(batch, keepers.subList(1, keepers.size()));
        };
    PartCopies.Source kept = (body, heard) -> partition.callKeeper(keeper, body, heard);
    paced(batch, () -> partition.copies.fetch(kept, fetch, this::countsHere, answered));
  }

  /** Takes only the very versions that count here already, so no old copy can change a key. */
  private void hearKeeper(Batch batch, int keeper, @Nullable Exchange answer) {
    if (answer == null || !(answer.body() instanceof Body.Items kept)) {
      batch.keepersAnswered = false;
      return;
    }
    if (!kept.complete()) {
      batch.unsure.add(keeper);
    }
    for (Item item : kept.items()) {
      if (countsHere(item)) {
        take(batch, new KeyCopy(item, null), new ItemSource.Copy(answer.standing()));
      }
    }
  }

  private boolean countsHere(Item item) {
    return item.version().equals(store.newestAccepted(place, item.key()));
  }

  private void paced(Batch batch, Runnable fetch) {
    long bytes = batch.left.stream().mapToLong(Entry::valueBytes).sum();
    shard.debt().note(Work.REPAIR, false, false);
    shard.pacer().submit(Work.REPAIR, new Cost(0, 0, bytes, bytes), fetch);
  }

  private void hear(Batch batch, int source, @Nullable Exchange answer, Runnable then) {
    Body.Copies fetched = answer == null ? null : copiesIn(answer.body());
    if (shard.peers().isRemoved(source)) {
      batch.lostDisks.add(source);
      then.run();
    } else if (answer == null || fetched == null) {
      batch.allAnswered = false;
      then.run();
    } else {
      if (!partition.isGood(answer.standing())) {
        batch.lostDisks.add(source);
      }
      if (!fetched.complete()) {
        batch.unsure.add(source);
      }
      List<Item> items =
          fetched.copies().stream().map(KeyCopy::item).filter(Objects::nonNull).toList();
      partition.ingest.corroborate(
          source,
          answer.standing(),
          items,
          from -> {
            fetched.copies().forEach(copy -> take(batch, copy, from));
            then.run();
          });
    }
  }

  private static Body.@Nullable Copies copiesIn(Body answer) {
    return switch (answer) {
      case Body.Items(List<Item> items, boolean complete) ->
          new Body.Copies(items.stream().map(item -> new KeyCopy(item, null)).toList(), complete);
      case Body.Copies copies -> copies;
      default -> null;
    };
  }

  private void take(Batch batch, KeyCopy copy, ItemSource from) {
    Item item = isAtRecords() ? copy.record() : copy.item();
    for (int i = 0; item != null && i < batch.left.size(); i++) {
      Entry damaged = batch.left.get(i);
      if (Arrays.equals(damaged.key(), item.key()) && item.version().isAtLeast(damaged.version())) {
        Ingest.Result result = partition.ingest.take(copy, from, Work.REPAIR);
        if (result.isRefusal()) {
          batch.allAnswered = false;
        } else {
          // If the store is too busy for it, the next pass asks again.
          note(result);
          batch.left.remove(i);
        }
        return;
      }
    }
  }

  /** The cache may have a value that the disk has lost, and a read error may have passed. */
  private void rereadOwn(Batch batch, int next) {
    if (next == batch.left.size() || !partition.isWhole()) {
      judge(batch);
      return;
    }
    Entry entry = batch.left.get(next);
    if (entry.type().isPaged() && entry.valueBytes() > Limits.MAX_CHANGED_VALUE_BYTES) {
      rereadOwn(batch, next + 1); // No batch could hold it.
      return;
    }
    store.readValue(
        place,
        entry.key(),
        Work.REPAIR,
        Long.MAX_VALUE,
        value -> {
          if (value == null) {
            rereadOwn(batch, next + 1);
            return;
          }
          if (partition.isWhole() && isCurrent(entry)) {
            Item item = entry.with(value);
            KeyCopy copy = isAtRecords() ? new KeyCopy(null, item) : new KeyCopy(item, null);
            note(partition.ingest.take(copy, ItemSource.OWN, Work.REPAIR));
          }
          batch.left.remove(next);
          rereadOwn(batch, next);
        });
  }

  /** Decides about the values that nobody has sent. */
  private void judge(Batch batch) {
    List<Entry> left = batch.left.stream().filter(this::isCurrent).toList();
    if (left.isEmpty() || !batch.allAnswered) {
      batch.done.run();
    } else if (batch.unsure.isEmpty()) {
      giveUp(
          left.stream().filter(entry -> store.integrity().isValueLost(place, entry.key())).toList(),
          batch);
      batch.done.run();
    } else if (batch.asked > 1) {
      // An answer doesn't say which of the keys it is unsure of.
      healSingly(left, batch.done);
    } else {
      noteUnreadable(left.getFirst(), batch.unsure);
      batch.done.run();
    }
  }

  /** Takes the values that are gone from this disk, and that no peer has. */
  private void giveUp(List<Entry> lost, Batch batch) {
    SortedSet<Integer> lostDisks = batch.lostDisks;
    if (lost.isEmpty()) {
      return;
    }
    if (lostDisks.isEmpty()) {
      forget(lost);
    } else if (isAccepted(lostDisks) && batch.keepersAnswered) {
      // A removed peer never catches up, and is not replaced while this replica is damaged.
      forget(lost);
      partition.accepted.acceptOwnDisk();
    } else {
      // A peer with a lost disk can't catch up without the value, and the value can't be given up
      // until that peer has. Those two may have acknowledged it, so only an operator can end that.
      lostDisks.add(shard.self());
      obstacle = new Obstacle(Stage.WAITING_FOR_OPERATOR, List.copyOf(lostDisks), List.of());
    }
  }

  private boolean isAccepted(SortedSet<Integer> lostDisks) {
    return !lostDisks.isEmpty() && permission.removed().containsAll(lostDisks);
  }

  private void noteUnreadable(Entry entry, SortedSet<Integer> unsure) {
    if (!isAtRecords() && unreadable.size() < MOST_KEYS_NAMED) {
      unreadable.add(entry.key());
    }
    if (obstacle == null || obstacle.stage() == Stage.MENDING_DAMAGE) {
      obstacle = new Obstacle(Stage.MENDING_DAMAGE, List.copyOf(unsure), List.copyOf(unreadable));
    }
  }

  private void healSingly(List<Entry> damaged, Runnable then) {
    if (damaged.isEmpty()) {
      then.run();
    } else {
      heal(damaged.subList(0, 1), () -> healSingly(damaged.subList(1, damaged.size()), then));
    }
  }

  /**
   * No other disk got these writes, so nobody was told that they are saved, or else their loss is
   * accepted. But our own votes for them may still be on their way, and only a new fence voids
   * those.
   */
  private void forget(List<Entry> lost) {
    // A lost item may have replaced an older one, which must be pulled again.
    partition.state.markDamaged();
    partition.save();
    // A record must not outlive its item (C7).
    partition.records.dropAll();
    lost.forEach(entry -> store.integrity().forget(place, entry.key()));
    replica.startOver();
  }

  private void note(Ingest.Result result) {
    shard.counters().add(Event.VALUES_HEALED, result == Ingest.Result.STORED ? 1 : 0);
    outOfRoom |= result.isFull();
  }

  private boolean isCurrent(Entry damaged) {
    Version newest = store.newestAccepted(place, damaged.key());
    return !partition.isClosed() && newest.equals(damaged.version());
  }

  private boolean isAtRecords() {
    return place == partition.records.id;
  }
}
