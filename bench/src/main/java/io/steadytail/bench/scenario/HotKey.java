package io.steadytail.bench.scenario;

import io.steadytail.bench.load.Workload;
import io.steadytail.bench.result.Kind;
import io.steadytail.bench.result.Latency;
import java.io.IOException;
import picocli.CommandLine.Command;

/** The hot key's reads are tallied apart, so the read objective judges the other keys. */
@Command(name = "hotkey", description = "A fifth of all traffic goes to one key.")
final class HotKey implements Scenario {
  @Override
  public void shape(Workload workload) {
    workload.hotShare = workload.hotShare > 0 ? workload.hotShare : 0.2;
  }

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    Latency hot = stage.between(0, stage.pass(stage.time(300, 60, 10))).of(Kind.HOT_READ);
    stage.verdict.note(
        "the hot key",
        "p99 %s, p999 %s, %d failed"
            .formatted(
                Latency.show(hot.p99Millis()), Latency.show(hot.p999Millis()), hot.failed()));
  }
}
