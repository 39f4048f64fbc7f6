package io.steadytail.cli.data;

import io.steadytail.cli.ClusterOptions;
import io.steadytail.cli.CommandFailure;
import io.steadytail.client.ClientSettings;
import io.steadytail.client.CoordinatorSettings;
import io.steadytail.client.Ownership;
import io.steadytail.client.RefusedException;
import io.steadytail.client.SteadytailClient;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.transport.Access;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Java clients for the cluster that a command names. */
public final class Clients {
  private Clients() {}

  static SteadytailClient connect(ClusterOptions cluster, Access access, int loops) {
    return connect(cluster, access, loops, CoordinatorSettings.defaults());
  }

  static SteadytailClient connect(
      ClusterOptions cluster, Access access, int loops, CoordinatorSettings coordinator) {
    UUID meant = cluster.id().get();
    SteadytailClient client;
    try {
      client =
          SteadytailClient.connect(
              ClientSettings.of(cluster.seeds())
                  .withSecurity(access)
                  .withLoops(loops)
                  .withCoordinator(coordinator));
    } catch (RefusedException refused) {
      throw new CommandFailure(String.valueOf(refused.getMessage()));
    }
    if (meant != null && !meant.equals(mapOf(client).clusterId())) {
      client.close();
      throw new CommandFailure(
          "a different cluster runs on the ports of the one in " + cluster.dir());
    }
    return client;
  }

  public static SteadytailClient background(ClusterOptions cluster) {
    return connect(cluster, cluster.access(), 1).background();
  }

  /** With enough loops to move the cluster's data as fast as its shards can. */
  public static SteadytailClient forBulk(ClusterOptions cluster) {
    int loops;
    try (var first = background(cluster)) {
      loops = Loader.loopsFor(mapOf(first));
    }
    return connect(cluster, cluster.access(), loops);
  }

  /** The same, for writes that need an ownership. {@code first} is a client of that cluster. */
  public static SteadytailClient forBulk(
      ClusterOptions cluster, SteadytailClient first, Ownership ownership) {
    return connect(
        cluster,
        cluster.access(),
        Loader.loopsFor(mapOf(first)),
        CoordinatorSettings.defaults().withOwnership(ownership));
  }

  public static ClusterMap mapOf(SteadytailClient client) {
    var lane = client.lanes().getFirst();
    return CompletableFuture.supplyAsync(
            () -> Objects.requireNonNull(lane.maps().current()), lane.loop()::execute)
        .join();
  }
}
