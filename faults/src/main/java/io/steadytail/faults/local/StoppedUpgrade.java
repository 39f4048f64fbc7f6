package io.steadytail.faults.local;

import io.steadytail.faults.history.Note;
import io.steadytail.faults.history.Recorder;
import io.steadytail.faults.load.Load;
import io.steadytail.testkit.process.Shell;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * Takes a cluster from 0.3.0 or earlier to this build as the runbook says: all nodes at once, and
 * then the gateway. But one node is upgraded too early, and the gateway too late.
 */
public record StoppedUpgrade(
    LocalCluster cluster, Recorder recorder, Load load, Set<Fault> faults, long seed) {
  private static final int SEALING_MILLIS = 10_000;

  public void run() throws IOException, InterruptedException {
    var operator = new Operator(cluster, recorder);
    new Nemesis(cluster, recorder, load, EnumSet.of(Fault.KILL_ALL, Fault.RESIZE), seed)
        .run(Duration.ofSeconds(60));

    // Its log ends in a crash, and the others' folders will say that they have sealed it out.
    Server early = cluster.members().getFirst();
    recorder.note(Note.Kind.FAULT, "MIXED with " + early + " on the new build");
    operator.stop(List.of(early), true);
    cluster.unpublish(early);
    early.useBuild(Shell.HOME);
    cluster.start(early);
    Thread.sleep(SEALING_MILLIS);
    operator.awaitQuiet(early + " was upgraded alone");
    awaitRefusal("speaks format version");
    awaitRefusal("can't work with 0.3.0 or earlier");

    recorder.note(Note.Kind.FAULT, "UPGRADE");
    operator.stop(cluster.members(), false);
    recorder.note(Note.Kind.UPGRADED, "no node of the older build runs");
    load.noteNodesUpgraded();
    cluster.useBuild(Shell.HOME);
    operator.start(cluster.members());
    operator.awaitHealthy();
    operator.stop(List.of(cluster.gateway()), false);
    cluster.start(cluster.gateway());
    cluster.noteSameWire();
    operator.awaitHealed();
    new Nemesis(cluster, recorder, load, faults, seed).run(Duration.ZERO);
  }

  /** Each side is refused when it dials, and logs the other's words. */
  private void awaitRefusal(String words) throws IOException, InterruptedException {
    for (int seconds = 0; seconds < 60; seconds++) {
      for (Server node : cluster.members()) {
        if (Files.readString(node.file("log")).contains(words)) {
          return;
        }
      }
      Thread.sleep(1_000);
    }
    recorder.note(Note.Kind.BROKEN, "no node says: " + words);
  }
}
