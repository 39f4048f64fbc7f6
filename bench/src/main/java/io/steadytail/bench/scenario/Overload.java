package io.steadytail.bench.scenario;

import io.steadytail.bench.result.Window;
import io.steadytail.bench.watch.Stat;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "overload", description = "Twice the capacity is offered for a minute.")
final class Overload implements Scenario {
  @Option(names = "--capacity", description = "The rig's capacity (default: search for it first).")
  double capacity;

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    if (capacity == 0) {
      capacity = stage.options.form == Form.CI ? 10 * stage.rate : new Search(stage).highest();
      stage.load.changeRate(stage.rate);
      stage.waive(0, stage.pass(stage.time(10, 10, 1)));
    }
    stage.calm();
    int from = stage.windowEndAfter(stage.now() + 2);
    int to = from + stage.time(60, 30, 4);
    stage.load.setRate(from, 2 * capacity);
    stage.load.setRate(to, stage.rate);
    stage.pass(from - stage.now());
    stage.mark("twice the capacity");
    stage.pass(to - from);
    stage.mark("usual load");
    stage.waive(from, to + Window.SECONDS);
    stage.pass(stage.time(40, 30, 3));

    double goodput = (double) stage.between(from, to).goodOperations() / (to - from);
    stage.verdict.atScale(
        "goodput >= 85% of capacity",
        goodput >= 0.85 * capacity, "%,.0f of %,.0f".formatted(goodput, capacity));
    requireOrder(stage, from, to);
  }

  /**
   * Samples are a second apart, and a refusal may begin or end between two. So this looks at each
   * second in which a node refused, as it also did in the seconds before and after.
   */
  private static void requireOrder(Stage stage, int from, int to) throws InterruptedException {
    int refusing = 0;
    double hedges = 0;
    double slices = 0;
    for (int i = 0; i < stage.nodeCount(); i++) {
      int node = i;
      double[] refused =
          stage.history.series(
              from, to, s -> s.of(node, Stat.READS_REFUSED) + s.of(node, Stat.WRITES_REFUSED));
      for (int at = 1; at + 2 < refused.length; at++) {
        if (refused[at - 1] < refused[at]
            && refused[at] < refused[at + 1]
            && refused[at + 1] < refused[at + 2]) {
          refusing++;
          hedges +=
              stage.history.rise(from + at, from + at + 1, s -> s.of(node, Stat.HEDGES_ADMITTED));
          slices +=
              stage.history.rise(
                  from + at, from + at + 1, s -> s.of(node, Stat.SLICES_ABOVE_FLOOR));
        }
      }
    }
    stage.verdict.atScale(
        "no hedge and no background work above its floor while refusing",
        hedges + slices == 0,
        "%.0f hedges and %.0f slices in %d seconds of refusing"
            .formatted(hedges, slices, refusing));
  }
}
