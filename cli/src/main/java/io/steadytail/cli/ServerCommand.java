package io.steadytail.cli;

import io.steadytail.cli.rehearsal.Rehearsal;
import io.steadytail.core.Preload;
import io.steadytail.server.config.ConfigWriter;
import io.steadytail.server.config.NodeConfig;
import io.steadytail.server.cores.Cores;
import io.steadytail.server.process.FolderMove;
import io.steadytail.server.process.MemoryPlan;
import io.steadytail.server.process.NodeProcess;
import io.steadytail.server.process.Shards;
import io.steadytail.transport.Sockets;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one node. */
@Command(name = "server", description = "Run one node in the foreground.")
public final class ServerCommand implements Subcommand {
  /** The exit status after which the systemd unit does not restart a node. */
  static final int DISMISSED = 78;

  @Option(names = "--config", paramLabel = "FILE", required = true, description = "Its settings.")
  private Path file = Path.of("");

  @Option(
      names = "--check",
      description = "Print the settings that the file means, check them, and exit.")
  private boolean check;

  /** For the first {@code up} only. In a unit file it would make wiped disks a new cluster. */
  @Option(names = "--found", hidden = true)
  private boolean found;

  @Override
  public Integer call() throws IOException {
    NodeConfig config = NodeConfig.read(file);
    if (check) {
      System.out.print(ConfigWriter.text(config));
      MemoryPlan.of(config)
          .shortfall(MemoryPlan.askedBy(config), Shards.of(config))
          .ifPresent(System.err::println);
      NodeProcess.check(config);
      return 0;
    }
    Daemon.guardOutput();
    Sockets.requireEpollOnLinux();
    Thread.setDefaultUncaughtExceptionHandler((_, cause) -> Steadytail.halt(cause));
    Cores.startGently(Shards.of(config));
    Preload.forNode();
    var process = start(config);
    Daemon.onExit(() -> stop(process));
    NodeProcess.Failure failure = process.awaitFailure();
    throw new CommandFailure(failure.reason(), failure.dismissed() ? DISMISSED : 1);
  }

  private NodeProcess start(NodeConfig config) throws IOException {
    try {
      return new NodeProcess(config, found, tls -> Rehearsal.ofNode(config, tls), Steadytail::halt);
    } catch (FolderMove.HandedOver refusal) {
      throw new CommandFailure(String.valueOf(refusal.getMessage()), DISMISSED);
    }
  }

  private static void stop(NodeProcess process) {
    try {
      process.stop();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
