package io.steadytail.cluster.lead;

import io.steadytail.cluster.wire.Control.Raise;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.MapDelta;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Turns a request to raise the cluster version into a change of the map. Askers repeat it. */
final class Raising {
  private @Nullable Raise request;

  void onRequest(Raise raise) {
    request = raise;
  }

  /** The change applies only to this very map, so no node can join between the check and it. */
  @Nullable MapDelta decide(ClusterMap map) {
    Raise raise = request;
    request = null;
    if (raise == null || raise.version() <= map.clusterVersion()) {
      return null;
    }
    boolean allPledged = map.present().stream().allMatch(n -> raise.pledgers().contains(n.id()));
    return allPledged || raise.restores()
        ? MapDelta.next(map, List.of(), new TreeMap<>())
            .withHeader(map.header().withClusterVersion(raise.version()))
        : null;
  }
}
