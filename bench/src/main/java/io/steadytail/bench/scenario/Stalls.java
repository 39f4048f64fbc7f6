package io.steadytail.bench.scenario;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "stalls", description = "All nodes are frozen for 400 ms in every 2 s.")
final class Stalls implements Scenario {
  private static final int PERIOD_SECONDS = 2;

  @Option(names = "--stall-millis", description = "How long each stall lasts (default: 400).")
  int stallMillis = 400;

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    stage.calm();
    int from = stage.mark("stalls");
    for (int round = stage.time(30, 10, 2); round > 0; round--) {
      stage.rig.freezeAll(true);
      Thread.sleep(stallMillis);
      stage.rig.freezeAll(false);
      stage.pass(PERIOD_SECONDS);
    }
    stage.waive(from, stage.mark("calm") + 1);
    stage.requireNoFailedRequest(from, stage.pass(stage.time(20, 10, 1)));
  }
}
