package io.steadytail.faults.local;

import io.steadytail.faults.history.Note;
import io.steadytail.faults.history.Recorder;
import io.steadytail.faults.load.Load;
import java.io.IOException;
import java.time.Duration;

/** More load than the cluster can serve. The order of shedding is watched meanwhile. */
record Overloads(LocalCluster cluster, Outages outages, Recorder recorder, Load load) {
  void flood() throws IOException, InterruptedException {
    recorder.note(Note.Kind.FAULT, "OVERLOAD");
    Thread flood = Thread.startVirtualThread(() -> load.bursts().flood(Duration.ofSeconds(7)));
    new SheddingWatch(recorder).watch(cluster.members(), Duration.ofSeconds(6));
    outages.killAll();
    flood.join();
  }

  /** Nothing is restarted afterwards, so the nodes have to recover by themselves. */
  void besiege() throws IOException, InterruptedException {
    recorder.note(Note.Kind.FAULT, "SIEGE");
    String cores = cluster.gateway().cores();
    for (Server node : cluster.members()) {
      node.confine(cores.split("[-,]", 2)[0]);
    }
    Thread flood = Thread.ofPlatform().start(() -> load.bursts().besiege(Duration.ofSeconds(10)));
    new SheddingWatch(recorder).watch(cluster.members(), Duration.ofSeconds(14));
    for (Server node : cluster.members()) {
      node.confine(cores);
    }
    flood.join();
  }
}
