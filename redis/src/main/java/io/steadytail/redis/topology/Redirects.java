package io.steadytail.redis.topology;

import io.steadytail.protocol.map.Slots;
import io.steadytail.redis.resp.Resp;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether one connection hears {@code MOVED}, which is how a cluster-aware client learns
 * that the topology changed, and which a plain client must never hear.
 *
 * <p>Clients fetch the topology on one connection and send keys on others, so a connection is
 * judged by its keys. One key that was never this node's marks it as plain for good. Keys from many
 * slots that all were this node's mark it as routed, which chance can't do. It is then redirected
 * for slots that this node has given up since.
 *
 * <p>A shard's port needs no proof. It still serves a key that was never its own, since a client
 * may have heard of a dead node first, and a redirect would send it back there.
 */
public final class Redirects {
  private static final int SLOTS_AS_PROOF = 32;

  private final TopologySource source;
  private final Set<Integer> slotsSeen = new HashSet<>();
  private boolean plain;
  private boolean routed;

  /** Every slot that this port has had while the connection was in use. */
  private BitSet everOwn = new BitSet(0);

  private @Nullable BitSet lastOwn;

  public Redirects(TopologySource source) {
    this.source = source;
    routed = !source.hasPlainClients();
  }

  /** Null if the command is to be served here. */
  public @Nullable Resp forKey(byte[] key) {
    Topology topology = plain ? null : source.current();
    if (topology == null) {
      return null;
    }
    int slot = Slots.of(key);
    BitSet own = topology.own();
    if (own.get(slot)) {
      remember(own);
      // Owning most slots, as when the other nodes are down, proves nothing about the client.
      if (!routed && 2 * own.cardinality() <= Slots.COUNT && slotsSeen.add(slot)) {
        routed = slotsSeen.size() == SLOTS_AS_PROOF;
      }
      return null;
    }
    boolean left = routed && everOwn.get(slot);
    plain = !left && source.hasPlainClients();
    // Shards' slots shift with every move. A new owner that has yet to hear would send it back.
    return left && (source.hasPlainClients() || source.isSettled()) ? topology.moved(slot) : null;
  }

  /** Shares the topology's set until there has been a second one. */
  @SuppressWarnings("ReferenceEquality") // Comparing 16,384 bits would cost more than a read.
  private void remember(BitSet own) {
    if (own != lastOwn) {
      lastOwn = own;
      BitSet earlier = everOwn;
      everOwn = own;
      if (!earlier.isEmpty()) {
        everOwn = (BitSet) own.clone();
        everOwn.or(earlier);
      }
    }
  }
}
