package io.steadytail.cli.admin;

import io.steadytail.cli.ClusterOptions;
import io.steadytail.cli.Subcommand;
import io.steadytail.cluster.join.FirstCatchUp;
import io.steadytail.cluster.join.Founder;
import io.steadytail.protocol.map.ClusterMap;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Creates a cluster. */
@Command(
    name = "init",
    description = "Create a cluster, once, on three or more running nodes: those given as seeds.")
public final class InitCommand implements Subcommand {
  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "A power of two, fixed for the cluster's life (default: the nodes' setting).")
  private @Nullable Integer partitions;

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description =
          "How long the nodes may take to start, and then to join (default: ${DEFAULT-VALUE}).")
  private int waitSeconds = 60;

  @Override
  public Integer call() {
    Admin admin = new Admin(cluster);
    Founder founder = new Founder(admin.network().loop(), admin.network());
    ClusterMap map =
        admin.call(
            _ -> founder.found(cluster.seeds(), partitions, Duration.ofSeconds(waitSeconds)));
    admin.call(_ -> new FirstCatchUp(admin.network().loop(), admin.network()).await(map));
    System.out.printf(
        "Created the cluster %s on %d nodes.%n",
        map.name().isEmpty() ? map.clusterId() : map.name(), map.members().size());
    return 0;
  }
}
