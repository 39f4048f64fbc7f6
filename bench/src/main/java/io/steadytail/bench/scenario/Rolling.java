package io.steadytail.bench.scenario;

import io.steadytail.bench.result.Window;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(name = "rolling", description = "Each node is restarted in turn.")
final class Rolling implements Scenario {
  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    stage.calm();
    for (int node = 0; node < stage.nodeCount(); node++) {
      stage.mark("restart " + node);
      stage.rig.stop(node);
      stage.nodes().start(node);
      if (!stage.await(240, stage::isHealthy)) {
        stage.verdict.always("node " + node + " comes back", false, "not after 240 s");
        return;
      }
      stage.pass(stage.time(30, 10, 1));
    }
    Window all = stage.between(0, stage.now());
    long failed = all.operations() - all.goodOperations();
    stage.verdict.always("no failed request", failed == 0, "" + failed);
  }
}
