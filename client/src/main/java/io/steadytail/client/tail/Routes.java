package io.steadytail.client.tail;

import io.steadytail.core.Loop;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.MapSource;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Slots;
import io.steadytail.protocol.net.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Turns the map into links. Routes are made on first use, and in a large cluster so are links. */
public final class Routes {
  private static final int MOST_SHARDS_CONNECTED_EAGERLY = 48;

  private final Loop loop;
  private final Network network;
  private final MapSource maps;
  private final Patience patience;
  private final Counters counters;

  /** By node id in the high half, and shard in the low half. */
  private final NavigableMap<Long, Peer> peers = new TreeMap<>();

  private @Nullable ClusterMap map;
  private @Nullable Route[] routes = new Route[0];
  private boolean closed;

  public Routes(Loop loop, Network network, MapSource maps, Patience patience, Counters counters) {
    this.loop = loop;
    this.network = network;
    this.maps = maps;
    this.patience = patience;
    this.counters = counters;
  }

  /** Starts following the map, and connects if the cluster is small. */
  public void follow() {
    maps.subscribe(ignored -> connectIfSmall());
    connectIfSmall();
  }

  /** Zero until there is a map. */
  public int partitions() {
    current();
    return routes.length;
  }

  /** Null until there is a map. */
  public @Nullable Route ofSlot(int slot, long now) {
    ClusterMap current = current();
    if (current == null) {
      return null;
    }
    int partition = slot * routes.length / Slots.COUNT;
    Route route = routes[partition];
    if (route == null) {
      route = new Route(current.placements().get(partition), voters(current, partition), now);
      routes[partition] = route;
    }
    return route;
  }

  /** What {@code status} calls a node. */
  public String nameOf(int nodeId) {
    Member member = map == null ? null : map.member(nodeId);
    return member == null ? "node #" + nodeId : member.name();
  }

  public void suspectStale() {
    maps.suspectStale();
  }

  public boolean seemsDown(int nodeId) {
    long now = loop.nowNanos();
    return peers.subMap(keyOf(nodeId, 0), keyOf(nodeId + 1, 0)).values().stream()
        .anyMatch(peer -> peer.seemsDown(now));
  }

  public void close() {
    closed = true;
    List.copyOf(peers.values()).forEach(Peer::close);
    peers.clear();
  }

  private void connectIfSmall() {
    ClusterMap current = current();
    if (current == null || closed) {
      return;
    }
    List<Member> present = current.members().values().stream().filter(Routes::isPresent).toList();
    if (present.stream().mapToInt(Member::shards).sum() <= MOST_SHARDS_CONNECTED_EAGERLY) {
      for (Member member : present) {
        for (int shard = 0; shard < member.shards(); shard++) {
          peer(member, shard);
        }
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // Comparing whole maps would cost far more than a read.
  private @Nullable ClusterMap current() {
    ClusterMap latest = maps.current();
    if (latest != null && latest != map) {
      boolean membersChanged = map == null || !map.members().equals(latest.members());
      List<?> unchanged = map == null || membersChanged ? List.of() : map.placements();
      map = latest;
      adopt(latest, membersChanged, unchanged);
    }
    return map;
  }

  /**
   * @param before placements whose routes hold. Maps share them, and looking into each of thousands
   *     would hold up this loop's reads at every step of every move
   */
  @SuppressWarnings("ReferenceEquality")
  private void adopt(ClusterMap latest, boolean membersChanged, List<?> before) {
    List<Peer> gone = new ArrayList<>();
    for (Map.Entry<Long, Peer> entry : new TreeMap<>(peers).entrySet()) {
      Peer peer = entry.getValue();
      Member member = latest.member(peer.nodeId());
      if (member == null
          || !isPresent(member)
          || !member.endpointOf(peer.endpoint.lane()).equals(peer.endpoint)) {
        peers.remove(entry.getKey());
        gone.add(peer);
        // Later, because closing resumes operations, which need the new routes.
        loop.execute(peer::close);
      }
    }
    List<?> placements = latest.placements();
    for (int partition = 0; partition < routes.length; partition++) {
      if (partition < before.size() && before.get(partition) == placements.get(partition)) {
        continue;
      }
      Route route = routes[partition];
      // Operations start over on a stale route, and a growing cluster has many maps a second.
      if (route != null
          && (!route.follows(latest.placements().get(partition))
              || usesAny(route, gone)
              || (membersChanged && route.size() < 3 && !route.has(voters(latest, partition))))) {
        route.stale = true;
        routes[partition] = null;
      }
    }
    if (routes.length == 0) {
      routes = new Route[placements.size()];
    }
  }

  private static boolean usesAny(Route route, List<Peer> peers) {
    for (int index = 0; index < route.size(); index++) {
      if (peers.contains(route.voter(index))) {
        return true;
      }
    }
    return false;
  }

  /** Two members at one address can only be one process, which must not vote twice. */
  private Peer[] voters(ClusterMap current, int partition) {
    List<Peer> voters = new ArrayList<>();
    List<String> addresses = new ArrayList<>();
    for (int id : current.placements().get(partition).voters()) {
      Member member = current.member(id);
      if (member != null && isPresent(member) && !addresses.contains(member.control().address())) {
        addresses.add(member.control().address());
        voters.add(peer(member, member.shardOf(partition)));
      }
    }
    return voters.toArray(Peer[]::new);
  }

  private Peer peer(Member member, int shard) {
    return peers.computeIfAbsent(
        keyOf(member.id(), shard),
        ignored ->
            new Peer(member.id(), member.endpointOf(shard), loop, network, patience, counters));
  }

  private static boolean isPresent(Member member) {
    return member.status() != Member.Status.REMOVED;
  }

  private static long keyOf(int nodeId, int shard) {
    return (long) nodeId << 32 | shard;
  }
}
