package io.steadytail.replica.partition;

import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.peer.Level;
import io.steadytail.replica.peer.Stability;
import io.steadytail.replica.peer.Standing;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds the <i>stable</i> level: every member has reached it, and holds what the others held when
 * they did (R7). Each step of a purge raises a number, and waits until that is stable.
 *
 * <p>It needs no message of its own, only the standings that come with pulls. What a whole peer has
 * pulled comes with its log, and what any peer knows to be stable is so, which bridges a broken
 * link. A member that is catching up need pull only the tombstones and records, but from two that
 * are whole. Those then hold everything, and every quorum has one of them.
 *
 * <p>Invariant: all that it knows was shown under the replica's present fence and placement (R5). A
 * member that starts may have lost what it had pulled, or taken a store that it once refused.
 */
public final class Barrier {
  private final Partition partition;
  private final PartitionState state;

  /** The level that each member showed when its log was last pulled to the head. */
  private final Map<Integer, Level> heads = new TreeMap<>();

  /** What each member has said that it pulled. */
  private final Map<Integer, Level> pulledBy = new TreeMap<>();

  private Level pulled = Level.ZERO;
  private Level stable = Level.ZERO;

  /** Its own level at the last fresh start, which covers all that it claimed before. */
  private Level first = Level.ZERO;

  private long fence;
  private int attempt = -1;
  private boolean whole;
  private boolean sealed;
  private long sinceNanos;
  private long changes;

  Barrier(Partition partition) {
    this.partition = partition;
    this.state = partition.state;
  }

  public Level stable() {
    forgetIfOutdated();
    return stable;
  }

  /** Whether a pull from the members could raise what is stable. */
  public boolean awaitsPull() {
    forgetIfOutdated();
    return isOpen() && !pulled.reaches(Level.of(state.eras()));
  }

  /** How long ago it last had to start afresh. */
  public long ageNanos() {
    forgetIfOutdated();
    return partition.shard.now() - sinceNanos;
  }

  /** Rises whenever it starts afresh, or some member has pulled further. */
  public long changes() {
    forgetIfOutdated();
    return changes;
  }

  /** The other members that take part: both, or a sealed replica's partner. */
  public List<Integer> others() {
    int out = state.fence().out();
    return partition.sources().stream().filter(node -> node != out).toList();
  }

  /** Whether there is a quorum to go by. One that leaves a member out needs its seal (R4). */
  public boolean isOpen() {
    return state.placement().phase() != Placement.Phase.SWAPPED
        && (!state.fence().excludesSomeone()
            || partition.isNewcomer()
            || (state.isSealed() && partition.isWhole()));
  }

  /** Whether a standing is one of a member that takes part, and under our own fence. */
  public boolean counts(int node, Standing peer) {
    return isOpen()
        && peer.fence().equals(state.fence())
        && peer.placement().equals(state.placement())
        && node != state.fence().out()
        && partition.sources().contains(node)
        && !partition.missedPurge(peer)
        && (state.fence().excludesSomeone()
            ? peer.whole() && peer.sealed()
            : peer.whole() || peer.presence().fenced());
  }

  /** Hears every standing, once the replica has taken on its eras and fence. */
  public void noteShown(int node, Standing peer) {
    Stability theirs = peer.stability();
    forgetIfOutdated();
    if (!counts(node, peer)) {
      return;
    }
    stable = stable.max(theirs.stable());
    if (!pulledBy.getOrDefault(node, Level.ZERO).reaches(theirs.pulled())) {
      pulledBy.merge(node, theirs.pulled(), Level::max);
      changes++;
      findStable();
    }
  }

  /**
   * Hears of a pull that reached the head of a member's log. A whole replica must have taken
   * everything, and any other the tombstones and records of members that are all whole.
   */
  public void notePulled(int source, Standing peer) {
    forgetIfOutdated();
    if (!counts(source, peer)) {
      return;
    }
    heads.merge(source, Level.of(peer.eras()), Level::max);
    Level direct = Level.of(state.eras()).min(leastOf(heads));
    Level relayed = whole && peer.whole() ? peer.stability().pulled() : Level.ZERO;
    Level next = pulled.max(partition.slots.holdBack(direct.max(relayed)));
    if (!next.equals(pulled)) {
      pulled = next;
      changes++;
      findStable();
    }
    if (whole && pulled.reaches(first) && state.purges().markComplete()) {
      partition.saveCursors();
    }
  }

  Stability shown() {
    forgetIfOutdated();
    return new Stability(pulled, stable, state.purges().completeUpTo());
  }

  /** A newcomer is no member, and goes by what it is told. */
  private void findStable() {
    if (!partition.isNewcomer()) {
      stable = stable.max(pulled.min(leastOf(pulledBy)));
    }
  }

  private Level leastOf(Map<Integer, Level> levels) {
    return others().stream()
        .map(node -> levels.getOrDefault(node, Level.ZERO))
        .reduce(Level::min)
        .orElseThrow();
  }

  /** A stamp's fence also stands for the placement. */
  private void forgetIfOutdated() {
    if (fence == partition.stamp().fence()
        && attempt == partition.attempt()
        && whole == partition.isWhole()
        && sealed == state.isSealed()) {
      return;
    }
    fence = partition.stamp().fence();
    attempt = partition.attempt();
    whole = partition.isWhole();
    sealed = state.isSealed();
    sinceNanos = partition.shard.now();
    first = Level.of(state.eras());
    changes++;
    heads.clear();
    pulledBy.clear();
    pulled = Level.ZERO;
    stable = Level.ZERO;
  }
}
