package io.steadytail.replica.catchup;

import io.steadytail.core.pace.Work;
import io.steadytail.engine.Digest;
import io.steadytail.engine.Position;
import io.steadytail.engine.Replication;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.Cursor;
import io.steadytail.replica.peer.Peer;
import io.steadytail.replica.peer.Standing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a whole replica up to date, by pulling from each peer every few seconds. It sends a {@link
 * Digest} of its own changes, so that writes which reached both are not listed.
 *
 * <p>Most rounds pass over a peer whose {@link Partition#sum} is the same as ours. That moves no
 * cursor, so a sum that misleads only delays the pull.
 */
public final class Repair {
  private static final int ROUNDS_BETWEEN_SAVES = 4;
  private static final int ROUNDS_BETWEEN_HELLOS = 4;
  private static final int MOST_ROUNDS_SKIPPED = 15;
  private static final int MOST_ROUNDS_BY_SUMS = 3;

  private final Partition partition;
  private final ShardContext shard;
  private final Map<Integer, Standing> lastShown;
  private final Map<Integer, Standing> lastPulled = new TreeMap<>();

  /** By peer, the head of our own log at the start of the last pull that ended well. */
  private final Map<Integer, Long> comparedUpTo = new TreeMap<>();

  /** The peers that were not pulled from while they were rebuilt. */
  private final Set<Integer> leftAlone = new TreeSet<>();

  private long dueNanos;
  private long rescanDueNanos;
  private int life;
  private boolean busy;
  private boolean rescanning;
  private boolean hurried;

  /** Whether someone waits for the round that is under way. */
  private boolean isAwaited;

  /** A round that waits for its turn in the ordinary line. */
  private @Nullable Consumer<Runnable> inLine;

  private int rounds;
  private int skipped;

  private long putsAtFullRound;
  private @Nullable SumRound comparing;
  private long saveDueNanos;
  private Map<Integer, Cursor> savedCursors = Map.of();

  public Repair(Partition partition, Map<Integer, Standing> lastShown) {
    this.lastShown = lastShown;
    this.partition = partition;
    this.shard = partition.shard;
    this.dueNanos = shard.now() + jittered(shard.settings().repairInterval().toNanos());
    this.saveDueNanos = shard.now();
    this.rescanDueNanos = shard.now() + jittered(shard.settings().rescanInterval().toNanos());
  }

  public void tick() {
    if (!busy && (hurried || (comparing == null && shard.now() - dueNanos >= 0))) {
      beginRound();
    }
    if (hurried && inLine != null) {
      shard.repairTurns().hurry(inLine);
      inLine = null;
    }
  }

  private void beginRound() {
    rescanning = shard.now() - rescanDueNanos >= 0;
    boolean isRoutine = !rescanning && !hurried && !awaitsStandings();
    if (isRoutine && skipped < MOST_ROUNDS_SKIPPED && hasNothingToLearn()) {
      skipped++;
      endRound();
    } else {
      beginComparingOrPulling(isRoutine);
    }
  }

  /**
   * A routine round waits for the sums even if it will pull regardless. Pulls then start together,
   * and most of a lone one's cost is in fetching its code.
   */
  private void beginComparingOrPulling(boolean isRoutine) {
    boolean goesBySums = isRoutine && skipped < MOST_ROUNDS_BY_SUMS && hasFewChanges();
    if (!goesBySums) {
      saveDueNanos = skipped >= MOST_ROUNDS_BY_SUMS ? shard.now() : saveDueNanos;
      putsAtFullRound = shard.store().replication().puts(partition.id);
    }
    skipped = goesBySums ? skipped + 1 : 0;
    if (rescanning) {
      // Comparing every version again finds whatever a bug may have hidden behind a cursor.
      rescanDueNanos = shard.now() + jittered(shard.settings().rescanInterval().toNanos());
    }
    if (isRoutine) {
      comparing = new SumRound(goesBySums);
      comparing.start();
    } else {
      pullInTurn(List.of());
    }
  }

  /** Whether another round's changes will still fit in one digest with these. */
  private boolean hasFewChanges() {
    return shard.store().replication().puts(partition.id) - putsAtFullRound < mostInDigest() / 2;
  }

  private int mostInDigest() {
    return Source.PAGES_COMPARED * shard.settings().pageEntries();
  }

  private void pullInTurn(List<Integer> passedOver) {
    comparing = null;
    busy = true;
    int mine = life;
    inLine =
        release -> {
          inLine = null;
          isAwaited = hurried;
          hurried = false;
          pullFrom(sourcesBut(isAwaited ? List.of() : passedOver), mine, release);
        };
    shard.repairTurns().take(inLine);
  }

  private List<Integer> sourcesBut(List<Integer> nodes) {
    return partition.sources().stream().filter(node -> !nodes.contains(node)).toList();
  }

  /** When it next needs a tick. A round that is under way goes on by itself. */
  public long dueNanos() {
    if (hurried) {
      return shard.now();
    }
    return busy || comparing != null
        ? shard.now() + shard.settings().repairInterval().toNanos() / 2
        : dueNanos;
  }

  /** Someone waits for a round that starts after now. */
  public void hurry() {
    hurried = true;
  }

  /** What each peer showed when its log was last pulled to the head. The view stays current. */
  public Map<Integer, Standing> lastPulled() {
    return Collections.unmodifiableMap(lastPulled);
  }

  public void cancel() {
    life++;
    comparing = null;
  }

  private void pullFrom(List<Integer> sources, int mine, Runnable release) {
    if (sources.isEmpty() && rescanning) {
      rescanning = false;
      pullFrom(partition.sources(), mine, release);
      return;
    }
    if (sources.isEmpty() || mine != life) {
      release.run();
      endRound();
      return;
    }
    int source = sources.getFirst();
    BooleanSupplier wanted = () -> mine == life;
    Runnable next = () -> pullFrom(sources.subList(1, sources.size()), mine, release);
    if (rescanning) {
      new Comparison(partition, source, Work.REPAIR, wanted).rescan(next);
    } else if (Comparison.isWorthwhile(partition)) {
      pullSparingly(source, wanted, next);
    } else {
      pullChanges(source, wanted, next);
    }
  }

  /**
   * All of a new copy's history is past our cursor, though we hold nearly all of it. So unless a
   * proof waits, it is left alone while it is filled, and then compared.
   */
  private void pullSparingly(int source, BooleanSupplier wanted, Runnable next) {
    Standing shown = lastShown.get(source);
    if (shown != null && shown.bad() && mayLeaveAlone(source)) {
      leftAlone.add(source);
      if (rounds % ROUNDS_BETWEEN_HELLOS == 0) {
        // The news that it is whole may be lost.
        partition.call(source, new Body.Hello(), _ -> next.run());
      } else {
        next.run();
      }
    } else if (shown != null
        && !shown.bad()
        && (leftAlone.remove(source) || Comparison.lacksCursor(partition, source))) {
      new Comparison(partition, source, Work.REPAIR, wanted)
          .skipHistory(() -> pullChanges(source, wanted, next));
    } else {
      pullChanges(source, wanted, next);
    }
  }

  /** A bad disk may still hold a write that we lack, and that a third who is away can't give. */
  private boolean mayLeaveAlone(int source) {
    return !isAwaited
        && !partition.barrier.awaitsPull()
        && !partition.starvedOf.contains(source)
        && partition.sources().stream().allMatch(node -> node == source || isWholeInReach(node));
  }

  private boolean isWholeInReach(int node) {
    Standing shown = lastShown.get(node);
    return shown != null && shown.whole() && partition.reaches(node);
  }

  private void pullChanges(int source, BooleanSupplier wanted, Runnable next) {
    Replication own = shard.store().replication();
    long head = own.head().sequence();
    Digest held =
        own.digests.ofChanges(
            partition.id,
            comparedUpTo.getOrDefault(source, head),
            mostInDigest(),
            shard.loop().random().nextLong());
    Consumer<@Nullable Standing> done =
        last -> {
          if (last != null && wanted.getAsBoolean()) {
            comparedUpTo.put(source, head);
            noteHead(source, last);
          }
          next.run();
        };
    new Pull(partition, source, Work.REPAIR, null, false, wanted, done).startHolding(held);
  }

  /**
   * On an idle shard, one partition's listing shows that those of all the others would be empty.
   */
  private boolean hasNothingToLearn() {
    for (int source : partition.sources()) {
      Peer peer = partition.peer(source);
      Position cursor = partition.state.cursorInto(source).position();
      if (peer == null
          || !peer.hadHeadWithin(cursor, 2 * shard.settings().pingInterval().toNanos())
          || !isInStepWith(source)) {
        return false;
      }
    }
    return true;
  }

  private boolean isInStepWith(int source) {
    Standing shown = lastShown.get(source);
    return shown != null
        && shown.whole()
        && shown.fence().equals(partition.state.fence())
        && partition.state.cursorInto(source).fenceRank() == shown.fence().rank();
  }

  /** Purges go by the standings that come with listings. */
  private boolean awaitsStandings() {
    return partition.awaitsPurge() || partition.barrier.awaitsPull();
  }

  private void noteHead(int source, Standing shown) {
    Peer peer = partition.peer(source);
    if (peer != null && !partition.missedPurge(shown)) {
      lastPulled.put(source, shown);
      partition.barrier.notePulled(source, shown);
      if (!shown.bad()) {
        peer.sawHead(partition.state.cursorInto(source).position());
      }
    }
  }

  private void endRound() {
    busy = false;
    dueNanos = shard.now() + jittered(shard.settings().repairInterval().toNanos());
    Map<Integer, Cursor> cursors = partition.state.cursors();
    rounds++;
    if (shard.now() - saveDueNanos >= 0 && !cursors.equals(savedCursors)) {
      saveDueNanos =
          shard.now() + ROUNDS_BETWEEN_SAVES * shard.settings().repairInterval().toNanos();
      savedCursors = Map.copyOf(cursors);
      partition.saveCursors();
    }
  }

  /** Spreads the partitions' rounds evenly over time. */
  private long jittered(long nanos) {
    return nanos / 2 + shard.loop().random().nextLong(nanos);
  }

  /** Compares sums with the peers, and then pulls from those that may differ. */
  private final class SumRound {
    private final List<Integer> alike = new ArrayList<>();
    private final boolean mayPassOver;
    private int unanswered = partition.sources().size();

    SumRound(boolean mayPassOver) {
      this.mayPassOver = mayPassOver;
    }

    void start() {
      for (int source : partition.sources()) {
        Peer peer = partition.peer(source);
        if (peer != null && comparedUpTo.containsKey(source) && isInStepWith(source)) {
          peer.sums.add(partition.id, partition::sum, equal -> hear(source, equal));
        } else {
          hear(source, false);
        }
      }
    }

    private void hear(int source, boolean equal) {
      if (equal && mayPassOver) {
        alike.add(source);
      }
      if (--unanswered > 0 || !equals(comparing)) {
        return;
      }
      comparing = null;
      if (alike.containsAll(partition.sources())) {
        endRound();
      } else {
        pullInTurn(alike);
      }
    }
  }
}
