package io.steadytail.bench.scenario;

import io.steadytail.bench.result.Kind;
import io.steadytail.bench.result.Latency;
import io.steadytail.bench.result.Window;
import io.steadytail.bench.watch.Poller;
import io.steadytail.bench.watch.Sample;
import io.steadytail.bench.watch.SheddingOrder;
import io.steadytail.bench.watch.Stat;
import io.steadytail.client.Count;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "overload", description = "Twice the capacity is offered for a minute.")
final class Overload implements Scenario {
  private static final double GLANCE_SECONDS = 0.04;

  @Option(
      names = "--capacity",
      description = "The most that the rig serves (default: search for it first).")
  double capacity;

  @Option(names = "--times", description = "How many times the capacity to offer (default: 2).")
  double times = 2;

  @Override
  public Plan plan(Form form) {
    return Plan.swampable(form);
  }

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    if (capacity == 0) {
      capacity = stage.options.form == Form.CI ? 10 * stage.rate : Saturation.of(stage);
      stage.load.changeRate(stage.rate);
      stage.waive(0, stage.pass(stage.time(10, 10, 1)));
    }
    stage.calm();
    int from = stage.windowEndAfter(stage.now() + 2);
    int to = from + stage.time(60, 30, 4);
    stage.load.setRate(from, times * capacity);
    stage.load.setRate(to, stage.rate);
    var unclean = stage.requests.uncleanSoFar();
    SheddingOrder.Spans spans = watch(stage, from, to);
    stage.mark("usual load");
    stage.waive(from, to + Window.SECONDS);
    stage.pass(stage.time(40, 30, 3));

    double goodput = (double) stage.between(from, to).goodOperations() / (to - from);
    stage.verdict.atScale(
        "goodput >= 85% of capacity",
        goodput >= 0.85 * capacity, "%,.0f of %,.0f".formatted(goodput, capacity));
    stage.requireOnlyRefusals("overload", unclean);
    requirePressure(stage, from, to);
    noteShedding(stage, from, to);
    stage.verdict.atScale(
        "all else is shed before any refusal",
        spans.outOfOrder() == 0,
        "%d of %d refusing spans out of order; %d too long to tell"
            .formatted(spans.outOfOrder(), spans.refusing(), spans.unjudged()));
    requireOrder(stage, from, to);
  }

  private SheddingOrder.Spans watch(Stage stage, int from, int to)
      throws IOException, InterruptedException {
    stage.pass(from - 1 - stage.now());
    stage.verdict.mark(from, "%.0fk offered".formatted(times * capacity / 1e3));
    SheddingOrder order = new SheddingOrder();
    try (Poller poller =
        new Poller(stage.rig, stage.nodes(), stage.logs.resolve("glances.jsonl"))) {
      for (double asked = stage.load.now(); asked < to; asked = stage.load.now()) {
        Sample sample = poller.poll((int) asked, Map.of());
        order.add(new SheddingOrder.Glance(asked, stage.load.now(), sample));
        stage.load.sleepUntil(asked + GLANCE_SECONDS);
      }
    }
    return order.judge();
  }

  /** A run in which the generator gives way first says nothing about the nodes. */
  private static void requirePressure(Stage stage, int from, int to) throws InterruptedException {
    int seconds = to - from;
    Window all = stage.between(from, to);
    double reads = stage.history.rise(from, to, Stat.READS_REFUSED);
    double writes = stage.history.rise(from, to, Stat.WRITES_REFUSED);
    double busy = all.cost().generatorBusy();
    stage.verdict.atScale(
        "the nodes gave way, not the generator",
        reads + writes > 0 && busy < 0.9,
        "they refused %,.0f reads and %,.0f writes a second; cores busy: theirs %.0f%%, its %.0f%%"
            .formatted(
                reads / seconds,
                writes / seconds,
                100
                    * all.cost().serverCpuSeconds()
                    / seconds
                    / stage.nodeCount()
                    / stage.rig.layout().coresPerNode(),
                100 * busy));
    stage.verdict.note(
        "a second of overload",
        "%,d offered, %,d reads and %,d writes failed, %,.0f of them uncertain; read p50 %s ms"
            .formatted(
                all.operations() / seconds,
                all.failedReads() / seconds,
                all.of(Kind.WRITE).failed() / seconds,
                stage.history.rise(from, to, s -> s.client(Count.UNCERTAIN)) / seconds,
                Latency.show(all.of(Kind.READ).p50Millis())));
  }

  /** A client may refuse before a node does, and the nodes must have shed all else by then too. */
  private static void noteShedding(Stage stage, int from, int to) throws InterruptedException {
    for (Stat stat : List.of(Stat.HEDGES_ADMITTED, Stat.SLICES_ABOVE_FLOOR)) {
      stage.verdict.note(
          stat.name().toLowerCase(Locale.ROOT).replace('_', ' '),
          "%,.0f in the second before, %,.0f in the first, %,.0f in the other %d"
              .formatted(
                  stage.history.rise(from - 1, from, stat),
                  stage.history.rise(from, from + 1, stat),
                  stage.history.rise(from + 1, to, stat),
                  to - from - 1));
    }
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
      double[] refused = stage.history.series(from, to, s -> SheddingOrder.refused(s, node));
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
