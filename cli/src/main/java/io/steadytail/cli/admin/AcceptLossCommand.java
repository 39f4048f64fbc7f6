package io.steadytail.cli.admin;

import io.steadytail.cli.ClusterOptions;
import io.steadytail.cli.Subcommand;
import io.steadytail.cluster.admin.ClusterStatus;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Ends the wait of partitions that have lost two disks. */
@Command(
    name = "accept-loss",
    description = {
      "Let partitions that have lost two disks go on with what is left.",
      "Acknowledged writes and deletes that only the named nodes held are lost.",
      "Named nodes that don't answer are removed."
    })
public final class AcceptLossCommand implements Subcommand {
  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Parameters(arity = "1..*", paramLabel = "NAME")
  private List<String> names = List.of();

  @Override
  public Integer call() {
    ClusterStatus status = new Admin(cluster).call(client -> client.acceptLoss(names));
    System.out.println(StatusText.of(status));
    return 0;
  }
}
