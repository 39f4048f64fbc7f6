package io.steadytail.cli.local;

import io.steadytail.cli.Subcommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Stops a local cluster. */
@Command(name = "down", description = "Stop the nodes that 'up' started. Their data stays.")
public final class DownCommand implements Subcommand {
  private static final Duration GRACE = Duration.ofSeconds(15);

  @Option(names = "--dir", paramLabel = "DIR", description = "The folder (default: data).")
  private Path dir = Path.of(LocalCluster.DEFAULT_DIR);

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!LocalCluster.existsAt(dir)) {
      System.out.println("There is no cluster in " + dir + ".");
      return 0;
    }
    var cluster = LocalCluster.at(dir);
    cluster.noteRemovals();
    var running = new LinkedHashMap<LocalNode, ProcessHandle>();
    for (LocalNode node : cluster.members()) {
      node.process().ifPresent(process -> running.put(node, process));
    }
    running.values().forEach(ProcessHandle::destroy);
    if (!awaitEnd(running)) {
      running.values().forEach(ProcessHandle::destroyForcibly);
      awaitEnd(running);
    }
    for (LocalNode node : cluster.members()) {
      Files.deleteIfExists(node.file(".pid"));
    }
    System.out.println("Stopped " + running.size() + " of " + cluster.nodes() + " nodes.");
    return 0;
  }

  /** A process that nobody has reaped is still "alive", but has lost its command line. */
  private static boolean awaitEnd(Map<LocalNode, ProcessHandle> running)
      throws InterruptedException {
    long start = System.nanoTime();
    while (running.entrySet().stream().anyMatch(each -> each.getKey().isRunBy(each.getValue()))) {
      if (System.nanoTime() - start > GRACE.toNanos()) {
        return false;
      }
      Thread.sleep(20);
    }
    return true;
  }
}
