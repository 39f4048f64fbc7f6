package io.steadytail.redis.topology;

import io.steadytail.protocol.map.Slots;
import io.steadytail.redis.resp.Resp;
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
 */
public final class Redirects {
  private static final int SLOTS_AS_PROOF = 32;

  private final TopologySource source;
  private final Set<Integer> slotsSeen = new HashSet<>();
  private boolean plain;
  private boolean routed;

  // The span of every range that this node has had while the connection was in use.
  private int from = Slots.COUNT;
  private int to;

  public Redirects(TopologySource source) {
    this.source = source;
  }

  /** Null if the command is to be served here. */
  public @Nullable Resp forKey(byte[] key) {
    Topology topology = plain ? null : source.current();
    if (topology == null) {
      return null;
    }
    int slot = Slots.of(key);
    Topology.Range own = topology.own();
    if (own.holds(slot)) {
      from = Math.min(from, own.from());
      to = Math.max(to, own.to());
      // Owning most slots, as when the other nodes are down, proves nothing about the client.
      if (!routed && 2 * (own.to() - own.from()) <= Slots.COUNT && slotsSeen.add(slot)) {
        routed = slotsSeen.size() == SLOTS_AS_PROOF;
      }
      return null;
    }
    plain = !routed || slot < from || slot >= to;
    return plain ? null : topology.moved(slot);
  }
}
