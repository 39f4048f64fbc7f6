package io.steadytail.protocol.map;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.steadytail.core.Loop;
import io.steadytail.protocol.net.Link;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** Pushes a node's map to those who {@link Follow} it, as deltas where it can. */
public final class MapFeed {
  private static final int VERSIONS_KEPT = 16;
  private static final long LEASE_NANOS = SECONDS.toNanos(5);

  private final Loop loop;
  private final Deque<ClusterMap> recent = new ArrayDeque<>();
  private final Map<Long, MapDelta> deltasByBase = new HashMap<>();
  private final Map<Link, Lease> followers = new LinkedHashMap<>();

  private record Lease(long version, long renewedAtNanos) {}

  public MapFeed(Loop loop) {
    this.loop = loop;
  }

  public void publish(ClusterMap map) {
    if (recent.size() == VERSIONS_KEPT) {
      recent.removeFirst();
    }
    recent.addLast(map);
    deltasByBase.clear();
    followers.values().removeIf(lease -> loop.nowNanos() - lease.renewedAtNanos() > LEASE_NANOS);
    followers.replaceAll(this::update);
  }

  public void follow(Link link, Follow follow) {
    followers.put(link, update(link, new Lease(follow.version(), loop.nowNanos())));
  }

  public void forget(Link link) {
    followers.remove(link);
  }

  /** Assumes that the delta arrives. If it doesn't, the next renewal says so. */
  private Lease update(Link link, Lease lease) {
    ClusterMap map = recent.peekLast();
    if (map == null) {
      return lease;
    }
    if (lease.version() >= map.version()) {
      link.send(MapDelta.nothingNew(map));
      return lease;
    }
    ClusterMap base =
        recent.stream()
            .filter(old -> old.version() == lease.version())
            .filter(old -> !Generation.isProvisional(old.version()))
            .findFirst()
            .orElse(null);
    long from = base == null ? MapDelta.NOTHING : base.version();
    link.send(deltasByBase.computeIfAbsent(from, _ -> MapDelta.between(base, map)));
    return new Lease(map.version(), lease.renewedAtNanos());
  }
}
