package io.steadytail.bench.scenario;

import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
    name = "gray",
    description =
        "One node loses 5%% of its packets; then its syncs take a second, and another restarts.")
final class Gray implements Scenario {
  private static final int VICTIM = 1;
  private static final int RESTARTED = 2;
  private static final int LOSS_PERCENT = 5;

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    stage.calm();
    stage.rig.lan().lose(VICTIM, LOSS_PERCENT);
    stage.mark("lossy");
    stage.pass(stage.time(60, 20, 3));
    stage.rig.lan().lose(VICTIM, 0);
    stage.rig.slowSyncs(VICTIM);
    stage.mark("slow syncs");
    stage.pass(stage.time(60, 20, 3));
    stage.mark("restart");
    stage.rig.stop(RESTARTED);
    stage.nodes().start(RESTARTED);
    stage.pass(stage.time(60, 40, 10));
    stage.rig.capDisk(VICTIM, 1);
    stage.deadline("whole", stage.mark("healed"), 180, stage::isHealthy);
    stage.requireNoFailedRead(0, stage.pass(stage.time(20, 10, 1)));
  }
}
