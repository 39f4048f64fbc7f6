package io.steadytail.redis.command;

import io.steadytail.core.ClusterVersion;
import io.steadytail.core.Loop;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.MapSource;
import io.steadytail.protocol.net.Rights;
import io.steadytail.redis.pipeline.WalkPace;
import io.steadytail.redis.topology.Health;
import io.steadytail.redis.topology.TopologySource;
import io.steadytail.transport.Authenticator;
import java.util.function.Supplier;

/** What the sessions of one port share on one loop. */
public record Host(
    Loop loop,
    CommandTable commands,
    Authenticator authenticator,
    Supplier<Rights> ownRights,
    TopologySource topologies,
    Health health,
    MapSource maps,
    WalkPace walks,
    Instance.Part part) {
  /**
   * Until a cluster's upgrade is finished, nothing is atomic across its keys. Without a map, a
   * client may count on that, so its request waits for one.
   */
  boolean hasTransactions() {
    ClusterMap map = maps.current();
    return map == null || map.clusterVersion() >= ClusterVersion.RELEASE_0_6;
  }
}
