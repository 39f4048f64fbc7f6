package io.steadytail.redis.topology;

import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toSet;

import io.steadytail.core.Loop;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.MapSource;
import io.steadytail.protocol.map.Member;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Keeps one port's {@link Topology} in step with the map, and with which nodes answer. */
public final class TopologySource {
  private static final long FRESH_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Loop loop;
  private final MapSource maps;
  private final IntSupplier selfId;
  private final IntPredicate seemsDown;
  private final Deal deal;
  private @Nullable Topology topology;
  private long dealtVersion;
  private Set<Integer> dealtWithout = Set.of();
  private long checkedNanos;

  public TopologySource(
      Loop loop, MapSource maps, IntSupplier selfId, IntPredicate seemsDown, Deal deal) {
    this.deal = deal;
    this.loop = loop;
    this.maps = maps;
    this.selfId = selfId;
    this.seemsDown = seemsDown;
  }

  /** What to tell a client that reached this process at the given address; null if no map. */
  public @Nullable Topology seenFrom(InetSocketAddress local) {
    Topology current = current();
    return current != null || maps.current() == null
        ? current
        : Topology.alone(local.getHostString(), local.getPort());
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
    Set<Integer> down = unusable(map, id);
    if (topology == null || map.version() != dealtVersion || !down.equals(dealtWithout)) {
      dealtVersion = map.version();
      dealtWithout = down;
      Topology dealt = deal.of(map, self, down);
      if (topology == null || !dealt.sameAs(topology)) {
        topology = dealt;
      }
    }
  }

  /**
   * The nodes that are silent. If those are the majority, it is this side that can serve next to
   * nothing, so clients are sent to the other.
   */
  private Set<Integer> unusable(ClusterMap map, int id) {
    Map<Boolean, Set<Integer>> bySilence =
        map.present().stream()
            .map(Member::id)
            .collect(partitioningBy(node -> node != id && seemsDown.test(node), toSet()));
    Set<Integer> silent = bySilence.getOrDefault(true, Set.of());
    Set<Integer> reached = bySilence.getOrDefault(false, Set.of());
    return silent.size() > reached.size() ? reached : silent;
  }
}
