package io.steadytail.cli.admin;

import io.steadytail.cli.ClusterOptions;
import io.steadytail.cli.CommandFailure;
import io.steadytail.cluster.admin.StopCheck;
import java.util.List;
import java.util.Optional;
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
    if (!admin.call(client -> client.drain(name, !cancel))) {
      throw new CommandFailure(name + " doesn't answer");
    }
    if (cancel) {
      return 0;
    }
    long deadlineNanos = System.nanoTime() + waitSeconds * 1_000_000_000L;
    List<String> shown = List.of();
    boolean draining = true;
    while (true) {
      // The leader may have begun a handover just before it heard of the drain.
      Admin.pause();
      List<String> objections = admin.call(client -> client.objectionsToStopping(name));
      // The check counts only if the drain held throughout.
      boolean held = draining && renew(admin);
      if (objections.isEmpty() && !held) {
        objections = List.of(name + (draining ? " doesn't answer" : " is not being drained yet"));
      }
      if (objections.isEmpty()) {
        System.out.println(name + " is safe to stop.");
        return 0;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        admin.call(client -> client.drain(name, false));
        throw new CommandFailure(name + " is not safe to stop: " + String.join("; ", objections));
      }
      if (!objections.equals(shown)) {
        shown = objections;
        System.out.println("Waiting: " + String.join("; ", objections));
      }
      // A drain pauses moves, so it gives way to those that it waits for.
      boolean wanted = !StopCheck.awaitsMoves(objections);
      if (wanted != draining) {
        draining = admin.call(client -> client.drain(name, wanted)) && wanted;
      }
    }
  }

  /** Returns whether the node answered. */
  private boolean renew(Admin admin) {
    Optional<Boolean> held = admin.call(client -> client.renewDrain(name));
    if (!held.orElse(true)) {
      throw new CommandFailure(
          name + " is no longer being drained: that was cancelled, or the node has restarted");
    }
    return held.isPresent();
  }
}
