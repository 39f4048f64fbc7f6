package io.steadytail.cli.admin;

import io.steadytail.cli.ClusterOptions;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The check before a restart. */
@Command(
    name = "safe-to-stop",
    description =
        "Exit with 0 if each partition of a node, or of a zone, has two other whole copies running.")
final class SafeToStopCommand implements Callable<Integer> {
  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @ArgGroup(multiplicity = "1")
  private Target target = new Target();

  private static final class Target {
    @Parameters(paramLabel = "NAME")
    @Nullable String node;

    @Option(names = "--zone", paramLabel = "ZONE", description = "Ask about all its nodes at once.")
    String zone = "";
  }

  @Override
  public Integer call() {
    String node = target.node;
    String name = node == null ? "Zone " + target.zone : node;
    List<String> objections =
        new Admin(cluster)
            .call(
                client ->
                    node == null
                        ? client.objectionsToStoppingZone(target.zone)
                        : client.objectionsToStopping(node));
    System.out.println(
        name + (objections.isEmpty() ? " is safe to stop." : " is not safe to stop:"));
    objections.forEach(objection -> System.out.println("- " + objection));
    return objections.isEmpty() ? 0 : 1;
  }
}
