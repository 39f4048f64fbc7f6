package io.steadytail.replica.seal;

import io.steadytail.core.ClusterVersion;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.PartitionState;
import io.steadytail.replica.partition.ShardContext;
import io.steadytail.replica.peer.Escrow;
import io.steadytail.replica.peer.Fence;
import io.steadytail.replica.peer.Fitness;
import io.steadytail.replica.peer.Peer;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.replica.peer.Standing;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lets a member that stopped in good order come back although one of the other two has died (R4).
 *
 * <p>A plain seal can't allow that: the silent one may be alive, and would let in a partner that
 * had lost its disk. So for a while after an orderly stop, neither survivor counts as sealed, and a
 * witness lets the seal be used in just one of three ways. Either survivor, if it has run
 * throughout, may open a new term without the other, through which the third comes in. Or the seal
 * becomes plain, so that the survivors can restart. They can also agree on that by themselves.
 *
 * <p>A survivor that stops in good order waives its own way first, so that its return needs no
 * witness.
 *
 * <p>Invariant: a replica that is whole and has pulled under an escrow has a partner that is not
 * sealed, unless the witness has made the seal plain, or the replica has waived.
 */
final class SealInEscrow {
  /** Two minutes, in which a restart ends. A plain seal needs no witness, and outlasts restarts. */
  private static final int SEAL_DELAYS_HELD = 40;

  private final Partition partition;
  private final PartitionState state;
  private final ShardContext shard;
  private final Map<Integer, Standing> lastShown;
  private boolean claiming;

  SealInEscrow(Partition partition, Map<Integer, Standing> lastShown) {
    this.partition = partition;
    this.state = partition.state;
    this.shard = partition.shard;
    this.lastShown = lastShown;
  }

  /** Both survivors work out the same one. Null if every node is a member. */
  @Nullable Peer witnessFor(int leaver) {
    return partition.peer(shard.peers().nextNodeOutside(state.placement().members(), leaver));
  }

  void tick(Escrow escrow, long heldNanos) {
    int third = state.fence().out();
    int partner = partition.sources().stream().filter(n -> n != third).findFirst().orElseThrow();
    Standing shown = lastShown.get(partner);
    if (!partition.sources().contains(third)) {
      set(null);
    } else if (shard.peers().ownFitness() == Fitness.LEAVING && !escrow.waived()) {
      set(escrow.withWaiver());
    } else if (!partition.reaches(partner)) {
      if (shard.peers().isMissed(partner) && isBack(third) && escrow.pulled() && !escrow.waived()) {
        claim(escrow, shard.self(), () -> reopenWithout(partner));
      }
    } else if (shown != null && !shown.whole()) {
      askToMakeItPlain(escrow);
    } else if (shown != null && (isSpent(escrow, heldNanos) || differs(escrow, shown))) {
      if (escrow.pulled() && hasPartnerWaived()) {
        // The partner may have restarted since it was last shown, and could then not be pulled.
        makeItPlain();
      } else {
        set(null);
      }
    }
  }

  /** A disk that has lost nothing since it was whole shows that it opened no term, so it waives. */
  void tickWhileBehind(Escrow escrow) {
    if (!escrow.waived()
        && state.votes().hasLostNothing()
        && shard.peers().clusterVersion() >= ClusterVersion.RELEASE_0_6) {
      set(escrow.withWaiver());
    } else {
      askToMakeItPlain(escrow);
    }
  }

  /** For when a survivor has restarted, and so needs the seal as any other. */
  private void askToMakeItPlain(Escrow escrow) {
    if (escrow.pulled()) {
      // Unless it has run throughout or waived, it may have opened a term that its disk forgot.
      if ((partition.isWhole() || escrow.waived()) && hasPartnerWaived()) {
        makeItPlain();
      } else {
        claim(escrow, Member.NONE, this::makeItPlain);
      }
    }
  }

  /** Hears of a pull that reached the head of the partner's log, under our fence. */
  void onPulled(Escrow escrow, Standing partner) {
    set(differs(escrow, partner) ? null : escrow.withPulled(true));
  }

  private void makeItPlain() {
    state.seal();
    partition.spreadNews();
  }

  private boolean hasPartnerWaived() {
    return lastShown.values().stream()
        .filter(shown -> shown.fence().equals(state.fence()))
        .map(Standing::escrow)
        .anyMatch(theirs -> theirs != null && theirs.waived());
  }

  private void set(@Nullable Escrow next) {
    state.changeEscrow(next);
    partition.spreadNews();
  }

  private boolean isBack(int third) {
    Peer link = partition.peer(third);
    return link != null && link.isWell();
  }

  private boolean differs(Escrow escrow, Standing partner) {
    Escrow theirs = partner.escrow();
    return partner.fence().equals(state.fence())
        && (theirs == null || !theirs.hasSameWitness(escrow));
  }

  private boolean isSpent(Escrow escrow, long heldNanos) {
    long sealAfterNanos = shard.settings().sealAfter().toNanos();
    Peer witness = partition.peer(escrow.witness());
    return heldNanos >= SEAL_DELAYS_HELD * sealAfterNanos
        || shard.peers().isRemoved(state.fence().out())
        || witness == null
        || witness.silentNanos() >= sealAfterNanos
        || (witness.isReachable() && witness.life() != escrow.life());
  }

  private void claim(Escrow escrow, int heir, Runnable ifGranted) {
    Peer witness = partition.peer(escrow.witness());
    Fence fence = state.fence();
    if (claiming || witness == null) {
      return;
    }
    claiming = true;
    witness.call(
        call -> new PeerMessage.Claim(heir, partition.id, call, escrow.life(), fence.term()),
        shard.settings().retryInterval().toNanos(),
        answer -> {
          claiming = false;
          if (answer instanceof PeerMessage.Verdict verdict
              && verdict.granted()
              && !partition.isClosed()
              && fence.equals(state.fence())
              && escrow.equals(state.escrow())) {
            ifGranted.run();
          }
        });
  }

  /**
   * This replica holds every write, and takes part in all of the new term's, so it is sealed. The
   * entries that its partner may have stored must be in its log first (S10).
   */
  private void reopenWithout(int partner) {
    if (partition.isWhole()
        && state.placement().phase() != Placement.Phase.SWAPPED
        && partition.slots.closeClaimsAlone()) {
      partition.adopt(Fence.opening(state.reserved() + 1).excluding(partner));
      state.seal();
      partition.save();
    }
  }
}
