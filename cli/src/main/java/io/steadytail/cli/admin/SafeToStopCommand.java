package io.steadytail.cli.admin;

import io.steadytail.cli.ClusterOptions;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The check before a restart. */
@Command(
    name = "safe-to-stop",
    description = "Exit with 0 if each of a node's partitions has two other whole copies running.")
final class SafeToStopCommand implements Callable<Integer> {
  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Parameters(paramLabel = "NAME")
  private String name = "";

  @Override
  public Integer call() {
    List<String> objections = new Admin(cluster).call(client -> client.objectionsToStopping(name));
    System.out.println(
        name + (objections.isEmpty() ? " is safe to stop." : " is not safe to stop:"));
    objections.forEach(objection -> System.out.println("- " + objection));
    return objections.isEmpty() ? 0 : 1;
  }
}
