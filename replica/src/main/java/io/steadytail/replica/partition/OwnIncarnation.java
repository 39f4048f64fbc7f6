package io.steadytail.replica.partition;

import static java.util.Objects.requireNonNull;

import io.steadytail.core.ClusterVersion;
import io.steadytail.core.Invariant;
import io.steadytail.protocol.map.Member;
import io.steadytail.replica.peer.AcceptedLoss;
import io.steadytail.replica.peer.Fence;
import io.steadytail.replica.peer.FenceCount;
import io.steadytail.replica.peer.Incarnation;
import io.steadytail.replica.peer.Participation;
import io.steadytail.replica.peer.Peer;
import io.steadytail.replica.peer.Presence;
import io.steadytail.replica.peer.Standing;
import java.util.List;

/**
 * This process's right to act as its node in one partition (R10).
 *
 * <p>A fence voids the votes of a dead process (R5). One that was only frozen or cut off would
 * follow the fence, and vote beside its successor. So a process first outbids every earlier one,
 * and chooses its fence from answers that name it. Whoever shows that fence, or a later one, then
 * shows the bid too, and the earlier process ends before it can follow.
 *
 * <p>No process outbids one on a later disk. Of those on one disk, or on copies of it, the last to
 * start wins. A founder has no predecessor, and bids less than any other process can. So every
 * successor outbids it, even one that has never heard of it.
 */
public final class OwnIncarnation {
  private static final int NEVER = -1;
  private static final long FOUNDERS_BID = 0;
  private static final int STARTS_OF_A_CRASH_LOOP = 3;

  private final Partition partition;
  private int fencedAttempt = NEVER;
  private int removedAtFence = Member.NONE;

  /** From its first fence on, a higher bid from its own disk is a successor's too. */
  private boolean established;

  private boolean isCounted;
  private boolean stalled;
  private long bidNanos;

  OwnIncarnation(Partition partition) {
    this.partition = partition;
  }

  /** Outbids every process that this replica knows to have had its id, but on no later disk. */
  public void bid() {
    long disk = disk();
    if (leads() && partition.state.incarnations().diskOf(self()) == disk) {
      return;
    }
    PartitionState state = partition.state;
    Incarnation last = state.incarnations().of(self());
    bidNanos = partition.shard.now();
    long number;
    if (last == null && state.isFounded()) {
      number = FOUNDERS_BID;
      established = true;
    } else {
      state.endFounding();
      birth().rememberBid(last);
      number = birth().number();
    }
    state.record(self(), new Incarnation(disk, number, life(), FenceCount.NONE));
    partition.save();
  }

  /**
   * Whether this process made the copy, has yet to be whole, and has seen nothing that would make a
   * whole replica start over. No earlier life can then have voted. Call it after {@link #bid}.
   */
  public boolean isFounder() {
    PartitionState state = partition.state;
    return state.isAsFounded() && !state.isBad() && state.watermarks().loss().mark() == 0;
  }

  /** Whether it has bid, and knows of no higher bid. */
  public boolean leads() {
    return partition.state.incarnations().name(self(), life());
  }

  public boolean isNamedBy(Standing peer) {
    return peer.incarnations().name(self(), life());
  }

  /**
   * Call it before a fence is chosen, from answers that all name this process. After a loss, its
   * bid then rises above those that only the lost disks knew.
   */
  public void establish() {
    Invariant.check(leads(), "only the highest bidder fences");
    established = true;
    PartitionState state = partition.state;
    long lossMark = Math.max(state.watermarks().loss().mark(), partition.accepted.held().mark());
    var least =
        new Incarnation(disk(), AcceptedLoss.leastBidAfter(lossMark), life(), FenceCount.NONE);
    state.record(self(), least);
  }

  public boolean isEstablished() {
    return established;
  }

  /** Its sources save the new count before they list anything, and so before it votes. */
  public void noteFenced() {
    PartitionState state = partition.state;
    countStart();
    fencedAttempt = partition.attempt();
    removedAtFence = removedMember();
    Incarnation own = requireNonNull(state.incarnations().of(self()));
    state.record(self(), own.afterFence());
    partition.save();
  }

  /** Call it once this process has ended the others' seal, or has its fence. */
  public void countStart() {
    if (!isCounted) {
      isCounted = true;
      partition.state.countStart();
    }
  }

  /** Brings the state's {@link Participation} up to date, before it is saved. */
  void noteParticipation() {
    PartitionState state = partition.state;
    if (partition.isWhole()) {
      Fence fence = state.fence();
      // Under an escrow it may take the third back, in a term that its partner never hears of.
      boolean staysOut = fence.excludesSomeone() && state.escrow() == null;
      state.votes().noteWhole(fence, partition.shard.store().replication().opening());
      state.votes().noteMayVote(fence, staysOut ? fence.out() : removedMember());
    } else if (fencedAttempt == partition.attempt()) {
      // A restart forgets an operator's word. The doubt must then return, or no loss is recorded.
      boolean restsOnWord = partition.accepted.held().mark() > state.watermarks().loss().mark();
      state.votes().noteMayVote(state.fence(), restsOnWord ? Member.NONE : removedAtFence);
      if (state.isBad() && !restsOnWord) {
        state.votes().noteRebuilding(state.fence());
      }
    }
  }

  /** A peer that names this process may show that no earlier one voted past what the disk holds. */
  public void checkContinuity(int from, Standing peer) {
    if (!partition.isWhole()
        && isNamedBy(peer)
        && partition.isGood(peer)
        && partition.sources().contains(from)
        && partition.shard.peers().clusterVersion() >= ClusterVersion.RELEASE_0_6) {
      partition.state.votes().noteWordOf(from, peer, self());
    }
  }

  private int removedMember() {
    return partition.sources().stream()
        .filter(partition.shard.peers()::isRemoved)
        .findFirst()
        .orElse(Member.NONE);
  }

  /**
   * Whether the last processes each died between a fence and the end of their catch-up, and this
   * one has yet to outlast two hurried eras.
   */
  public boolean mayDieSoon() {
    return !isCounted
        && partition.state.fruitlessStarts() >= STARTS_OF_A_CRASH_LOOP
        && partition.shard.now() - bidNanos
            < partition.shard.settings().eraInterval().toNanos() / 4;
  }

  /** One that has its fence, but waits for a silent peer to vote, is left out as one with none. */
  public void noteStalled(boolean isStalled) {
    stalled = isStalled;
  }

  /** Whether the node has taken a fence that this disk never saw, and so ran on another. */
  public boolean ranElsewhere(Standing peer) {
    FenceCount own = partition.state.incarnations().fencesOf(self());
    return !own.includes(peer.incarnations().fencesOf(self()));
  }

  public boolean isSupersededBy(Standing peer) {
    Incarnation own = partition.state.incarnations().of(self());
    Incarnation shown = peer.incarnations().of(self());
    if (shown == null || shown.life() == life()) {
      return false;
    }
    return shown.disk() > disk() || (established && own != null && shown.outranks(own));
  }

  /**
   * All that is taken from a peer that has been outbid. It may know a higher bid than this
   * process's too, and neither would then ever hear the other.
   */
  public void learnBidToBeat(Standing peer) {
    if (!isSupersededBy(peer)
        && partition.state.inherit(peer.incarnations().only(List.of(self())).withoutFences())) {
      partition.save();
    }
  }

  Presence presenceFor(int receiver) {
    boolean fenced = fencedAttempt == partition.attempt();
    long opening = partition.state.cursorInto(receiver).position().opening();
    return new Presence(
        life(),
        fenced,
        partition.reaches(receiver),
        partition.state.isSetAside(),
        (!fenced || stalled) && partition.sources().stream().anyMatch(this::isLongSilent),
        partition.reservations.proven(),
        partition.accepted.held(),
        partition.shard.store().replication().pulsesHeard(opening),
        partition.shard.isShortOfRoom());
  }

  public boolean isLongSilent(int node) {
    Peer peer = partition.peer(node);
    return peer != null && peer.silentNanos() >= partition.shard.settings().sealAfter().toNanos();
  }

  private int self() {
    return partition.shard.self();
  }

  private long disk() {
    birth().rememberDisk(partition.state.incarnations().diskOf(self()));
    return birth().disk();
  }

  private long life() {
    return birth().life();
  }

  private Birth birth() {
    return partition.shard.birth();
  }
}
