package io.steadytail.bench.scenario;

import io.steadytail.bench.result.Latency;
import io.steadytail.bench.result.Window;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Conditional writes come from clients of their own, on top of the usual load. */
@Command(
    name = "conditional",
    description =
        "Increments of many keys, also while a node dies; then of one key; then a busy geo cell.")
final class Conditional implements Scenario {
  private static final int VICTIM = 1;
  private static final double MOST_P99_MILLIS = 20;
  private static final double MOST_SEARCH_P99_MILLIS = 5;
  private static final double LEAST_HOT_RATE = 5000;

  @Option(names = "--increments", description = "A second, over many keys (default: 2000).")
  int rate;

  @Option(names = "--incrementers", description = "Java clients that send them (default: 256).")
  int clients;

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    Form form = stage.options.form;
    int perSecond = rate > 0 ? rate : form.pick(2000, 2000, 100);
    int count = clients > 0 ? clients : form.pick(256, 256, 4);
    try (var increments = new Increments(stage.nodes(), count, form == Form.CI)) {
      increments.spread(perSecond);
      stage.pass(stage.time(20, 10, 1));
      increments.takeLatency();
      stage.mark("%,d increments a second".formatted(perSecond));
      judge(stage, increments, "calm", stage.time(60, 20, 2));
      stage.rig.kill(VICTIM);
      stage.mark("kill -9");
      judge(stage, increments, "a node dies", stage.time(30, 10, 2));
      stage.nodes().start(VICTIM);
      stage.mark("started");
      judge(stage, increments, "it returns", stage.time(60, 20, 2));
      stage.deadline("whole", stage.now(), 180, stage::isHealthy);
      increments.stop();

      increments.crowdOneKey();
      stage.pass(stage.time(5, 3, 1));
      increments.takeLatency();
      stage.mark(count + " clients on one key");
      long start = System.nanoTime();
      stage.pass(stage.time(30, 10, 2));
      Latency hot = increments.takeLatency();
      double hotRate = hot.succeeded() * 1e9 / (System.nanoTime() - start);
      increments.stop();
      stage.verdict.atScale(
          "one key takes 5,000 increments a second",
          hotRate >= LEAST_HOT_RATE,
          "%.0f a second, %s".formatted(hotRate, describe(hot)));
      int wrong = increments.countWrongKeys();
      stage.verdict.always("every increment counts once", wrong == 0, wrong + " keys are wrong");
      playCell(stage, new Cell(increments.clients()), form.pick(1000, 1000, 50));
    }
  }

  private static void playCell(Stage stage, Cell cell, int moves)
      throws IOException, InterruptedException {
    cell.play(moves, stage.time(5, 5, 0));
    stage.mark("%,d moves a second in one cell".formatted(moves));
    Cell.Outcome busy = cell.play(moves, stage.time(30, 10, 1));
    stage.verdict.atScale(
        "a cell's GEOADD p99 < 20 ms, and none fails",
        busy.moves().p99Millis() < MOST_P99_MILLIS && busy.moves().failed() == 0,
        describe(busy.moves()));
    stage.verdict.atScale(
        "its GEOSEARCH p99 < 5 ms",
        busy.searches().p99Millis() < MOST_SEARCH_P99_MILLIS,
        describe(busy.searches()));
    stage.verdict.always(
        "the cell's answers are right", busy.wrongAnswers() == 0, busy.wrongAnswers() + " wrong");
  }

  /** By the worst window. */
  private static void judge(Stage stage, Increments increments, String phase, int seconds)
      throws IOException, InterruptedException {
    Latency worst = null;
    for (int left = seconds; worst == null || left > 0; left -= Window.SECONDS) {
      stage.pass(Math.min(left, Window.SECONDS));
      Latency window = increments.takeLatency();
      worst = worst == null || window.p99Millis() > worst.p99Millis() ? window : worst;
    }
    stage.verdict.always(
        phase + ": increments succeed", worst.succeeded() > 0, "" + worst.succeeded());
    stage.verdict.atScale(
        phase + ": conditional p99 < 20 ms", worst.p99Millis() < MOST_P99_MILLIS, describe(worst));
  }

  static String describe(Latency latency) {
    return "p50 %s, p99 %s, p999 %s, %d failed"
        .formatted(
            Latency.show(latency.p50Millis()),
            Latency.show(latency.p99Millis()),
            Latency.show(latency.p999Millis()),
            latency.failed());
  }
}
