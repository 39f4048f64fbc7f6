package io.steadytail.bench.scenario;

import io.steadytail.bench.rig.SteadytailNodes;
import io.steadytail.bench.watch.Sample;
import io.steadytail.bench.watch.Stat;
import java.io.IOException;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;

@Command(name = "grow", description = "Two nodes join, then one leaves.")
final class Grow implements Scenario {
  private static final int LEAVER = 2;
  private static final int PATIENCE_SECONDS = 900;

  @Override
  public Plan plan(Form form) {
    return Plan.slice(form, 2);
  }

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    stage.calm();
    int founders = stage.nodeCount();
    double newcomersShare = liveBytes(stage) * 2 / (stage.rig.processes().size() + 2);
    stage.nodes().start(founders);
    stage.nodes().start(founders + 1);
    int joined = stage.mark("two join");
    settle(
        stage,
        "joining",
        joined,
        newcomersShare,
        () -> holds(stage.latest(), founders) && holds(stage.latest(), founders + 1));

    stage.pass(stage.time(20, 10, 1));
    double leaversShare = stage.latest().of(LEAVER, Stat.LIVE_BYTES);
    int left = stage.mark("one leaves");
    Process leaver = stage.rig.release(LEAVER);
    stage.nodes().command("node", "remove", "--no-wait", SteadytailNodes.name(LEAVER));
    settle(stage, "leaving", left, leaversShare, () -> !leaver.isAlive());
  }

  private static double liveBytes(Stage stage) throws InterruptedException {
    Sample sample = stage.latest();
    return IntStream.range(0, stage.nodeCount())
        .filter(sample.answered()::get)
        .mapToDouble(node -> sample.of(node, Stat.LIVE_BYTES))
        .sum();
  }

  private static boolean holds(Sample sample, int node) {
    return sample.of(node, Stat.PARTITIONS_WHOLE) > 0;
  }

  private static void settle(
      Stage stage, String step, int from, double least, Stage.Condition begun)
      throws IOException, InterruptedException {
    boolean done =
        stage.await(
            PATIENCE_SECONDS,
            () -> begun.holds() && stage.isHealthy() && stage.nodes().isBalanced());
    int to = stage.mark("balanced");
    stage.verdict.always(step + " ends", done, (to - from) + " s");
    double moved = stage.history.rise(from, to, Stat.MOVE_BYTES);
    stage.verdict.always(
        step + " moves <= 1.2x the least",
        moved > 0 && moved <= 1.2 * least,
        "%.0f MiB for %.0f".formatted(moved / Conclusion.MIB, least / Conclusion.MIB));
  }
}
