package io.steadytail.replica.catchup;

import io.steadytail.core.Item;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Entry;
import io.steadytail.engine.Position;
import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.partition.Barrier;
import io.steadytail.replica.partition.Ingest;
import io.steadytail.replica.partition.ItemSource;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.PartitionState;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.Standing;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica that is catching up, or a newcomer that is copying, abreast of the members'
 * tombstones and records. Those are few and small, and its values may take hours. So purges go on
 * meanwhile, and it misses none (R7, R8).
 *
 * <p>Invariant: it is clean in an era only once it has pulled them from every member that takes
 * part, each of which was whole and in that era. A tombstone is at its purger from two eras before.
 */
public final class TombstonePull {
  private final Partition partition;
  private final PartitionState state;
  private final ShardContext shard;
  private final Barrier barrier;
  private final CatchUp catchUp;

  /** How far it has got in this attempt. The cursors, which are for values too, lag behind. */
  private final Map<Integer, Position> positions = new TreeMap<>();

  private int attempt = -1;
  private long dueNanos;
  private boolean busy;
  private boolean hurried;

  public TombstonePull(Partition partition, CatchUp catchUp) {
    this.partition = partition;
    this.state = partition.state;
    this.shard = partition.shard;
    this.barrier = partition.barrier;
    this.catchUp = catchUp;
  }

  /** Someone waits for a round that starts after now. */
  public void hurry() {
    hurried = true;
  }

  public void tick() {
    if (busy) {
      return;
    }
    if (attempt != partition.attempt() || !takesPart()) {
      // Most catch-ups end before the first round is due.
      attempt = partition.attempt();
      positions.clear();
      hurried = false;
      rest();
    } else if ((hurried && !positions.isEmpty()) || shard.now() - dueNanos >= 0) {
      busy = true;
      shard.repairTurns().take(this::beginRound);
    }
  }

  /** With no floor, no purge has ever begun. */
  private boolean takesPart() {
    return !partition.isWhole()
        && !state.eras().missedPurge()
        && state.eras().floor() > 0
        && barrier.isOpen()
        && (partition.isNewcomer()
            ? state.placement().phase() == Placement.Phase.COPYING
            : catchUp.hasFenced());
  }

  private boolean isWanted() {
    return attempt == partition.attempt() && takesPart();
  }

  private void rest() {
    dueNanos = shard.now() + shard.settings().repairInterval().toNanos();
  }

  private void beginRound(Runnable release) {
    hurried = false; // This round serves whoever waited.
    pullFrom(
        barrier.others(),
        new TreeMap<>(),
        () -> {
          busy = false;
          rest();
          release.run();
        });
  }

  private void pullFrom(List<Integer> left, Map<Integer, Standing> heads, Runnable over) {
    if (!isWanted()) {
      over.run();
    } else if (left.isEmpty()) {
      endRound(heads);
      over.run();
    } else {
      int source = left.getFirst();
      list(
          source,
          last -> {
            if (last == null) {
              over.run();
            } else {
              heads.put(source, last);
              pullFrom(left.subList(1, left.size()), heads, over);
            }
          });
    }
  }

  private void endRound(Map<Integer, Standing> heads) {
    int era = state.eras().admission();
    for (int node : barrier.others()) {
      Standing shown = heads.get(node);
      if (shown == null || !shown.whole() || !barrier.counts(node, shown)) {
        return;
      }
      era = Math.min(era, shown.eras().clean());
    }
    if (state.purges().markCleanWhileBehind(era)) {
      partition.spreadNews();
    }
    heads.forEach(barrier::notePulled);
  }

  /**
   * @param done gets the standing that came with the last page, or null if the pass failed
   */
  private void list(int source, Consumer<@Nullable Standing> done) {
    Position after = positions.getOrDefault(source, state.cursorInto(source).position());
    partition.call(
        source,
        new Body.ListChanges(after, work(), Body.Purpose.PURGE),
        answer -> {
          if (answer != null && answer.body() instanceof Body.Listing listing) {
            store(source, answer.standing(), listing, done);
          } else {
            done.accept(null);
          }
        });
  }

  private void store(
      int source, Standing shown, Body.Listing listing, Consumer<@Nullable Standing> done) {
    ItemSource from = new ItemSource.Copy(shown);
    if (!isWanted()
        || !partition.ingest.admits(from)
        || !listing.entries().stream().allMatch(tombstone -> take(tombstone, from))) {
      done.accept(null);
      return;
    }
    Runnable endPage =
        () -> {
          positions.put(source, listing.next());
          if (listing.last()) {
            done.accept(shown);
          } else {
            list(source, done);
          }
        };
    new RecordPull(
            partition,
            source,
            work(),
            this::isWanted,
            outcome -> {
              if (outcome == RecordPull.Outcome.STORED) {
                shard.store().whenDurable(endPage);
              } else {
                done.accept(null);
              }
            })
        .fetch(RecordPull.lacking(partition, listing.records(), false));
  }

  /** It takes one for a key that it lacks too, since an older value may be on its way. */
  private boolean take(Entry listed, ItemSource from) {
    Item tombstone = Item.tombstone(listed.key(), listed.version());
    return shard.store().newestAccepted(partition.id, listed.key()).isAtLeast(listed.version())
        || partition.ingest.take(tombstone, from, work()) == Ingest.Result.STORED;
  }

  private Work work() {
    return partition.isNewcomer() ? Work.REBALANCE : Work.REPAIR;
  }
}
