package io.steadytail.bench.scenario;

import io.steadytail.bench.rig.Layout;
import io.steadytail.bench.watch.Sample;
import io.steadytail.bench.watch.Stat;
import java.io.IOException;
import java.time.Duration;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;

@Command(name = "rebuild", description = "One of three uncapped nodes starts on an empty disk.")
final class Rebuild implements Scenario {
  private static final int VICTIM = 1;

  @Override
  public Plan plan(Form form) {
    return form == Form.CI
        ? new Plan(new Layout(3, 0, 1, 2, false), 60_000, 1_000, 8, 0)
        : new Plan(new Layout(3, 0, 4, 8, false), 6_000_000, 95_000, 256, 0);
  }

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    double calmCpu = -cpuSeconds(stage, false);
    int killed = stage.calm();
    calmCpu += cpuSeconds(stage, false);
    stage.rig.kill(VICTIM);
    stage.nodes().wipe(VICTIM);
    stage.nodes().start(VICTIM);
    stage.mark("emptied");
    double sourcesCpu = -cpuSeconds(stage, false);
    stage.deadline("rebuilt", killed, 180, stage::isHealthy);
    sourcesCpu += cpuSeconds(stage, false);
    int whole = stage.now();

    Sample before = stage.history.at(killed);
    Sample after = stage.history.at(whole);
    double[] fetched = stage.history.series(killed, whole, at -> at.of(VICTIM, Stat.REPAIR_BYTES));
    long seconds = IntStream.range(0, fetched.length).filter(i -> fetched[i] > fetched[0]).count();
    double bytes = after.of(VICTIM, Stat.LIVE_BYTES);
    double keys = stage.options.workload.keys;
    stage.verdict.note(
        "from the first value until whole",
        "%d s, %.0f MB/s, %,.0f keys/s"
            .formatted(seconds, bytes / 1e6 / (double) seconds, keys / (double) seconds));
    double written =
        after.of(VICTIM, Stat.KERNEL_WRITTEN_BYTES) - before.of(VICTIM, Stat.KERNEL_WRITTEN_BYTES);
    stage.verdict.note("written over its data", "%.2f".formatted(written / bytes));
    stage.verdict.note(
        "CPU",
        "%.1f s in the new process; the other two used %.2f cores, and %.2f before"
            .formatted(cpuSeconds(stage, true), sourcesCpu / (whole - killed), calmCpu / killed));
    long failed = stage.between(killed, stage.pass(stage.time(10, 4, 1))).failedReads();
    stage.verdict.always("no failed read", failed == 0, "" + failed);
  }

  private static double cpuSeconds(Stage stage, boolean ofVictim) {
    return IntStream.range(0, stage.nodeCount())
            .filter(node -> (node == VICTIM) == ofVictim)
            .mapToObj(node -> stage.rig.process(node).flatMap(p -> p.info().totalCpuDuration()))
            .mapToLong(time -> time.orElse(Duration.ZERO).toMillis())
            .sum()
        / 1e3;
  }
}
