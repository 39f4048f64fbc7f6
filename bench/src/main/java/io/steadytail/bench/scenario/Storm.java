package io.steadytail.bench.scenario;

import io.steadytail.bench.watch.Sample;
import io.steadytail.bench.watch.Stat;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(name = "storm", description = "One node is killed for 10 minutes, then started.")
final class Storm implements Scenario {
  private static final int VICTIM = 1;

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    stage.calm();
    outage(stage, stage.time(600, 60, 8));
    stage.pass(stage.time(20, 10, 1));
  }

  static void outage(Stage stage, int seconds) throws IOException, InterruptedException {
    double liveBytes = stage.latest().of(VICTIM, Stat.LIVE_BYTES);
    long killedNanos = System.nanoTime();
    stage.rig.kill(VICTIM);
    int killed = stage.mark("kill -9");
    stage.pass(seconds);
    stage.nodes().start(VICTIM);
    int started = stage.mark("started");
    stage.await(30, () -> stage.latest().answered().get(VICTIM));
    double missed = liveBytes * stage.requests.shareWrittenSince(killedNanos);

    stage.deadline("votes", started, 30, () -> votes(stage.history.at(killed), stage.latest()));
    stage.deadline("whole", started, 180, stage::isHealthy);
    double moved = stage.history.rise(killed, stage.now(), s -> s.of(VICTIM, Stat.REPAIR_BYTES));
    stage.verdict.atScale(
        "bytes moved <= 1.3x those missed",
        moved <= 1.3 * missed,
        "%.0f MiB for %.0f".formatted(moved / Conclusion.MIB, missed / Conclusion.MIB));
    stage.verdict.always("it fetched what it missed", moved > 0, "%,.0f bytes".formatted(moved));
  }

  private static boolean votes(Sample before, Sample now) {
    return now.answered().get(VICTIM)
        && partitions(now) >= partitions(before)
        && now.of(VICTIM, Stat.PARTITIONS_NOT_VOTING) == 0;
  }

  private static double partitions(Sample sample) {
    return sample.of(VICTIM, Stat.PARTITIONS_WHOLE) + sample.of(VICTIM, Stat.PARTITIONS_BEHIND);
  }
}
