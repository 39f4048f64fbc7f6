package io.steadytail.cli.admin;

import io.steadytail.cli.Subcommand;
import io.steadytail.server.process.FolderMove;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The first step of moving a node by copying its folder. */
@Command(
    name = "hand-over",
    description = {
      "Mark a stopped node's data folder before you copy it to another machine.",
      "No node starts from it, or from a copy, until `node adopt` is run there."
    })
public final class HandOverCommand implements Subcommand {
  @Parameters(paramLabel = "FOLDER", description = "The node's data folder, on this machine.")
  private Path folder = Path.of("");

  @Override
  public Integer call() throws IOException {
    String ticket = FolderMove.handOver(folder);
    System.out.printf(
        "No node will start from %s. Copy it, and then run: steadytail node adopt COPY %s%n",
        folder, ticket);
    return 0;
  }
}
