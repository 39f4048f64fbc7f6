package io.steadytail.bench.scenario;

import io.steadytail.bench.driver.ClientOptions.Via;
import io.steadytail.bench.driver.Target;
import io.steadytail.bench.result.Kind;
import io.steadytail.bench.result.Latency;
import io.steadytail.bench.result.Summary;
import io.steadytail.bench.result.Window;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "spike",
    description = "From half of capacity, five times capacity for 3 s, through each interface.")
final class Spike implements Scenario {
  private static final int SPIKE_SECONDS = 3;
  private static final int RECOVERY_SECONDS = 5;
  private static final int TIMES = 5;

  /** The CI form does not know its capacity, so it offers more than its rig serves anywhere. */
  private static final int CI_FLOOD = 100_000;

  /** The CI form judges no times, but a store that takes this long has collapsed. */
  private static final int COLLAPSE_SECONDS = 60;

  @Option(
      names = "--through",
      split = ",",
      description = "The interfaces (default: java,redis,cluster,gateway).")
  List<Via> interfaces = List.of(Via.JAVA, Via.REDIS, Via.CLUSTER, Via.GATEWAY);

  @Option(
      names = "--capacity",
      split = ",",
      description = "Steady capacities, such as java=40000 (default: search for each first).")
  Map<Via, Double> capacities = new HashMap<>();

  @Override
  public Plan plan(Form form) {
    return Plan.swampable(form);
  }

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    int judgedUntil = 0;
    for (Via via : interfaces) {
      if (via == stage.options.client.via) {
        judgedUntil = spike(stage, via, judgedUntil);
        continue;
      }
      try (Target other = stage.site.open(via)) {
        stage.target.divert(other);
        judgedUntil = spike(stage, via, judgedUntil);
        stage.target.divert(null);
        stage.between(judgedUntil, stage.now() + 1); // Its requests end before it is closed.
      }
    }
    stage.endAt(judgedUntil);
  }

  /** Returns the second up to which the run is judged. */
  private int spike(Stage stage, Via via, int judgedUntil)
      throws IOException, InterruptedException {
    String name = via.name().toLowerCase(Locale.ROOT);
    stage.mark("through " + name);
    // This interface's code is compiled before it is pressed.
    stage.load.changeRate(stage.rate / 4);
    stage.pass(stage.time(10, 10, 1));
    double capacity = capacities.getOrDefault(via, 0.0);
    capacity = capacity > 0 ? capacity : Search.capacity(stage);
    if (capacity == 0) {
      stage.waive(judgedUntil, stage.now());
      return stage.now();
    }
    int calm = stage.load.changeRate(capacity / 2) + stage.time(5, 5, 1);
    int from = calm + stage.options.form.pick(2 * Window.SECONDS, Window.SECONDS, 1);
    int to = from + SPIKE_SECONDS;
    int back = to + RECOVERY_SECONDS;
    double offered = stage.options.form == Form.CI ? CI_FLOOD : TIMES * capacity;
    stage.load.setRate(from, offered);
    stage.load.setRate(to, capacity / 2);
    stage.waive(judgedUntil, calm);
    stage.waive(from, back);
    stage.pass(from - stage.now());
    var unclean = stage.requests.uncleanSoFar();
    stage.mark("%.0fk offered".formatted(offered / 1e3));
    int end = stage.pass(back + stage.options.form.pick(30, 10, 1) - stage.now());

    note(stage, name, capacity, stage.between(from, to));
    stage.requireOnlyRefusals(name, unclean);
    Summary after = Summary.of(Window.group(stage.load.seconds(back, end)));
    stage.verdict.atScale(
        name + ": the objective is back within 5 s", after.meetsReadObjective(), after.brief());
    boolean serves = stage.await(COLLAPSE_SECONDS, () -> servesAll(stage, stage.now() - 1));
    stage.verdict.always(
        name + ": every request succeeds again",
        serves,
        (serves ? "seen" : "not") + " after " + (stage.now() - to) + " s");
    return end;
  }

  private static boolean servesAll(Stage stage, int second) throws InterruptedException {
    Window window = stage.between(second, second + 1);
    return window.operations() > 0 && window.goodOperations() == window.operations();
  }

  private static void note(Stage stage, String name, double capacity, Window spike) {
    stage.verdict.note(
        name + ": the spike",
        "capacity %,.0f ops/s; %,d offered, %,d served, read p50 %s ms; generator %.0f%% busy"
            .formatted(
                capacity,
                spike.operations() / SPIKE_SECONDS,
                spike.goodOperations() / SPIKE_SECONDS,
                Latency.show(spike.of(Kind.READ).p50Millis()),
                100 * spike.cost().generatorBusy()));
  }
}
