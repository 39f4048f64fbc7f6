package io.steadytail.cli.admin;

import io.steadytail.cli.ClusterOptions;
import io.steadytail.cli.CommandFailure;
import io.steadytail.cli.Subcommand;
import io.steadytail.replica.ShardStatus.Behind;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Lets go of the copies that an accepted loss went on without. */
@Command(
    name = "discard",
    description = {
      "Erase the copies that a node keeps from before a loss that was accepted without it.",
      "It says what they hold, and acts only with --yes."
    })
public final class DiscardCommand implements Subcommand {
  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Parameters(paramLabel = "NAME")
  private String name = "";

  @Option(names = "--yes", description = "Go ahead. It can't be undone.")
  private boolean yes;

  @Override
  public Integer call() {
    Admin admin = new Admin(cluster);
    List<Behind> kept = admin.call(client -> client.setAside(name));
    if (kept.isEmpty()) {
      throw new CommandFailure("nothing was changed: " + name + " keeps no such copy");
    }
    System.out.printf(
        "%d values of %d partitions would be erased. Some may be the last copies.%n",
        kept.stream().mapToLong(Behind::heldKeys).sum(), kept.size());
    if (!yes) {
      throw new CommandFailure("nothing was changed: to go ahead, repeat the command with --yes");
    }
    System.out.println(StatusText.of(admin.call(client -> client.discardSetAside(name))));
    return 0;
  }
}
