package io.steadytail.cli.admin;

import io.steadytail.cli.ClusterOptions;
import io.steadytail.cli.CommandFailure;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Prepares for a restart. */
@Command(
    name = "drain",
    description = {
      "Wait until a node is safe to stop, and keep it so.",
      "Its moves pause, and its peers count as unsafe to stop, until it restarts or ten minutes"
          + " pass. No data moves."
    })
final class DrainCommand implements Callable<Integer> {
  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Parameters(paramLabel = "NAME")
  private String name = "";

  @Option(names = "--cancel", description = "End a drain without stopping the node.")
  private boolean cancel;

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "How long to wait for it to be safe (default: ${DEFAULT-VALUE}).")
  private int waitSeconds = 300;

  @Override
  public Integer call() throws InterruptedException {
    Admin admin = new Admin(cluster);
    if (!admin.call(client -> cancel ? client.drain(name).cancel() : client.drain(name).begin())) {
      throw new CommandFailure(name + " doesn't answer");
    }
    if (cancel) {
      return 0;
    }
    long deadlineNanos = System.nanoTime() + waitSeconds * 1_000_000_000L;
    List<String> shown = List.of();
    while (true) {
      // The leader may have begun a handover just before it heard of the drain.
      Admin.pause();
      boolean clears = shown.isEmpty();
      List<String> objections =
          admin.call(client -> clears ? client.drain(name).clear() : client.drain(name).check());
      if (objections.isEmpty() && !clears) {
        // If it was a rebuild that has ended, moves are pausing only now.
        shown = objections;
        continue;
      } else if (objections.isEmpty()) {
        System.out.println(name + " is safe to stop.");
        return 0;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        admin.call(client -> client.drain(name).cancel());
        throw new CommandFailure(name + " is not safe to stop: " + String.join("; ", objections));
      }
      if (!objections.equals(shown)) {
        shown = objections;
        System.out.println("Waiting: " + String.join("; ", objections));
      }
    }
  }
}
