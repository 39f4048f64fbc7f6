package io.steadytail.replica.seal;

import io.steadytail.core.ClusterVersion;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.PartitionState;
import io.steadytail.replica.peer.Escrow;
import io.steadytail.replica.peer.Fence;
import io.steadytail.replica.peer.Fitness;
import io.steadytail.replica.peer.Peer;
import io.steadytail.replica.peer.Standing;
import java.util.Map;

/**
 * Lets two whole replicas go on without a third that is silent, sick or stopping, so that either
 * can restart from the other alone (R4).
 *
 * <p>Both move to a fence that names the third as out, under which it never votes. So every later
 * write needs both, and a replica that then pulls the other's log holds every acknowledged write.
 * Competing seals are safe because a replica excludes only one member in a term: at most one pair
 * agrees. Asking the partner first only keeps one broken link from splitting all three.
 */
public final class Seal {
  /** A prime, since one shard's partition numbers are evenly spaced. */
  private static final int SPREAD_STEPS = 127;

  private final Partition partition;
  private final PartitionState state;
  private final Map<Integer, Standing> lastShown;
  private final SealInEscrow inEscrow;
  private final ReleasesAtASeal releases;

  private int term = -1;
  private long termSinceNanos;
  private long excludedSinceNanos;
  private int reserved = -1;
  private long reservedSinceNanos;

  public Seal(Partition partition, Map<Integer, Standing> lastShown) {
    this.partition = partition;
    this.state = partition.state;
    this.lastShown = lastShown;
    this.inEscrow = new SealInEscrow(partition, lastShown);
    this.releases = new ReleasesAtASeal(partition);
    this.excludedSinceNanos = partition.shard.now();
  }

  public void tick() {
    releases.tick();
    if (term != state.fence().term()) {
      term = state.fence().term();
      termSinceNanos = partition.shard.now();
    }
    if (reserved != state.reserved()) {
      reserved = state.reserved();
      reservedSinceNanos = partition.shard.now();
    }
    if (!state.fence().excludesSomeone()) {
      excludedSinceNanos = partition.shard.now();
    }
    Escrow escrow = state.escrow();
    if (state.reserved() > state.fence().term()) {
      if (!isThirdReturning()) {
        openAbandonedTerm();
      }
    } else if (escrow != null) {
      inEscrow.tick(escrow, partition.shard.now() - excludedSinceNanos);
    } else if (!state.fence().excludesSomeone()
        && !partition.isNewcomer()
        && state.placement().phase() != Placement.Phase.SWAPPED) {
      int first = partition.sources().get(0);
      int second = partition.sources().get(1);
      if (agreesToExclude(first, second)) {
        exclude(second);
      } else if (agreesToExclude(second, first)) {
        exclude(first);
      }
    }
  }

  public void tickWhileBehind() {
    releases.tick();
    Escrow escrow = state.escrow();
    if (escrow != null) {
      inEscrow.tickWhileBehind(escrow);
    }
  }

  /** Whether some other member is in reach, and was last seen voting with this one. */
  public boolean hasPartner() {
    for (int node : partition.sources()) {
      Standing shown = lastShown.get(node);
      if (node != state.fence().out()
          && partition.reaches(node)
          && (shown == null || shown.voting())) {
        return true;
      }
    }
    return false;
  }

  /** The partner, if only a pull from it is missing. Otherwise {@link Member#NONE}. */
  public int partnerToPull() {
    if (isUnsealed()) {
      for (var shown : lastShown.entrySet()) {
        if (completes(shown.getKey(), shown.getValue()) && partition.reaches(shown.getKey())) {
          return shown.getKey();
        }
      }
    }
    return Member.NONE;
  }

  /** Hears of a pull that reached the head of a peer's log. */
  public void onPulled(int source, Standing peer) {
    if (!isUnsealed() || !completes(source, peer)) {
      return;
    }
    Escrow escrow = state.escrow();
    if (escrow != null) {
      inEscrow.onPulled(escrow, peer);
    } else {
      state.seal();
      partition.spreadNews();
    }
  }

  /**
   * Whether a peer that stays is about to hold every write, or a waiver to be saved, which is worth
   * delaying a stop for.
   */
  public boolean isWorthAwaiting() {
    if (!partition.isVoter() || state.placement().phase() == Placement.Phase.SWAPPED) {
      return false;
    }
    Escrow escrow = state.escrow();
    if (escrow != null && partition.isWhole() && (!escrow.waived() || partition.isSaving())) {
      return true;
    }
    int first = partition.sources().get(0);
    int second = partition.sources().get(1);
    if (isSound(first) && isSound(second) && !state.fence().excludesSomeone()) {
      int self = partition.shard.self();
      return !hasSealedOut(first, self) || !hasSealedOut(second, self) || !releases.isDone();
    }
    return willSealOut(first, second) || willSealOut(second, first);
  }

  private boolean willSealOut(int partner, int third) {
    Peer link = partition.peer(third);
    boolean thirdIsOut =
        state.fence().excludesSomeone()
            ? state.fence().out() == third
            : link != null && !link.isReachable() && !link.isLeaving();
    return thirdIsOut
        && partition.isWhole()
        && state.reserved() == state.fence().term()
        && isSound(partner)
        && !hasSealedOut(partner, third);
  }

  private boolean isSound(int node) {
    Peer peer = partition.peer(node);
    Standing shown = lastShown.get(node);
    return peer != null && peer.isWell() && (shown == null || shown.whole());
  }

  private boolean hasSealedOut(int node, int out) {
    Standing shown = lastShown.get(node);
    return shown != null && shown.fence().out() == out && shown.holdsEveryWrite();
  }

  /** The seal for a member that means to come back is put in escrow, if a witness answers soon. */
  private void exclude(int third) {
    Peer link = partition.peer(third);
    Peer witness = link != null && link.isLeaving() ? inEscrow.witnessFor(third) : null;
    if (witness != null && witness.isReachable()) {
      partition.adopt(
          state.fence().excluding(third), new Escrow(witness.node(), witness.life(), false));
    } else if (witness == null
        || witness.silentNanos() >= partition.shard.settings().sealAfter().toNanos() / 2
        || witness.stepsAside()) {
      partition.adopt(state.fence().excluding(third));
    }
  }

  private boolean isUnsealed() {
    return !state.isSealed()
        && !partition.holdsEveryWrite()
        && state.reserved() == state.fence().term()
        && partition.sources().contains(state.fence().out());
  }

  private boolean completes(int source, Standing peer) {
    // A partner with an escrow may open a new term alone, and our seal would outlive that.
    boolean mayCount =
        state.escrow() != null
            ? peer.whole()
            : (peer.whole() || peer.sealed()) && peer.escrow() == null;
    return mayCount
        && partition.sources().contains(source)
        && !partition.missedPurge(peer)
        && peer.fence().term() == state.fence().term()
        && peer.fence().out() == state.fence().out();
  }

  private boolean agreesToExclude(int partner, int third) {
    boolean mute = isMute(third);
    if (!mute && !partition.shard.peers().isMissed(third)) {
      return false;
    }
    Peer partnerLink = partition.peer(partner);
    Peer thirdLink = partition.peer(third);
    Standing shown = lastShown.get(partner);
    if (partnerLink == null
        || shown == null
        || !shown.whole()
        || !shown.fence().equals(state.fence())) {
      return false;
    }
    if (thirdLink == null) {
      return partition.shard.peers().isRemoved(third);
    }
    if (mute && thirdLink.isReachable()) {
      return ownFitness() == Fitness.WELL && partnerLink.isWell();
    }
    // Every member took part in opening the term, even if our own link to it is not back yet.
    long termNanos = partition.shard.now() - termSinceNanos;
    long sealAfterNanos = partition.shard.settings().sealAfter().toNanos();
    boolean due =
        Math.min(thirdLink.silentNanos(), termNanos) >= sealAfterNanos + spread(sealAfterNanos);
    due |=
        thirdLink.silentNanos() < termNanos && thirdLink.deadNanos() >= spread(sealAfterNanos / 2);
    // One that still serves reads and deletes is left out only by two that can do better.
    if (thirdLink.stepsAside()
        && (!thirdLink.isReachable() || (ownFitness() == Fitness.WELL && partnerLink.isWell()))) {
      due |=
          termNanos >= sealAfterNanos / 2 && thirdLink.asideNanos() >= spread(sealAfterNanos / 2);
    }
    return due && ownFitness() != Fitness.STOPPED && partnerLink.agreesIsSilent(third);
  }

  /** It answers pings, but can't call out. So it neither votes nor lets others catch up from it. */
  private boolean isMute(int node) {
    Standing shown = lastShown.get(node);
    return shown != null && shown.presence().mute() && shown.fence().equals(state.fence());
  }

  /** Differs by partition: sealing them all at once stalls reads that have no third to go to. */
  private long spread(long nanos) {
    return nanos * (partition.id % SPREAD_STEPS) / SPREAD_STEPS;
  }

  private Fitness ownFitness() {
    return partition.shard.peers().ownFitness();
  }

  /** It opens the term itself, once it can vote. Until then, reads are as quick as under a seal. */
  private boolean isThirdReturning() {
    int third = state.fence().out();
    Peer link = partition.sources().contains(third) ? partition.peer(third) : null;
    Standing shown = lastShown.get(third);
    if (link == null
        || shown == null
        || shown.presence().mute()
        || partition.shard.peers().clusterVersion() < ClusterVersion.RELEASE_0_6) {
      return false;
    }
    long reservedNanos = partition.shard.now() - reservedSinceNanos;
    // Its calls can get here before our own link to it is back.
    return link.silentNanos() > reservedNanos
        ? reservedNanos < partition.shard.settings().sealAfter().toNanos() / 2
        : link.isWell() && state.placement().members().stream().noneMatch(link::agreesIsSilent);
  }

  /**
   * A reservation bars seals, so if its maker died, anyone who saw it everywhere opens the term.
   */
  private void openAbandonedTerm() {
    for (int node : partition.othersToFence()) {
      Standing shown = lastShown.get(node);
      if (shown == null || shown.reserved() < state.reserved()) {
        return;
      }
    }
    partition.adopt(Fence.opening(state.reserved()));
  }
}
