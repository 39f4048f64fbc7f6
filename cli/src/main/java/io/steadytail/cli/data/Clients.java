package io.steadytail.cli.data;

import io.steadytail.cli.ClusterOptions;
import io.steadytail.cli.CommandFailure;
import io.steadytail.client.ClientSettings;
import io.steadytail.client.CoordinatorSettings;
import io.steadytail.client.RefusedException;
import io.steadytail.client.SteadytailClient;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.transport.Access;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Java clients for the cluster that a command names. */
final class Clients {
  private Clients() {}

  static SteadytailClient connect(
      List<Endpoint> seeds, Access access, int loops, CoordinatorSettings settings) {
    try {
      return SteadytailClient.connect(
          ClientSettings.of(seeds).withSecurity(access).withLoops(loops).withCoordinator(settings));
    } catch (RefusedException refused) {
      throw new CommandFailure(String.valueOf(refused.getMessage()));
    }
  }

  static SteadytailClient background(ClusterOptions cluster) {
    return connect(cluster.seeds(), cluster.access(), 1, CoordinatorSettings.defaults())
        .background();
  }

  static ClusterMap mapOf(SteadytailClient client) {
    var lane = client.lanes().getFirst();
    return CompletableFuture.supplyAsync(
            () -> Objects.requireNonNull(lane.maps().current()), lane.loop()::execute)
        .join();
  }
}
