package io.steadytail.protocol.map;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.steadytail.core.Loop;
import io.steadytail.protocol.net.Link;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/** Pushes a node's map to those who {@link Follow} it, as deltas where it can. */
public final class MapFeed {
  private static final int VERSIONS_KEPT = 16;
  private static final long LEASE_NANOS = SECONDS.toNanos(5);

  private final Loop loop;
  private final SequencedMap<Follow, ClusterMap> recent = new LinkedHashMap<>();
  private final Map<Long, MapDelta> deltasByBase = new HashMap<>();
  private final Map<Link, Lease> followers = new LinkedHashMap<>();

  private record Lease(Follow at, long renewedAtNanos) {}

  public MapFeed(Loop loop) {
    this.loop = loop;
  }

  public void publish(ClusterMap map) {
    if (recent.size() == VERSIONS_KEPT) {
      recent.pollFirstEntry();
    }
    recent.putLast(Follow.from(map), map);
    deltasByBase.clear();
    followers.values().removeIf(lease -> loop.nowNanos() - lease.renewedAtNanos() > LEASE_NANOS);
    followers.replaceAll(this::update);
  }

  public void follow(Link link, Follow follow) {
    followers.put(link, update(link, new Lease(follow, loop.nowNanos())));
  }

  /** What to ask others for. A map must have been published. */
  public Follow latest() {
    return recent.lastEntry().getKey();
  }

  public void forget(Link link) {
    followers.remove(link);
  }

  /** Assumes that the delta arrives. If it doesn't, the next renewal says so. */
  private Lease update(Link link, Lease lease) {
    if (recent.isEmpty()) {
      return lease;
    }
    ClusterMap map = recent.lastEntry().getValue();
    if (lease.at().version() >= map.version()) {
      link.send(MapDelta.nothingNew(map));
      return lease;
    }
    ClusterMap base = recent.get(lease.at());
    long from = base == null ? MapDelta.NOTHING : base.version();
    link.send(deltasByBase.computeIfAbsent(from, ignored -> MapDelta.between(base, map)));
    return new Lease(latest(), lease.renewedAtNanos());
  }
}
