package io.steadytail.bench.scenario;

import io.steadytail.bench.load.Workload;
import io.steadytail.bench.watch.Stat;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Shows whether background work keeps up for good, by what is held and by how long faults take. */
@Command(
    name = "upkeep",
    description =
        "30 minutes at 80%% of capacity, with half of the writes expiring and a busy hash tag."
            + " A node is killed and started at both ends.")
final class Upkeep implements Scenario {
  private static final int VICTIM = 1;

  /** What a size may gain from the middle third to the last, and still count as level. */
  private static final double LEVEL = 1.1;

  /** A start takes a few seconds more or less by chance. */
  private static final int SLACK_SECONDS = 5;

  private static final List<Stat> SIZES =
      List.of(Stat.INDEX_BYTES, Stat.TOMBSTONES, Stat.DISK_BYTES, Stat.RESIDENT_BYTES);

  @Option(
      names = "--capacity",
      description = "The rig's steady capacity (default: search for it first).")
  double capacity;

  /** Seconds with an overdue seal, and from the start until the cluster was healthy. */
  private record Outage(long unsealed, int whole) {}

  @Override
  public Plan plan(Form form) {
    return Plan.sideBySide(form);
  }

  @Override
  public void shape(Workload workload) {
    workload.passingShare = 0.25;
    workload.expiringShare = 1.0 / 3; // Of the other three quarters.
  }

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    if (Peak.approach(stage, capacity) == 0) {
      return;
    }
    Outage first = outage(stage);
    int from = stage.now();
    int to = stage.pass(stage.time(1800, 600, 6));
    judgeSizes(stage, from, to);
    stage.verdict.always("healthy at the end", stage.isHealthy(), "by status");
    Outage last = outage(stage);
    stage.verdict.atScale(
        "survivors seal in time",
        first.unsealed() + last.unsealed() == 0,
        "%d and %d s late".formatted(first.unsealed(), last.unsealed()));
    stage.verdict.atScale(
        "the last restart is no slower",
        last.whole() <= first.whole() + SLACK_SECONDS,
        "%d s, then %d".formatted(first.whole(), last.whole()));
    stage.requireNoFailedRequest(from, to);
  }

  private static void judgeSizes(Stage stage, int from, int to) throws InterruptedException {
    int third = (to - from) / 3;
    for (Stat size : SIZES) {
      double middle = most(stage, size, to - 2 * third, to - third);
      double last = most(stage, size, to - third, to);
      stage.verdict.atScale(
          size + " level off", last <= LEVEL * middle, "%,.0f, then %,.0f".formatted(middle, last));
    }
    Steady.requireLevelDebt(stage, from, to);
    double share = most(stage, Stat.DEBT_SHARE, from, to);
    stage.verdict.atScale("every debt within its bound", share < 1, "%.2f".formatted(share));
  }

  /** The peak, since tombstones and files come and go in waves. */
  private static double most(Stage stage, Stat size, int from, int to) throws InterruptedException {
    return Arrays.stream(stage.history.series(from, to, sample -> sample.max(size)))
        .max()
        .orElseThrow();
  }

  private static Outage outage(Stage stage) throws IOException, InterruptedException {
    stage.rig.kill(VICTIM);
    int killed = stage.mark("kill -9");
    int started = stage.pass(stage.time(20, 20, 8));
    long unsealed =
        Arrays.stream(stage.history.series(killed, started, s -> s.sum(Stat.PARTITIONS_UNSEALED)))
            .filter(partitions -> partitions > 0)
            .count();
    stage.nodes().start(VICTIM);
    stage.deadline("whole", stage.mark("started"), 180, stage::isHealthy);
    return new Outage(unsealed, stage.now() - started);
  }
}
