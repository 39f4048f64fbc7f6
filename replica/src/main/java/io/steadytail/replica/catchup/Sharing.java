package io.steadytail.replica.catchup;

import io.steadytail.core.Item;
import io.steadytail.core.Limits;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Entry;
import io.steadytail.engine.Group;
import io.steadytail.engine.Position;
import io.steadytail.engine.Replication;
import io.steadytail.engine.Store;
import io.steadytail.protocol.map.Slots;
import io.steadytail.replica.partition.ItemSource;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.PeerMessage.Exchange;
import io.steadytail.replica.peer.Standing;
import io.steadytail.replica.peer.Unshared;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a peer from copying part of a transaction that only this disk has, which the loss of this
 * disk would make final (S13). An answer with items waits until two disks have each transaction
 * that it may show, or until the caller, if it is a member, has been sent all their keys in one
 * batch.
 */
final class Sharing {
  private static final int WAITS_PER_RETRY_INTERVAL = 10;
  private static final int PAGE_KEYS = 1024;

  private final Partition partition;
  private final Store store;
  private final int caller;
  private final Consumer<Boolean> done;
  private final long headSequence;
  private final SequencedMap<Integer, Unshared> open;
  private int awaited;

  /** Another disk has what this one had logged up to here. */
  private long pulledSequence;

  private boolean hasAsked;

  private Sharing(
      Partition partition,
      int caller,
      SequencedMap<Integer, Unshared> open,
      Consumer<Boolean> done) {
    this.partition = partition;
    this.store = partition.shard.store();
    this.caller = caller;
    this.open = open;
    this.done = done;
    headSequence = store.replication().head().sequence();
  }

  /** Call it once the answer has been read. {@code done} gets whether that may be sent. */
  static void before(Partition partition, Exchange call, Consumer<Boolean> done) {
    SequencedMap<Integer, Unshared> open =
        switch (call.body()) {
          case Body.ListChanges list when list.purpose() == Body.Purpose.VOTE -> new TreeMap<>();
          case Body.PageRequest _ -> partition.slots.unshared();
          case Body.Fetch fetch -> partition.slots.unshared(fetch.keys());
          case Body.FetchRecords fetch -> partition.slots.unshared(fetch.keys());
          case Body.FetchPart fetch -> partition.slots.unshared(List.of(fetch.ask().key()));
          default -> new TreeMap<>();
        };
    if (open.isEmpty()) {
      done.accept(true);
    } else {
      new Sharing(partition, call.from(), open, done).ask();
    }
  }

  /** The receiver's side. Whatever it answers is durable by then. */
  static void serve(Partition partition, Exchange call, Consumer<Body.Answer> answer) {
    Store store = partition.shard.store();
    if (call.body() instanceof Body.AskPositions(List<Integer> slots)) {
      Supplier<Body.Answer> positions =
          () ->
              new Body.Positions(
                  slots.stream().map(slot -> partition.slots.of(slot).durablePosition()).toList());
      if (slots.stream()
          .map(partition.slots::of)
          .allMatch(log -> log.durablePosition() == log.position())) {
        answer.accept(positions.get());
      } else {
        store.commitSoon();
        store.whenDurable(() -> answer.accept(positions.get()));
      }
    } else if (call.body() instanceof Body.Bundle(int slot, long position, List<Item> items)) {
      var source = new ItemSource.Copy(call.standing());
      if (!partition.ingest.admits(source)) {
        answer.accept(
            new Body.Positions(List.of(0L))); // It will take nothing of the answer either.
      } else if (partition.slots.of(slot).takeBundle(position, items, source)) {
        store.commitSoon();
        store.whenDurable(() -> answer.accept(new Body.Positions(List.of(position))));
      } else {
        answer.accept(new Body.Noted());
      }
    }
  }

  private void ask() {
    List<Integer> slots = List.copyOf(open.keySet());
    Set<Integer> peers = new TreeSet<>(partition.sources());
    peers.removeIf(node -> !partition.reaches(node));
    peers.add(caller);
    awaited = peers.size();
    for (int node : peers) {
      partition.call(node, new Body.AskPositions(slots), answer -> hear(node, slots, answer));
    }
    long nanos = partition.shard.settings().retryInterval().toNanos() / WAITS_PER_RETRY_INTERVAL;
    partition.shard.loop().schedule(nanos, this::endAsking);
  }

  private void hear(int node, List<Integer> slots, @Nullable Exchange answer) {
    if (answer != null
        && !hasAsked
        && answer.body() instanceof Body.Positions(List<Long> positions)
        && positions.size() == slots.size()) {
      for (int i = 0; i < slots.size(); i++) {
        note(node, answer.standing(), slots.get(i), positions.get(i));
      }
      Position cursor = answer.standing().cursor().position();
      if ((node == caller || partition.isGood(answer.standing()))
          && store.replication().hasReached(cursor)) {
        pulledSequence = Math.max(pulledSequence, cursor.sequence());
      }
    }
    if (--awaited == 0 || open.isEmpty()) {
      endAsking();
    }
  }

  /** A newcomer's disk counts only for itself, and so does one that is being rebuilt. */
  private void note(int node, Standing shown, int slot, long position) {
    Unshared asked = open.get(slot);
    if (asked == null || position < asked.position()) {
      return;
    }
    boolean counts = partition.sources().contains(node) && partition.isGood(shown);
    if (counts) {
      partition.slots.of(slot).noteShared(asked, headSequence);
    }
    if (counts || node == caller) {
      open.remove(slot);
    }
  }

  private void endAsking() {
    if (!hasAsked) {
      hasAsked = true;
      sendNextSlot();
    }
  }

  private void sendNextSlot() {
    // No catch-up pulls from a newcomer, so the members might change one of the keys without it.
    if (open.isEmpty() || partition.isClosed() || !partition.sources().contains(caller)) {
      done.accept(open.isEmpty());
      return;
    }
    int slot = open.firstEntry().getKey();
    Unshared asked = open.firstEntry().getValue();
    // A key that a transaction left unchanged keeps its base's earlier place in the log.
    Set<ByteBuffer> later = new HashSet<>();
    changesOf(slot, asked.afterSequence()).forEach(each -> later.add(ByteBuffer.wrap(each.key())));
    Queue<Entry> earlier = changesOf(slot, Math.min(pulledSequence, asked.afterSequence()));
    earlier.removeIf(each -> later.contains(ByteBuffer.wrap(each.key())));
    sendBases(slot, asked, earlier);
  }

  /** These are no results of such a transaction, so they may go first, in any batches. */
  private void sendBases(int slot, Unshared asked, Queue<Entry> bases) {
    bases.removeIf(each -> !isCurrent(each));
    // The keys may have later transactions' results by now, and then they are all among them.
    long position = partition.slots.unshared().getOrDefault(slot, asked).position();
    if (bases.isEmpty()) {
      sendResults(slot, position, changesOf(slot, asked.afterSequence()));
    } else {
      sendBatch(slot, position, bases, _ -> sendBases(slot, asked, bases));
    }
  }

  private boolean isCurrent(Entry listed) {
    Entry held = store.get(partition.id, listed.key());
    return held != null && held.version().equals(listed.version());
  }

  private void sendResults(int slot, long position, Queue<Entry> changes) {
    sendBatch(
        slot,
        position,
        changes,
        answer -> {
          if (!changes.isEmpty()) {
            sendResults(slot, position, changes);
            return;
          }
          List<Long> taken = ((Body.Positions) answer.body()).positions();
          taken.forEach(held -> note(caller, answer.standing(), slot, held));
          open.remove(slot);
          sendNextSlot();
        });
  }

  /** The newest first, so that the first batch has those that no other disk has. */
  private Queue<Entry> changesOf(int slot, long afterSequence) {
    Deque<Entry> changes = new ArrayDeque<>();
    for (long after = afterSequence; ; ) {
      Replication.Changes page = store.replication().changesAfter(partition.id, after, PAGE_KEYS);
      page.entries().stream()
          .filter(entry -> Slots.of(entry.key()) == slot)
          .forEach(changes::addFirst);
      if (page.last()) {
        return changes;
      }
      after = page.next().sequence();
    }
  }

  /** Takes as many from the front as one batch holds. */
  private void sendBatch(int slot, long position, Queue<Entry> changes, Consumer<Exchange> stored) {
    List<byte[]> keys = new ArrayList<>();
    for (long bytes = 0; !changes.isEmpty() && keys.size() < Group.MAX_ITEMS; ) {
      Entry held =
          Objects.requireNonNullElse(
              store.get(partition.id, changes.element().key()), changes.element());
      if (ValueFetch.mostBytesOf(held) > Limits.MAX_VALUE_BYTES) {
        changes.remove(); // No batch can hold this collection, and no transaction changes it.
        continue;
      }
      bytes += held.key().length + ValueFetch.mostBytesOf(held);
      if (bytes > Limits.MAX_VALUE_BYTES && !keys.isEmpty()) {
        break;
      }
      keys.add(changes.remove().key());
    }
    Consumer<@Nullable Exchange> onAnswer =
        answer -> {
          if (answer != null && answer.body() instanceof Body.Positions) {
            stored.accept(answer);
          } else {
            done.accept(false);
          }
        };
    new ValueFetch(partition.shard, partition.id, new Body.Fetch(keys, Work.FOREGROUND), true)
        .start(
            partition.shard.now() + partition.shard.settings().retryInterval().toNanos(),
            read -> {
              if (read.complete()) {
                partition.call(caller, new Body.Bundle(slot, position, read.items()), onAnswer);
              } else {
                done.accept(false);
              }
            });
  }
}
