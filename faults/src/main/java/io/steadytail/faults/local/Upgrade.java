package io.steadytail.faults.local;

import io.steadytail.faults.history.Note;
import io.steadytail.faults.history.Recorder;
import io.steadytail.faults.load.Load;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/**
 * Takes a cluster from an older build to this one, node by node, with faults at each mixed stage.
 * The gateway goes last, so an old client meets new nodes, as the new Java client meets old ones.
 */
public record Upgrade(
    LocalCluster cluster, Recorder recorder, Load load, Path older, Set<Fault> faults, long seed) {
  public void run() throws IOException, InterruptedException {
    var operator = new Operator(cluster, recorder);

    var nemesis = new Nemesis(cluster, recorder, load, faults, seed);
    // Long enough for the old build to have written runs, and to have cleaned and purged.
    Thread.sleep(60_000);
    for (Server node : cluster.members()) {
      // A fault may have removed it. Nodes that join have the new build.
      if (cluster.members().contains(node)) {
        upgrade(operator, node);
        nemesis.run(Duration.ZERO);
      }
    }

    // The changelog's way back.
    Server node = cluster.members().getFirst();
    recorder.note(Note.Kind.FAULT, "DOWNGRADE " + node);
    operator.stop(List.of(node), false);
    Folders.delete(node.folder());
    node.useBuild(older);
    cluster.start(node);
    operator.awaitHealed();
    // A log that ends in a crash must open too.
    for (Server server : List.of(node, cluster.gateway())) {
      recorder.note(Note.Kind.FAULT, "KILL_AND_UPGRADE " + server);
      operator.stop(List.of(server), true);
      server.useBuild(Shell.home());
      cluster.start(server);
      operator.awaitHealed();
    }
  }

  private void upgrade(Operator operator, Server node) throws IOException, InterruptedException {
    recorder.note(Note.Kind.PLANNED, "upgrade " + node);
    node.useBuild(Shell.home());
    operator.restartGently(node);
    recorder.note(Note.Kind.PLANNED_END, "upgraded " + node);
    operator.awaitHealed();
  }
}
