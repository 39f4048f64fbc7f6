package io.steadytail.faults.local;

import io.steadytail.faults.history.Note;
import io.steadytail.faults.history.Recorder;
import java.io.IOException;
import java.util.List;
import java.util.Random;

/** A cluster's life: from 3 nodes to 12 and down to 6, two lost for good, and a zone away. */
public record Lifecycle(LocalCluster cluster, Operator operator, Recorder recorder, Random random) {
  public void run() throws IOException, InterruptedException {
    Thread.sleep(20_000);
    recorder.note(Note.Kind.PLANNED, "grow to 12 nodes");
    cluster.add(12 - cluster.members().size());
    operator.awaitHealthy();
    recorder.note(Note.Kind.PLANNED_END, "grown");

    recorder.note(Note.Kind.PLANNED, "shrink to 6 nodes");
    while (cluster.members().size() > 6) {
      operator.remove(operator.spare(random));
    }
    operator.awaitHealthy();
    recorder.note(Note.Kind.PLANNED_END, "shrunk");

    recorder.note(Note.Kind.PLANNED, "restart each node");
    for (Server node : cluster.members()) {
      operator.restartGently(node);
    }
    recorder.note(Note.Kind.PLANNED_END, "restarted");

    for (int i = 0; i < 2; i++) {
      Server node = operator.spare(random);
      recorder.note(Note.Kind.FAULT, "LOSE " + node);
      operator.stop(List.of(node), true);
      Folders.delete(node.folder());
      operator.remove(node);
      operator.awaitHealed();
    }

    List<Server> zone = cluster.zone(operator.spare(random).zone());
    recorder.note(Note.Kind.FAULT, "ZONE " + zone);
    operator.stop(zone, true);
    zone.forEach(cluster::unpublish);
    Thread.sleep(5_000);
    recorder.note(Note.Kind.PLANNED, "serve from two zones");
    Thread.sleep(40_000);
    operator.start(zone);
    operator.awaitHealed();
    recorder.note(Note.Kind.PLANNED_END, "the zone is back");
  }
}
