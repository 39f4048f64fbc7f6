package io.steadytail.bench.scenario;

import io.steadytail.bench.rig.SteadytailNodes;
import io.steadytail.bench.watch.Stat;
import java.io.IOException;
import picocli.CommandLine.Command;

@Command(name = "lost", description = "One node and its disk are gone for good.")
final class Lost implements Scenario {
  private static final int VICTIM = 1;

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    int calm = stage.calm();
    double held = stage.latest().of(VICTIM, Stat.LIVE_BYTES);
    stage.rig.kill(VICTIM);
    stage.mark("kill -9");
    stage.pass(stage.time(20, 10, 4));
    int decided = stage.mark("removed");
    stage.nodes().command("node", "remove", "--no-wait", SteadytailNodes.name(VICTIM));
    stage.deadline("three copies", decided, 180, stage::isHealthy);
    int end = stage.pass(stage.time(20, 10, 1));
    stage.requireNoFailedRequest(0, end);
    double copied =
        stage.history.rise(calm, end, Stat.MOVE_BYTES)
            + stage.history.rise(calm, end, Stat.REPAIR_BYTES);
    stage.verdict.note(
        "copied",
        "%.0f MiB for %.0f lost".formatted(copied / Conclusion.MIB, held / Conclusion.MIB));
  }
}
