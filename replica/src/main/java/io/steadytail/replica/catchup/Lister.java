package io.steadytail.replica.catchup;

import io.steadytail.engine.Difference;
import io.steadytail.engine.Digest;
import io.steadytail.engine.Digests;
import io.steadytail.engine.FinishLine;
import io.steadytail.engine.Position;
import io.steadytail.engine.Replication;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.FinishLineNote;
import io.steadytail.replica.peer.FinishLineNote.Stage;
import io.steadytail.replica.peer.SlotListing;
import io.steadytail.replica.peer.Stranded;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Makes the pages of peers' pulls. A pull that falls short of the head gets a {@link FinishLine},
 * so that it ends however fast the writes come. See journal/pulls-that-end.md.
 *
 * <p>Invariant: a finish line is called reached only to a caller that has had each of its pages.
 */
final class Lister {
  /** Hashing so many pages of entries takes about as long as listing one. */
  static final int PAGES_COMPARED = 8;

  /** Each peer has a few pulls at most. The rest have been given up. */
  private static final int MOST_OPEN_PER_PARTITION = 8;

  /** The values of one page may be fetched for so long. */
  private static final int RETRIES_A_TICKET_LASTS = 120;

  /** A finish line, and the state of the replica that set it. */
  private static final class Open {
    final FinishLine finishLine;
    final Partition replica;
    final int attempt;
    final long fence;
    long ticket;
    long usedNanos;
    long visited;

    Open(FinishLine finishLine, Partition replica) {
      this.finishLine = finishLine;
      this.replica = replica;
      attempt = replica.attempt();
      fence = replica.stamp().fence();
    }

    boolean holdsFor(Partition present, long after) {
      return replica.equals(present)
          && attempt == present.attempt()
          && fence == present.stamp().fence()
          && finishLine.holdsFrom(after);
    }

    /** Whether to go on to a new one, which then costs at most half as much as this has. */
    boolean hasGained() {
      return 2 * finishLine.putsSinceSet() <= visited + finishLine.overtaken();
    }
  }

  private final ShardContext shard;
  private final Replication history;

  /** By partition, the one that was last used last. */
  private final Map<Integer, List<Open>> open = new TreeMap<>();

  Lister(ShardContext shard) {
    this.shard = shard;
    history = shard.store().replication();
  }

  static int mostCompared(ShardContext shard) {
    return PAGES_COMPARED * shard.settings().pageEntries();
  }

  void tick() {
    long lifeNanos = RETRIES_A_TICKET_LASTS * shard.settings().retryInterval().toNanos();
    for (List<Open> ofOne : open.values()) {
      while (!ofOne.isEmpty() && shard.now() - ofOne.getFirst().usedNanos > lifeNanos) {
        ofOne.removeFirst().finishLine.close();
      }
    }
    open.values().removeIf(List::isEmpty);
  }

  /**
   * The next page of a replica's changes.
   *
   * @param withReceipts whether the chains' positions come with them
   */
  Body.Listing list(Partition replica, Body.ListChanges call, long after, boolean withReceipts) {
    Open current = redeem(replica, call.ticket(), after);
    int limit = limit(call, current);
    if (current != null && current.finishLine.isPassed()) {
      return overtaken(current, call, limit);
    }
    Digests.Compared page = page(replica, call, after, limit);
    if (current != null) {
      current.visited += limit;
      current.finishLine.notePage(page.next().sequence());
      if (!page.last() && !(current.finishLine.isPassed() && current.hasGained())) {
        return shortOfHead(page.left(), page.next(), goOn(current));
      }
      current.finishLine.close();
    }
    if (page.last()) {
      return showingHead(replica, page, FinishLineNote.NONE, withReceipts);
    } else if (call.ticket() == FinishLineNote.NO_TICKET) {
      return shortOfHead(page.left(), page.next(), FinishLineNote.NONE);
    }
    var set = new Open(history.finishLine(replica.id, page.next().sequence()), replica);
    return showingHead(replica, page, new FinishLineNote(Stage.SET, keep(set)), withReceipts);
  }

  /** Null if the range has too many entries, or over a page of them differ. */
  Body.@Nullable Listing compare(
      Partition replica, Digest.Range range, Digest held, boolean withReceipts) {
    int limit = shard.settings().pageEntries();
    Difference left = history.digests.compareRange(replica.id, range, held, mostCompared(shard));
    if (left == null || left.entries().size() > limit || left.records().size() > limit) {
      return null;
    }
    var page = new Digests.Compared(left, history.head(), true);
    return showingHead(replica, page, FinishLineNote.NONE, withReceipts);
  }

  /** A page of changes that the caller has made, with the records of the same stretch. */
  Body.Listing withRecords(
      Partition replica, Replication.Changes changes, long after, boolean withReceipts) {
    Digests.Compared page = withRecords(replica, changes, after, shard.settings().pageEntries());
    return page.last()
        ? showingHead(replica, page, FinishLineNote.NONE, withReceipts)
        : shortOfHead(page.left(), page.next(), FinishLineNote.NONE);
  }

  /** A page grows to twice what the caller has summed, or what was written since the last. */
  private int limit(Body.ListChanges call, @Nullable Open current) {
    Digest held = call.held();
    long summed = held == null ? 0 : (long) held.sums().length * Digests.ENTRIES_PER_BUCKET;
    long written = current == null ? 0 : current.finishLine.putsSinceLastPage();
    return Math.clamp(
        2 * Math.max(summed, written), shard.settings().pageEntries(), mostCompared(shard));
  }

  private Digests.Compared page(Partition replica, Body.ListChanges call, long after, int limit) {
    Digest held = call.held();
    if (held != null) {
      return history.digests.compareChanges(replica.id, after, held, limit);
    }
    Replication.Changes changes =
        call.purpose() == Body.Purpose.PURGE
            ? history.tombstonesAfter(replica.id, after, limit)
            : history.changesAfter(replica.id, after, limit);
    return withRecords(replica, changes, after, limit);
  }

  private Digests.Compared withRecords(
      Partition replica, Replication.Changes changes, long after, int limit) {
    Replication.Changes records = history.changesAfter(replica.records.id, after, limit);
    // The next page starts where the shorter of the two ended.
    Position next =
        (changes.next().sequence() <= records.next().sequence() ? changes : records).next();
    return new Digests.Compared(
        new Difference(changes.entries(), records.entries()),
        next,
        changes.last() && records.last());
  }

  /** These lie past the cursor, which stays where it is. */
  private Body.Listing overtaken(Open current, Body.ListChanges call, int limit) {
    Difference keys = current.finishLine.takeOvertaken(limit, call.purpose() == Body.Purpose.PURGE);
    current.finishLine.notePage(call.after().sequence());
    return shortOfHead(keys, call.after(), goOn(current));
  }

  private FinishLineNote goOn(Open current) {
    if (current.finishLine.isPassed() && current.finishLine.overtaken() == 0) {
      current.finishLine.close();
      return FinishLineNote.REACHED;
    }
    return new FinishLineNote(Stage.AHEAD, keep(current));
  }

  /** The ticket's finish line, if it still holds. The ticket is then spent. */
  private @Nullable Open redeem(Partition replica, long ticket, long after) {
    List<Open> ofOne = open.getOrDefault(replica.id, List.of());
    for (int i = 0; i < ofOne.size(); i++) {
      if (ofOne.get(i).ticket == ticket) {
        Open found = ofOne.remove(i);
        if (found.holdsFor(replica, after)) {
          return found;
        }
        found.finishLine.close();
        return null;
      }
    }
    return null;
  }

  /** Returns a new ticket for it. That is random, so that none of an earlier process matches. */
  private long keep(Open kept) {
    List<Open> ofOne = open.computeIfAbsent(kept.replica.id, _ -> new ArrayList<>());
    if (ofOne.size() == MOST_OPEN_PER_PARTITION) {
      ofOne.removeFirst().finishLine.close();
    }
    ofOne.add(kept);
    kept.usedNanos = shard.now();
    kept.ticket = shard.loop().random().nextLong(FinishLineNote.FIRST_TICKET + 1, Long.MAX_VALUE);
    return kept.ticket;
  }

  private static Body.Listing showingHead(
      Partition replica, Digests.Compared page, FinishLineNote finishLine, boolean withReceipts) {
    return new Body.Listing(
        page.left().entries(),
        page.left().records(),
        replica.reservations.stranded(),
        replica.slots.listing(withReceipts),
        page.next(),
        page.last(),
        finishLine);
  }

  private static Body.Listing shortOfHead(
      Difference keys, Position next, FinishLineNote finishLine) {
    return new Body.Listing(
        keys.entries(), keys.records(), Stranded.NONE, SlotListing.NONE, next, false, finishLine);
  }
}
