package io.steadytail.bench.scenario;

import io.steadytail.bench.result.Kind;
import io.steadytail.bench.result.Window;
import io.steadytail.bench.watch.Stat;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(name = "debt", description = "Compaction is held for 5 minutes, then released.")
final class Debt implements Scenario {
  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    int calm = stage.calm();
    int hold = stage.time(300, 60, 6);
    for (int node = 0; node < stage.nodeCount(); node++) {
      stage.poller().holdCompaction(node, hold);
    }
    int from = stage.mark("compaction held");
    int to = stage.pass(hold);
    stage.mark("released");

    double usual = Steady.meanDebt(stage, 0, calm);
    double peak = stage.latest().sum(Stat.DEBT_BYTES);
    stage.verdict.atScale(
        "debt grew",
        peak - usual > stage.history.rise(from, to, Stat.INGESTED_BYTES) / 2,
        "from %.0f MiB to %.0f, with up to %.0f runs a node"
            .formatted(
                usual / Conclusion.MIB, peak / Conclusion.MIB, stage.latest().max(Stat.RUNS)));
    double early = medianP99(stage, from, from + hold / 3);
    double late = medianP99(stage, to - hold / 3, to);
    stage.verdict.atScale(
        "reads don't slow as debt grows (p99 within a quarter)",
        late <= early * 1.25,
        "%.2f ms, then %.2f".formatted(early, late));
    Steady.requireOneReadPerValue(stage, to);

    double drained = usual + Math.max(0, peak - usual) / 10;
    stage.deadline(
        "debt drained", to, 2 * hold, () -> stage.latest().sum(Stat.DEBT_BYTES) <= drained);
  }

  private static double medianP99(Stage stage, int from, int to) throws InterruptedException {
    double[] sorted =
        stage.load.seconds(from, to).stream()
            .mapToDouble((Window second) -> second.of(Kind.READ).p99Millis())
            .sorted()
            .toArray();
    return sorted[sorted.length / 2];
  }
}
