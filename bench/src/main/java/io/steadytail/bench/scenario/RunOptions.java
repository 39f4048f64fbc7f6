package io.steadytail.bench.scenario;

import io.steadytail.bench.driver.ClientOptions;
import io.steadytail.bench.load.Workload;
import io.steadytail.bench.rig.RigOptions;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What the command line may change about any scenario. */
public final class RunOptions {
  @Option(names = "--form", description = "full (default), short or ci.")
  Form form = Form.FULL;

  @Option(names = "--time-scale", description = "A factor on the form's durations.")
  double timeScale = 1;

  @Option(
      names = "--warm-up",
      description = "Seconds of load before measuring (default: 20, Cassandra 40).")
  int warmUpSeconds;

  @Option(
      names = "--rate",
      description = "Operations per second, or where a search starts (default: the rig's).")
  int rate;

  @Option(
      names = "--name",
      description = "The name of the result files (default: scenario and seed).")
  @Nullable String name;

  @Option(
      names = "--then",
      description =
          "A file of more scenarios to play on the same data, one with its options on each line."
              + " Options stay in force. Those of the rig's size and the client can't change.")
  @Nullable Path then;

  @Option(
      names = "--versus",
      description =
          "An option of a second client that takes every other second, as in hedging=off.")
  @Nullable String versus;

  @Mixin final RigOptions rig = new RigOptions();
  @Mixin final Workload workload = new Workload();
  @Mixin final ClientOptions client = new ClientOptions();
}
