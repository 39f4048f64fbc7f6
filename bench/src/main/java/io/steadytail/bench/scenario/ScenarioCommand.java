package io.steadytail.bench.scenario;

import io.steadytail.bench.rig.Layout;
import io.steadytail.bench.rig.Relaunch;
import io.steadytail.bench.rig.Rig;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;

/** Runs one scenario on a rig of its own. Exits with 1 if a condition is missed. */
@Command
public final class ScenarioCommand implements Callable<Integer> {
  private final String name;
  private final List<String> arguments;
  private final Scenario scenario;
  @Mixin final RunOptions options = new RunOptions();

  private ScenarioCommand(String name, Scenario scenario, List<String> arguments) {
    this.name = name;
    this.scenario = scenario;
    this.arguments = arguments;
  }

  /** Adds a subcommand for each scenario. {@code arguments} is the whole command line. */
  public static void register(CommandLine parent, List<String> arguments) {
    for (Scenario scenario :
        List.of(
            new Steady(),
            new Big(),
            new Debt(),
            new Storm(),
            new Lost(),
            new Grow(),
            new Pause(),
            new Brownout(),
            new Overload(),
            new Rolling(),
            new HotKey(),
            new Capacity(),
            new SideBySide())) {
      Command about = scenario.getClass().getAnnotation(Command.class);
      CommandSpec spec =
          CommandSpec.forAnnotatedObject(new ScenarioCommand(about.name(), scenario, arguments));
      spec.addMixin("scenario", CommandSpec.forAnnotatedObject(scenario));
      parent.addSubcommand(about.name(), spec);
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Plan plan = scenario.plan(options.form);
    Layout layout = options.rig.adjust(plan.layout());
    scenario.shape(options.workload);
    options.workload.complete(plan.keys());
    if (!Relaunch.isDone()) {
      return Relaunch.run(options.rig, layout, arguments);
    }
    if (options.form == Form.CI) {
      options.client.bePatient();
    }
    String runName = Objects.requireNonNullElse(options.name, name + "-" + options.workload.seed);
    System.out.printf(
        "%s: seed %d, %,d keys, %s%n", name, options.workload.seed, options.workload.keys, layout);
    try (Rig rig = new Rig(options.rig, layout, runName);
        Stage stage = new Stage(options, plan, rig)) {
      scenario.play(stage);
      return new Conclusion(stage, String.join(" ", arguments)).publish(runName) ? 0 : 1;
    }
  }
}
