package io.steadytail.client.tail;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.steadytail.core.Loop;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.MapSource;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.map.Slots;
import io.steadytail.protocol.net.Network;
import io.steadytail.protocol.quorum.Load;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Turns the map into links. Routes are made on first use, and in a large cluster so are links. */
public final class Routes {
  private static final int MOST_SHARDS_CONNECTED_EAGERLY = 48;

  /** Reads avoid a silent node far sooner, but that is no reason to shift its slots. */
  private static final long LONGEST_STALL_NANOS = 500_000_000;

  private final Loop loop;
  private final Network network;
  private final MapSource maps;
  private final Patience patience;
  private final Counters counters;
  private final String zone;

  /** By node id in the high half, and shard in the low half. */
  private final NavigableMap<Long, Peer> peers = new TreeMap<>();

  private final Map<List<Peer>, Voters> voters = new HashMap<>();

  private @Nullable ClusterMap map;
  private @Nullable Route[] routes = new Route[0];
  private long mapsTaken;

  /** The count of maps when the last one with other members came. */
  private long membersChangedAt;

  private long salt;
  private boolean connected;
  private boolean closed;

  public Routes(
      Loop loop,
      Network network,
      MapSource maps,
      Patience patience,
      Counters counters,
      String zone) {
    this.zone = zone;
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

  /**
   * Part of every id that must be this coordinator's alone. It is drawn anew with each connection,
   * since a clone of the process has all its memory, but must connect again.
   */
  public long salt() {
    return salt;
  }

  private void drawSalt() {
    salt = loop.entropy();
  }

  /** The cluster's version by the latest map, or zero. */
  public int clusterVersion() {
    ClusterMap latest = maps.current();
    return latest == null ? 0 : latest.clusterVersion();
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
    if (route == null || route.isStale()) {
      route = newRoute(current, partition);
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
        .filter(peer -> !peer.isUp() || peer.condition.silentNanos(now) >= LONGEST_STALL_NANOS)
        .anyMatch(peer -> peer.seemsDown(now));
  }

  /**
   * Sends a read to one of a node's shards, unless that has lately answered one. Otherwise it
   * returns whether the shard is warm.
   */
  public Optional<Boolean> probe(int nodeId) {
    ClusterMap current = current();
    Member member = current == null ? null : current.member(nodeId);
    if (current == null || member == null || !isPresent(member) || closed) {
      return Optional.empty();
    }
    long now = loop.nowNanos();
    for (int tried = 0; tried < routes.length; tried++) {
      byte[] key = ("probe:" + tried).getBytes(US_ASCII);
      int partition = current.partitionOf(key);
      if (current.placements().get(partition).voters().contains(nodeId)) {
        Peer shard = peer(member, member.shardOf(partition));
        if (shard.condition.knowsLoad(now)) {
          return Optional.of(shard.condition.load(now).warmth() == Load.WARM);
        }
        shard.probe(key, now);
        break;
      }
    }
    return Optional.empty();
  }

  public void close() {
    closed = true;
    List.copyOf(peers.values()).forEach(Peer::close);
    peers.clear();
  }

  private void connectIfSmall() {
    ClusterMap current = current();
    if (current == null || closed || connected) {
      return;
    }
    connected = true;
    int shards = 0;
    for (Member member : current.members().values()) {
      shards += isPresent(member) ? member.shards() : 0;
    }
    if (shards <= MOST_SHARDS_CONNECTED_EAGERLY) {
      for (Member member : current.members().values()) {
        for (int shard = 0; isPresent(member) && shard < member.shards(); shard++) {
          peer(member, shard);
        }
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // Comparing whole maps would cost far more than a read.
  private @Nullable ClusterMap current() {
    ClusterMap latest = maps.current();
    if (latest != null && latest != map) {
      adopt(latest);
    }
    return map;
  }

  private void adopt(ClusterMap latest) {
    mapsTaken++;
    if (map == null) {
      routes = new Route[latest.placements().size()];
    } else if (!map.members().equals(latest.members())) {
      membersChangedAt = mapsTaken;
      connected = false;
      dropPeersNotIn(latest);
    }
    map = latest;
  }

  private void dropPeersNotIn(ClusterMap latest) {
    for (Iterator<Peer> each = peers.values().iterator(); each.hasNext(); ) {
      Peer peer = each.next();
      Member member = latest.member(peer.nodeId());
      if (member == null
          || !isPresent(member)
          || !member.endpointOf(peer.endpoint.lane()).equals(peer.endpoint)) {
        each.remove();
        voters.clear();
        // Later, because closing resumes operations, which need the new routes.
        loop.execute(peer::close);
      }
    }
  }

  long mapsTaken() {
    return mapsTaken;
  }

  /**
   * Whether the newest map gives the same route as an earlier one did. Operations start over if
   * not, and a growing cluster has many maps a second. The epoch would not tell, since forked maps
   * can give one epoch to different members.
   */
  boolean stillGives(
      int partition, Placement placement, Peer[] shards, int nearPlaces, long mapsSeen) {
    ClusterMap newest = Objects.requireNonNull(map);
    return closed
        || (placement.equals(newest.placements().get(partition))
            && (mapsSeen >= membersChangedAt
                || (shardsOf(newest, partition).equals(Arrays.asList(shards))
                    && nearPlaces == nearPlaces(placement, shards))));
  }

  /** A bit for the place of each of these voters that is in this coordinator's zone. */
  int nearPlaces(Placement placement, Peer[] shards) {
    int places = 0;
    for (int index = 0; index < shards.length && !zone.isEmpty(); index++) {
      Member member = Objects.requireNonNull(map).member(shards[index].nodeId());
      if (member != null && member.zone().equals(zone)) {
        places |= 1 << placement.members().indexOf(member.id());
      }
    }
    return places;
  }

  private Route newRoute(ClusterMap current, int partition) {
    if (voters.size() > 2 * routes.length) {
      voters.clear(); // Moves have left most of them without a route.
    }
    Voters shards = voters.computeIfAbsent(shardsOf(current, partition), Voters::new);
    return new Route(this, partition, current.placements().get(partition), shards);
  }

  /** Two members at one address can only be one process, which must not vote twice. */
  private List<Peer> shardsOf(ClusterMap current, int partition) {
    List<Peer> shards = new ArrayList<>(3);
    for (int id : current.placements().get(partition).voters()) {
      Member member = current.member(id);
      if (member != null && isPresent(member) && !hasAddressOf(shards, member)) {
        shards.add(peer(member, member.shardOf(partition)));
      }
    }
    return shards;
  }

  private static boolean hasAddressOf(List<Peer> shards, Member member) {
    for (Peer shard : shards) {
      if (shard.endpoint.port() == member.port() && shard.endpoint.host().equals(member.host())) {
        return true;
      }
    }
    return false;
  }

  private Peer peer(Member member, int shard) {
    return peers.computeIfAbsent(
        keyOf(member.id(), shard),
        ignored ->
            new Peer(
                member.id(),
                member.endpointOf(shard),
                loop,
                network,
                patience,
                counters,
                this::drawSalt));
  }

  private static boolean isPresent(Member member) {
    return member.status() != Member.Status.REMOVED;
  }

  private static long keyOf(int nodeId, int shard) {
    return (long) nodeId << 32 | shard;
  }
}
