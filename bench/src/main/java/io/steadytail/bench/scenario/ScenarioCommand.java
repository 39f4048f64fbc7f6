package io.steadytail.bench.scenario;

import io.steadytail.bench.rig.Layout;
import io.steadytail.bench.rig.Relaunch;
import io.steadytail.bench.rig.Rig;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.util.Arrays;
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
  private static final int CROWD = 256;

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
    for (Scenario scenario : scenarios()) {
      CommandSpec spec =
          CommandSpec.forAnnotatedObject(
              new ScenarioCommand(nameOf(scenario), scenario, arguments));
      spec.addMixin("scenario", CommandSpec.forAnnotatedObject(scenario));
      parent.addSubcommand(nameOf(scenario), spec);
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Plan plan = scenario.plan(options.form);
    options.client.complete(CROWD);
    boolean widens = options.client.isCrowd() && options.form != Form.CI;
    Layout layout = options.rig.adjust(widens ? plan.layout().forCrowd() : plan.layout());
    scenario.shape(options.workload);
    options.workload.complete(plan.keys());
    scenario.prepare(options.rig);
    if (!Relaunch.isDone()) {
      return Relaunch.run(options.rig, layout, arguments);
    }
    if (options.form == Form.CI) {
      options.client.bePatient();
      options.rig.compileLightly();
    }
    String runName = runName(name);
    System.out.printf(
        "%s: seed %d, %,d keys, %d clients, %s%n",
        name, options.workload.seed, options.workload.keys, options.client.clients(), layout);
    try (Rig rig = new Rig(options.rig, layout, runName);
        Site site = new Site(options, plan, rig)) {
      String command = String.join(" ", arguments);
      boolean held = play(scenario, plan, site, runName, command);
      try (BufferedReader more =
          options.then == null
              ? new BufferedReader(Reader.of(""))
              : Files.newBufferedReader(options.then)) {
        for (String line = more.readLine(); line != null; line = more.readLine()) {
          held &= line.isBlank() || playNext(line.strip(), plan, site, command);
        }
      }
      return held ? 0 : 1;
    }
  }

  /** Filling a rig takes longer than most short scenarios, so several may share one. */
  private boolean playNext(String line, Plan plan, Site site, String firstCommand)
      throws IOException, InterruptedException {
    String[] words = line.split("\\s+", -1);
    Scenario next =
        scenarios().stream()
            .filter(known -> nameOf(known).equals(words[0]))
            .findFirst()
            .orElseThrow(() -> new IllegalArgumentException("no such scenario: " + line));
    options.name = null;
    new CommandLine(options)
        .addMixin("scenario", next)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .parseArgs(Arrays.copyOfRange(words, 1, words.length));
    next.shape(options.workload);
    System.out.println("then " + line);
    if (line.contains("--set") || line.contains("--jvm")) {
      Objects.requireNonNull(site.nodes).restartAll();
    }
    return play(next, plan, site, runName(words[0]), firstCommand + "; then " + line);
  }

  private boolean play(Scenario played, Plan plan, Site site, String runName, String command)
      throws IOException, InterruptedException {
    try (Stage stage = new Stage(options, plan, site, runName)) {
      played.play(stage);
      return new Conclusion(stage, command).publish(runName);
    }
  }

  private String runName(String scenarioName) {
    return Objects.requireNonNullElse(options.name, scenarioName + "-" + options.workload.seed);
  }

  private static String nameOf(Scenario scenario) {
    return scenario.getClass().getAnnotation(Command.class).name();
  }

  private static List<Scenario> scenarios() {
    return List.of(
        new Steady(),
        new Big(),
        new Debt(),
        new Storm(),
        new Lost(),
        new Rebuild(),
        new Dense(),
        new Grow(),
        new Pause(),
        new Stalls(),
        new Brownout(),
        new Overload(),
        new Rolling(),
        new Upgrade(),
        new Zone(),
        new Gray(),
        new HotKey(),
        new Conditional(),
        new Rides(),
        new Peak(),
        new Spike(),
        new Capacity(),
        new SideBySide());
  }
}
