package io.steadytail.bench.scenario;

import io.steadytail.bench.driver.ClientOptions.Via;
import io.steadytail.bench.driver.Target;
import io.steadytail.bench.rig.RigOptions;
import io.steadytail.testkit.process.Shell;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;

@Command(
    name = "upgrade",
    description =
        "Each node in turn, and then any gateway, moves to this build from the previous release,"
            + " or from --build.")
final class Upgrade implements Scenario {
  @Override
  public void prepare(RigOptions rig) throws IOException, InterruptedException {
    if (rig.build == null) {
      String printed = Shell.call("" + Shell.HOME.resolve("compat/build-previous-release"));
      rig.build = Path.of(printed.lines().toList().getLast());
    }
  }

  @Override
  public void play(Stage stage) throws IOException, InterruptedException {
    if (stage.options.rig.build == null) {
      throw new IllegalArgumentException("upgrade needs a rig that was started with --build");
    }
    stage.options.rig.build = null;
    stage.calm();
    if (!Rolling.restartEach(stage)) {
      return;
    }
    if (stage.options.client.via == Via.GATEWAY) {
      replaceGateway(stage);
    }
    stage.mark("finish");
    stage.nodes().command("upgrade", "finish");
    stage.requireNoFailedRequest(0, stage.pass(stage.time(20, 10, 1)));
  }

  /** As behind a load balancer: the new one takes the load before the old one stops. */
  private static void replaceGateway(Stage stage) throws IOException, InterruptedException {
    stage.mark("new gateway");
    stage.nodes().startNextGateway();
    try (Target _ = stage.target.replace(stage.site.open(Via.GATEWAY))) {
      stage.between(0, stage.pass(1)); // Waits for what was sent to the old one.
    }
    stage.rig.stopOldestSidecar();
  }
}
