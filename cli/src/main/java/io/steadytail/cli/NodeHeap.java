package io.steadytail.cli;

import io.steadytail.server.config.NodeConfig;
import io.steadytail.server.process.Shards;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Tells the launcher the size and the limit of the heap for a config file's node. It is no
 * subcommand, since building those would add half a second to every restart.
 */
public final class NodeHeap {
  private NodeHeap() {}

  public static void main(String[] arguments) throws IOException {
    NodeConfig config = NodeConfig.read(Path.of(arguments[0]));
    System.out.print(Shards.heapMib(config) + "m " + Shards.heapLimitMib(config) + "m");
  }
}
