package io.steadytail.cli;

import io.steadytail.server.config.NodeConfig;
import io.steadytail.server.process.Shards;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Tells the launcher what heap the node of a config file needs. It is no subcommand, since building
 * those would add half a second to every restart.
 */
public final class NodeHeap {
  private NodeHeap() {}

  public static void main(String[] arguments) throws IOException {
    System.out.print(Shards.heapMib(NodeConfig.read(Path.of(arguments[0]))));
  }
}
