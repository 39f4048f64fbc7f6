package io.steadytail.faults;

import static java.util.stream.Collectors.toSet;

import io.steadytail.faults.history.Recorder;
import io.steadytail.faults.load.Load;
import io.steadytail.faults.local.Fault;
import io.steadytail.faults.local.Launcher;
import io.steadytail.faults.local.LocalCluster;
import io.steadytail.faults.local.Need;
import io.steadytail.faults.local.Nemesis;
import io.steadytail.testkit.process.Shell;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "run",
    description =
        "Runs recorded load on a local cluster under random faults, and checks the record.")
final class RunCommand extends LocalRun implements Callable<Integer> {
  private static final String IN_NAMESPACES = "STEADYTAIL_FAULTS_IN_NAMESPACES";

  @Option(
      names = "--seconds",
      description =
          "How long to go on, once each fault has had a turn (default: ${DEFAULT-VALUE}).")
  int seconds = 300;

  @Option(
      names = "--faults",
      split = ",",
      description =
          "Some of ${COMPLETION-CANDIDATES} (default: all but CLOCKS and FULL_PAIR). docs/internals/fault-tests.md says what each needs.")
  Set<Fault> faults = EnumSet.complementOf(EnumSet.of(Fault.CLOCKS, Fault.FULL_PAIR));

  @Spec @Nullable CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Set<Need> needs = faults.stream().flatMap(fault -> fault.need().stream()).collect(toSet());
    if (!(needs.contains(Need.NETWORK) || needs.contains(Need.DISKS))
        || System.getenv(IN_NAMESPACES) != null) {
      return run(Shell.HOME, needs);
    }
    List<String> again = new ArrayList<>(Launcher.steadytail("faults"));
    again.addAll(Objects.requireNonNull(spec).root().commandLine().getParseResult().originalArgs());
    var builder = new ProcessBuilder(Launcher.inNamespaces(again)).inheritIO();
    builder.environment().put(IN_NAMESPACES, "yes");
    Process inner = builder.start();
    Runtime.getRuntime().addShutdownHook(new Thread(inner::destroy));
    return inner.waitFor();
  }

  @Override
  void disturb(LocalCluster cluster, Recorder recorder, Load load)
      throws IOException, InterruptedException {
    new Nemesis(cluster, recorder, load, EnumSet.copyOf(faults), clients.seed)
        .run(Duration.ofSeconds(seconds));
  }
}
