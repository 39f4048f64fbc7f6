package io.steadytail.replica.partition;

import io.steadytail.core.Item;
import io.steadytail.engine.Position;
import io.steadytail.engine.Replication;
import io.steadytail.protocol.quorum.Stamp;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.Fence;
import io.steadytail.replica.peer.PeerMessage.Exchange;
import io.steadytail.replica.peer.Standing;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Lets a sealed replica vote on reads for its partner too, while that one restarts and the third
 * can't store (R3). The third seconds the vote.
 *
 * <p>Invariant: while the proxy is held, no write is acknowledged without this replica. The partner
 * gave it as a possible snapshot, which no quorum can go on from without this one's disk (R4). It
 * stays one until it has fetched from here under a later fence, and that ends the proxy first.
 *
 * <p>It covers only versions that the partner holds durably, so no later read goes back on them.
 */
public final class ProxyVote {
  private static final int MOST_UNSHARED_KEYS = 256;

  private final Partition partition;
  private final PartitionState state;
  private @Nullable Grant grant;

  /** On the third: the latest fence that it has seen the others go on under. */
  private @Nullable Fence leftOutUnder;

  private static final class Grant {
    final Fence fence;

    /** The keys of which the partner may lack this replica's version. */
    final Set<ByteBuffer> unshared = new HashSet<>();

    boolean isListed;
    @Nullable Long partnerBackNanos;

    Grant(Fence fence) {
      this.fence = fence;
    }
  }

  ProxyVote(Partition partition) {
    this.partition = partition;
    this.state = partition.state;
  }

  /** Hears each call after its standing has been learned, and says whether it may be served now. */
  public boolean admits(Exchange call) {
    Standing caller = call.standing();
    if (call.body() instanceof Body.Farewell && !isHeld() && mayTake(call.from(), caller)) {
      take(caller.cursor().position());
    } else if (grant != null && caller.fence().rank() > grant.fence.rank() && fetches(call)) {
      if (caller.voting() && isHeld() && mayClientsStillNeed(grant)) {
        return false;
      }
      end();
    }
    return true;
  }

  public boolean isHeld() {
    return grant != null && state.isSealed() && state.fence().term() == grant.fence.term();
  }

  public boolean covers(byte[] key) {
    return grant != null
        && grant.isListed
        && isHeld()
        && !grant.unshared.contains(ByteBuffer.wrap(key));
  }

  public void noteLeftOut(Fence shown) {
    if (leftOutUnder == null || shown.rank() > leftOutUnder.rank()) {
      leftOutUnder = shown;
    }
  }

  /** Null unless this replica was left out while it ran, and knows of no later fence. */
  public @Nullable Stamp stampToSecond() {
    return leftOutUnder != null
            && leftOutUnder.term() >= state.fence().term()
            && partition.isVoter()
            && partition.incarnation.isEstablished()
            && partition.shard.peers().lease().holds()
        ? new Stamp(
            state.placement().epoch(), state.stampOf(leftOutUnder), state.eras().admission())
        : null;
  }

  /** Hears of each item from elsewhere before it is put. The partner expires its own values. */
  void onTaking(Item item) {
    if (grant != null
        && !partition
            .shard
            .store()
            .newestAccepted(partition.id, item.key())
            .isAtLeast(item.version())) {
      grant.unshared.add(ByteBuffer.wrap(item.key()));
      if (grant.unshared.size() > MOST_UNSHARED_KEYS) {
        end();
      }
    }
  }

  void end() {
    grant = null;
  }

  /** Any later start of the partner has raised the fence, so a late farewell is ignored. */
  private boolean mayTake(int from, Standing partner) {
    return partition.isWhole()
        && state.isSealed()
        && partition.sources().contains(from)
        && partner.fence().equals(state.fence())
        && partition.shard.store().replication().hasReached(partner.cursor().position());
  }

  /** What is on its way to the disk can be listed only once it is there. */
  private void take(Position shared) {
    Grant taken = new Grant(state.fence());
    grant = taken;
    partition.shard.store().whenDurable(() -> listUnshared(taken, shared));
  }

  private void listUnshared(Grant taken, Position shared) {
    Replication history = partition.shard.store().replication();
    var since = history.changesAfter(partition.id, shared.sequence(), MOST_UNSHARED_KEYS);
    since.entries().forEach(entry -> taken.unshared.add(ByteBuffer.wrap(entry.key())));
    taken.isListed = since.last();
  }

  /** The partner votes again, but each client needs a moment to connect to it. */
  private boolean mayClientsStillNeed(Grant held) {
    long now = partition.shard.now();
    if (held.partnerBackNanos == null) {
      held.partnerBackNanos = now;
    }
    return now - held.partnerBackNanos < partition.shard.settings().sealAfter().toNanos();
  }

  private static boolean fetches(Exchange call) {
    return call.body() instanceof Body.PageRequest page
        && !(page instanceof Body.ListChanges list && list.purpose() != Body.Purpose.FETCH);
  }
}
