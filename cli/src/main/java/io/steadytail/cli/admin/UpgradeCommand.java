package io.steadytail.cli.admin;

import io.steadytail.cli.ClusterOptions;
import io.steadytail.cli.Subcommand;
import io.steadytail.cluster.admin.AdminClient;
import io.steadytail.cluster.admin.Upgrade;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The commands of a rolling upgrade. */
@Command(
    name = "upgrade",
    description = "Finish a rolling upgrade.",
    subcommands = UpgradeCommand.Finish.class)
public final class UpgradeCommand implements Subcommand {
  @Override
  public Integer call() {
    CommandLine.usage(this, System.err);
    return CommandLine.ExitCode.USAGE;
  }

  /** Raises the cluster version. */
  @Command(
      name = "finish",
      description = {
        "Turn on what the new release brings. After this, no node can go back to the older one.",
        "It is refused while any node is older or doesn't answer."
      })
  static final class Finish implements Callable<Integer> {
    @Mixin private ClusterOptions cluster = new ClusterOptions();

    @Override
    public Integer call() {
      Upgrade.Finished finished = new Admin(cluster).call(AdminClient::finishUpgrade);
      System.out.println(
          finished.from() == finished.to()
              ? "Nothing to finish: the cluster is at version %d, the newest that its nodes have."
                  .formatted(finished.to())
              : "The upgrade is finished: the cluster went from version %d to %d."
                  .formatted(finished.from(), finished.to()));
      return 0;
    }
  }
}
