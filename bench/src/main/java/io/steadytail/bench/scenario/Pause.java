package io.steadytail.bench.scenario;

import java.io.IOException;
import picocli.CommandLine.Command;

@Command(
    name = "pause",
    description = "One node is frozen for 5 s again and again, then black-holed.")
final class Pause implements Scenario {
  private static final int VICTIM = 1;

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    stage.calm();
    for (int round = stage.time(12, 4, 1); round > 0; round--) {
      stage.rig.freeze(VICTIM, true);
      stage.mark("frozen");
      stage.pass(5);
      stage.rig.freeze(VICTIM, false);
      stage.pass(stage.options.form.pick(12, 12, 8));
    }
    stage.rig.lan().blackHole(VICTIM, true);
    stage.mark("black hole");
    stage.pass(stage.time(60, 20, 5));
    stage.rig.lan().blackHole(VICTIM, false);
    int healed = stage.mark("healed");
    stage.pass(stage.time(30, 15, 2));
    stage.deadline("whole", healed, 180, stage::isHealthy);
    stage.requireNoFailedRead(0, stage.now());
  }
}
