package io.steadytail.bench.scenario;

import io.steadytail.bench.rig.RigOptions;
import java.io.IOException;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;

@Command(name = "zone", description = "One of three zones dies at once, and returns in 2 minutes.")
final class Zone implements Scenario {
  private static final int ZONES = 3;
  private static final int VICTIM = 1;

  @Override
  public Plan plan(Form form) {
    return Plan.slice(form, 0).withNodes(2 * ZONES);
  }

  @Override
  public void prepare(RigOptions rig) {
    rig.zones = ZONES;
  }

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    if (stage.options.rig.zones != ZONES) {
      throw new IllegalArgumentException("zone needs a rig that was started with --zones 3");
    }
    int[] victims =
        IntStream.range(0, stage.nodeCount()).filter(n -> n % ZONES == VICTIM).toArray();
    stage.calm();
    stage.rig.kill(victims);
    stage.mark("kill -9");
    stage.pass(stage.time(120, 40, 7));
    for (int node : victims) {
      stage.nodes().start(node);
    }
    stage.deadline("whole", stage.mark("started"), 180, stage::isHealthy);
    stage.requireNoFailedRequest(0, stage.pass(stage.time(30, 20, 1)));
  }
}
