package io.steadytail.faults;

import io.steadytail.faults.history.Note;
import io.steadytail.faults.history.Recorder;
import io.steadytail.faults.load.Load;
import io.steadytail.faults.load.Routes;
import io.steadytail.faults.local.LocalCluster;
import io.steadytail.faults.local.Need;
import io.steadytail.faults.local.Operator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Mixin;

/** Starts a cluster and the load, lets a subclass disturb them, and checks the record. */
abstract class LocalRun {
  @Mixin ClusterOptions where = new ClusterOptions();
  @Mixin LoadOptions clients = new LoadOptions();

  abstract void disturb(LocalCluster cluster, Recorder recorder, Load load)
      throws IOException, InterruptedException;

  /** Creates the cluster, and returns the addresses of its gateways. */
  List<String> found(LocalCluster cluster) throws IOException, InterruptedException {
    cluster.found(3);
    return List.of(cluster.gateway().address());
  }

  final int run(Path build, Set<Need> needs) throws IOException, InterruptedException {
    try (LocalCluster cluster = where.create(build, needs);
        var recorder = new Recorder(where.record())) {
      List<String> gateways = found(cluster);
      var operator = new Operator(cluster, recorder);
      operator.awaitHealthy();
      try (var load =
          new Load(
              recorder,
              new Routes(
                  cluster::addresses,
                  cluster::withdrawals,
                  gateways,
                  cluster.shardPortStep(),
                  cluster.signIn(),
                  cluster::hasSameWire),
              clients.rate,
              clients.seed)) {
        try {
          operator.awaitHealed();
          disturb(cluster, recorder, load);
        } catch (IOException e) {
          recorder.note(Note.Kind.BROKEN, e.toString());
          operator.noteStatus();
        }
        load.finish();
      }
    }
    return CheckCommand.check(where.record());
  }
}
