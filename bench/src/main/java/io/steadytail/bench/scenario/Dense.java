package io.steadytail.bench.scenario;

import io.steadytail.bench.load.Workload;
import io.steadytail.bench.rig.Layout;
import io.steadytail.bench.watch.Stat;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;

@Command(
    name = "dense",
    description =
        "Three nodes with 100 million keys each go through cleaning, a scrub, a restart and a"
            + " rebuild. Give --value-bytes to suit the disk.")
final class Dense implements Scenario {
  @Override
  public Plan plan(Form form) {
    return form == Form.CI
        ? new Plan(new Layout(3, 0, 1, 2, false), 20_000, 1_000, 8, 0)
        : new Plan(new Layout(3, 0, 4, 8, false), 100_000_000, 60_000, 512, 0);
  }

  /** Writes of a few popular keys would leave cleaning nothing to move. */
  @Override
  public void shape(Workload workload) {
    workload.uniformWrites = true;
  }

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    int end = stage.pass(stage.time(300, 60, 4));
    for (Stat work : List.of(Stat.CLEANING_COPIED_BYTES, Stat.SCRUBBED_BYTES)) {
      double bytes = stage.history.rise(0, end, work);
      stage.verdict.atScale(
          work == Stat.SCRUBBED_BYTES ? "the scrub ran" : "cleaning ran",
          bytes > 0,
          "%.0f MiB".formatted(bytes / Conclusion.MIB));
    }
    double keys = stage.options.workload.keys;
    stage.verdict.note(
        "bytes for each key",
        "%.0f resident, %.0f on disk"
            .formatted(
                stage.latest().max(Stat.RESIDENT_BYTES) / keys,
                stage.latest().max(Stat.DISK_BYTES) / keys));
    Storm.outage(stage, stage.time(60, 10, 8));
    new Rebuild().play(stage);
  }
}
