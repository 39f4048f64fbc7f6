package io.steadytail.redis.topology;

import io.steadytail.core.Loop;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.MapSource;
import io.steadytail.protocol.map.Member;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Keeps one port's {@link Topology} in step with the map, and with which nodes answer. */
public final class TopologySource {
  private static final long FRESH_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Loop loop;
  private final MapSource maps;
  private final IntSupplier selfId;
  private final Absences absences;
  private final Deal deal;
  private @Nullable Topology topology;
  private long dealtVersion;
  private Set<Integer> dealtWithout = Set.of();
  private long checkedNanos;

  public TopologySource(
      Loop loop, MapSource maps, IntSupplier selfId, Absences absences, Deal deal) {
    this.deal = deal;
    this.loop = loop;
    this.maps = maps;
    this.selfId = selfId;
    this.absences = absences;
  }

  /** What to tell a client that reached this process at the given address; null if no map. */
  public @Nullable Topology seenFrom(InetSocketAddress local) {
    Topology current = current();
    return current != null || maps.current() == null
        ? current
        : Topology.alone(local.getHostString(), local.getPort());
  }

  /** The ports of this kind that a client may stay on. A node that is leaving serves to its end. */
  Map<Server, Member> servers() {
    Map<Server, Member> servers = new HashMap<>();
    ClusterMap map = maps.current();
    if (map != null && current() != null) {
      for (Member node : map.present()) {
        if (!dealtWithout.contains(node.id()) && !node.isStandIn()) {
          serversOf(node).forEach(server -> servers.put(server, node));
        }
      }
    }
    return servers;
  }

  private List<Server> serversOf(Member node) {
    return switch (deal) {
      case DealByNode _ -> List.of(Server.of(node));
      case DealByShard byShard ->
          IntStream.range(0, node.shards()).mapToObj(i -> byShard.serverOf(node, i)).toList();
    };
  }

  public boolean isSelf(Member node) {
    return node.id() == selfId.getAsInt();
  }

  /** Null in a gateway, and in a node that has yet to find itself in the map. */
  @Nullable Topology current() {
    int id = selfId.getAsInt();
    ClusterMap map = maps.current();
    if (id == Member.NONE || map == null) {
      return null;
    }
    long now = loop.nowNanos();
    if (topology == null || now - checkedNanos > FRESH_NANOS) {
      checkedNanos = now;
      refresh(map, id);
    }
    return topology;
  }

  private void refresh(ClusterMap map, int id) {
    Member self = map.member(id);
    if (self == null) {
      return;
    }
    Set<Integer> down = absences.current(map);
    if (topology == null || map.version() != dealtVersion || !down.equals(dealtWithout)) {
      dealtVersion = map.version();
      dealtWithout = down;
      Topology dealt = deal.of(map, self, down);
      if (topology == null || !dealt.sameAs(topology)) {
        topology = dealt;
      }
    }
  }
}
