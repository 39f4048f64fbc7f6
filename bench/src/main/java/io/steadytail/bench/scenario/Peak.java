package io.steadytail.bench.scenario;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "peak",
    description = "At 80%% of the rig's capacity, one node is killed, and started a minute later.")
final class Peak implements Scenario {
  private static final double SHARE = 0.8;

  @Option(
      names = "--capacity",
      description = "The rig's steady capacity (default: search for it first).")
  double capacity;

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    double steady = capacity > 0 ? capacity : Search.capacity(stage);
    if (steady == 0) {
      return;
    }
    stage.load.changeRate(SHARE * steady);
    int from = stage.pass(stage.time(10, 10, 1));
    stage.waive(0, from);
    stage.verdict.note("offered", "%,.0f ops/s of %,.0f".formatted(SHARE * steady, steady));
    stage.calm();
    Storm.outage(stage, stage.time(60, 30, 5));
    int end = stage.pass(stage.windowEndAfter(stage.now() + stage.time(20, 10, 1)) - stage.now());
    stage.endAt(end);
    stage.requireNoFailedRequest(from, end);
  }
}
