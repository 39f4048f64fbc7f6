package io.steadytail.cli.admin;

import io.steadytail.cli.Subcommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The commands about single nodes. */
@Command(
    name = "node",
    description = "Remove or move a node, prepare to stop one, or erase its unused copies.",
    subcommands = {
      RemoveCommand.class,
      DrainCommand.class,
      SafeToStopCommand.class,
      DiscardCommand.class,
      HandOverCommand.class,
      AdoptCommand.class
    })
public final class NodeCommand implements Subcommand {
  @Override
  public Integer call() {
    CommandLine.usage(this, System.err);
    return CommandLine.ExitCode.USAGE;
  }
}
