package io.steadytail.faults;

import io.steadytail.faults.history.Recorder;
import io.steadytail.faults.load.Stages;
import io.steadytail.faults.local.LocalCluster;
import io.steadytail.faults.local.Need;
import io.steadytail.faults.local.StandbyRunbook;
import io.steadytail.testkit.process.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "standby",
    description =
        "Switches, promotes and rejoins two clusters, under load and faults. It takes 1,200 ports.")
final class StandbyCommand implements Callable<Integer> {
  private static final int PORTS_PER_CLUSTER = 600;

  @Mixin ClusterOptions where = new ClusterOptions();

  @Option(
      names = "--seconds",
      description = "No round begins after this (default: ${DEFAULT-VALUE}).")
  int seconds = 420;

  @Option(names = "--seed", description = "Fixes the draws (default: ${DEFAULT-VALUE}).")
  long seed = 1;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (where.tls) {
      throw new IOException("this test does not take --tls");
    }
    try (LocalCluster east = create("east", where.port);
        LocalCluster west = create("west", where.port + PORTS_PER_CLUSTER);
        var recorder = new Recorder(where.record());
        var load = new Stages()) {
      east.found(3);
      west.found(3);
      new StandbyRunbook(east, west, recorder, load, seed).run(seconds);
    }
    return 0;
  }

  private LocalCluster create(String name, int port) throws IOException {
    var dir = Files.createDirectory(Files.createDirectories(where.dir).resolve(name));
    return new LocalCluster(dir, port, Shell.HOME, where.settings, Set.of(Need.CLOCKS), false);
  }
}
