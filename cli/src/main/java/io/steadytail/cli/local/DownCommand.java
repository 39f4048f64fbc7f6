package io.steadytail.cli.local;

import io.steadytail.cli.CommandFailure;
import io.steadytail.cli.Subcommand;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Stops a local cluster. */
@Command(name = "down", description = "Stop the nodes that 'up' started. Their data stays.")
public final class DownCommand implements Subcommand {
  @Option(names = "--dir", paramLabel = "DIR", description = "The folder (default: data).")
  private Path dir = Path.of(LocalCluster.DEFAULT_DIR);

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!LocalCluster.existsAt(dir)) {
      throw new CommandFailure(
          "there is no cluster in " + dir.toAbsolutePath() + ", so nothing was stopped");
    }
    try (var _ = LocalCluster.lock(dir)) {
      var cluster = LocalCluster.at(dir);
      cluster.noteRemovals();
      int stopped = Stopping.stopAll(cluster);
      System.out.println("Stopped " + stopped + " of " + cluster.nodes() + " nodes.");
    }
    return 0;
  }
}
