package io.steadytail.cli;

import io.steadytail.server.config.NodeConfig;
import io.steadytail.server.process.MemoryPlan;
import io.steadytail.server.process.MemoryPlan.Heap;
import io.steadytail.server.process.Shards;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Tells the launcher the usual and the largest heap, in MiB, of the node of a config file, or of a
 * gateway if it is given none. It is no subcommand, since building those would add half a second to
 * every restart.
 */
public final class HeapSize {
  private HeapSize() {}

  public static void main(String[] arguments) throws IOException {
    long totalBytes = MemoryPlan.totalBytes();
    Heap heap =
        arguments.length == 0
            ? Heap.ofGateway(totalBytes)
            : ofNode(NodeConfig.read(Path.of(arguments[0])), totalBytes);
    System.out.println((heap.usualBytes() >> 20) + " " + (heap.mostBytes() >> 20));
  }

  private static Heap ofNode(NodeConfig config, long totalBytes) throws IOException {
    return Heap.ofNode(Shards.of(config), MemoryPlan.askedBy(config), totalBytes);
  }
}
