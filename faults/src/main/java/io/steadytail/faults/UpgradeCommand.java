package io.steadytail.faults;

import io.steadytail.faults.history.Recorder;
import io.steadytail.faults.load.Load;
import io.steadytail.faults.local.Fault;
import io.steadytail.faults.local.LocalCluster;
import io.steadytail.faults.local.RollingUpgrade;
import io.steadytail.faults.local.StoppedUpgrade;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "upgrade",
    description =
        "Under checked load, rolls an older build's cluster to this one, back and forward again,"
            + " and finishes the upgrade. No request may fail.")
final class UpgradeCommand extends LocalRun implements Callable<Integer> {
  @Option(
      names = "--from",
      required = true,
      paramLabel = "DIR",
      description = "The older build: a checkout, as compat/build-previous-release makes.")
  Path older = Path.of("");

  @Option(names = "--nodes", description = "How many, in three zones (default: ${DEFAULT-VALUE}).")
  int nodes = 3;

  @Option(
      names = "--stop-the-store",
      description = "Upgrade all nodes at once instead, amid faults, as the step from 0.3.0 must.")
  boolean stopsTheStore;

  @Option(
      names = "--faults",
      split = ",",
      description =
          "The faults after --stop-the-store, of those that need no namespace (default: ${DEFAULT-VALUE}).")
  Set<Fault> faults = EnumSet.of(Fault.KILL_ALL, Fault.AWAY, Fault.WIPE, Fault.RESIZE);

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (where.tls && !stopsTheStore) {
      throw new IllegalArgumentException("--tls needs --stop-the-store");
    }
    older = older.toAbsolutePath().normalize();
    return run(older, Set.of());
  }

  @Override
  List<String> found(LocalCluster cluster) throws IOException, InterruptedException {
    if (stopsTheStore) {
      cluster.found(nodes);
      return List.of(cluster.gateway().address());
    }
    cluster.useShardPorts();
    cluster.found(nodes);
    cluster.noteSameWire();
    return List.of(cluster.gateway().address(), cluster.addGatewayOfThisBuild().address());
  }

  @Override
  void disturb(LocalCluster cluster, Recorder recorder, Load load)
      throws IOException, InterruptedException {
    if (stopsTheStore) {
      new StoppedUpgrade(cluster, recorder, load, EnumSet.copyOf(faults), clients.seed).run();
    } else {
      new RollingUpgrade(cluster, recorder, older).run(clients.rate, load);
    }
  }
}
