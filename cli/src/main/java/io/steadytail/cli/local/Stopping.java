package io.steadytail.cli.local;

import io.steadytail.cli.CommandFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Ends the processes of a local cluster. */
final class Stopping {
  /** An orderly stop gives up after 25 s. */
  private static final Duration GRACE = Duration.ofSeconds(40);

  private Stopping() {}

  /** Returns how many were running, or fails if any still is. */
  static int stopAll(LocalCluster cluster) throws IOException, InterruptedException {
    var running = new LinkedHashMap<LocalNode, ProcessHandle>();
    for (LocalNode node : cluster.members()) {
      node.process().ifPresent(process -> running.put(node, process));
    }
    int count = running.size();
    running.values().forEach(ProcessHandle::destroy);
    awaitEnd(running);
    running.forEach(
        (node, process) -> {
          System.out.println("Killing " + node.name() + ", which has not stopped by itself.");
          process.destroyForcibly();
        });
    awaitEnd(running);
    List<String> left = new ArrayList<>();
    for (LocalNode node : cluster.members()) {
      if (running.containsKey(node) || staysInUse(node)) {
        left.add(node.name());
      } else {
        Files.deleteIfExists(node.file(".pid"));
      }
    }
    if (!left.isEmpty()) {
      throw new CommandFailure(
          "still running, perhaps not started by 'up': " + String.join(", ", left));
    }
    return count;
  }

  /** A process that nobody has reaped is still "alive", but has lost its command line. */
  private static void awaitEnd(Map<LocalNode, ProcessHandle> running) throws InterruptedException {
    long start = System.nanoTime();
    while (!running.isEmpty() && System.nanoTime() - start < GRACE.toNanos()) {
      Thread.sleep(20);
      running.entrySet().removeIf(each -> !each.getKey().hasNamesake(each.getValue()));
    }
  }

  /** A process that is ending loses its command line before it lets go of its files. */
  private static boolean staysInUse(LocalNode node) throws IOException, InterruptedException {
    for (int tries = 0; tries < 100; tries++) {
      if (!node.isFolderInUse()) {
        return false;
      }
      Thread.sleep(50);
    }
    return true;
  }
}
