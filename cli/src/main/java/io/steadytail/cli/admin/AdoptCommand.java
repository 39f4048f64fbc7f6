package io.steadytail.cli.admin;

import io.steadytail.cli.Subcommand;
import io.steadytail.server.process.FolderMove;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The last step of moving a node by copying its folder. */
@Command(
    name = "adopt",
    description = {
      "Let a node start from the copy of a data folder that was handed over.",
      "Adopt only one copy of each folder."
    })
public final class AdoptCommand implements Subcommand {
  @Parameters(index = "0", paramLabel = "FOLDER", description = "The copy, on this machine.")
  private Path folder = Path.of("");

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "TICKET",
      description = "As the last `node hand-over` of the original printed it.")
  private @Nullable String ticket;

  @Option(
      names = "--force",
      description =
          "Take the original back, or a copy that was made without a hand-over. Writes can be"
              + " lost if it is out of date, or if another copy of it starts.")
  private boolean force;

  @Override
  public Integer call() throws IOException {
    FolderMove.adopt(folder, ticket, force);
    System.out.println("The node can now start from " + folder + ".");
    if (force) {
      System.out.println(
          "A cluster that goes on from forced copies starts closed to writes, as 'status' then"
              + " shows. "
              + NextStep.OPEN);
    }
    return 0;
  }
}
