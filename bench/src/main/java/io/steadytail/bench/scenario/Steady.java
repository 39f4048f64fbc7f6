package io.steadytail.bench.scenario;

import io.steadytail.bench.watch.History;
import io.steadytail.bench.watch.Stat;
import java.io.IOException;
import java.util.Arrays;
import picocli.CommandLine.Command;

@Command(
    name = "steady",
    description = "Nothing but load, for 30 minutes. Also run it with --uniform-writes.")
final class Steady implements Scenario {
  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    int end = stage.pass(stage.time(1800, 180, 10));
    History history = stage.history;
    stage.verdict.atScale(
        "debt levels off",
        debtIsLevel(stage, 0, end),
        "%.0f MiB in the middle third, %.0f in the last"
            .formatted(
                meanDebt(stage, end / 3, end * 2 / 3) / Conclusion.MIB,
                meanDebt(stage, end * 2 / 3, end) / Conclusion.MIB));
    double diskUse =
        Arrays.stream(history.series(0, end, s -> s.sum(Stat.DISK_BYTES) / s.sum(Stat.LIVE_BYTES)))
            .max()
            .orElseThrow();
    stage.verdict.atScale("disk use <= 2x live data", diskUse <= 2, "%.2f".formatted(diskUse));
    double written =
        history.rise(0, end, Stat.KERNEL_WRITTEN_BYTES) / history.rise(0, end, Stat.INGESTED_BYTES);
    stage.verdict.atScale("bytes written <= 3x ingested", written <= 3, "%.2f".formatted(written));
    requireOneReadPerValue(stage, end);
  }

  /**
   * Debt is level if it grew by under a twentieth of what came in, from the middle third to the
   * last.
   */
  static boolean debtIsLevel(Stage stage, int from, int to) throws InterruptedException {
    int third = (to - from) / 3;
    double middle = meanDebt(stage, to - 2 * third, to - third);
    double last = meanDebt(stage, to - third, to);
    return last - middle <= stage.history.rise(to - third, to, Stat.INGESTED_BYTES) / 20;
  }

  static void requireOneReadPerValue(Stage stage, int end) throws InterruptedException {
    double values = stage.history.rise(0, end, Stat.VALUE_READS);
    double reads = stage.history.rise(0, end, Stat.VALUE_DISK_READS);
    // The two counts are not taken at one instant, so reads under way may be in only one.
    stage.verdict.always(
        "<= 1 disk read a value",
        reads <= values + 64 * stage.nodeCount(),
        "%,.0f for %,.0f".formatted(reads, values));
  }

  static double meanDebt(Stage stage, int from, int to) throws InterruptedException {
    return Arrays.stream(stage.history.series(from, to, sample -> sample.sum(Stat.DEBT_BYTES)))
        .average()
        .orElseThrow();
  }
}
