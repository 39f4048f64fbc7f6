package io.steadytail.bench.scenario;

import java.io.IOException;
import picocli.CommandLine.Command;

@Command(name = "rolling", description = "Each node is restarted in turn.")
final class Rolling implements Scenario {
  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    stage.calm();
    if (restartEach(stage)) {
      stage.requireNoFailedRequest(0, stage.now());
    }
  }

  /** Returns whether all came back. */
  static boolean restartEach(Stage stage) throws IOException, InterruptedException {
    for (int node = 0; node < stage.nodeCount(); node++) {
      stage.mark("restart " + node);
      stage.rig.stop(node);
      stage.nodes().start(node);
      if (!stage.await(240, stage::isHealthy)) {
        stage.verdict.always("node " + node + " comes back", false, "not after 240 s");
        return false;
      }
      stage.pass(stage.time(30, 10, 1));
    }
    return true;
  }
}
