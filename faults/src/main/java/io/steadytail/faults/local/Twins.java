package io.steadytail.faults.local;

import io.steadytail.faults.history.Note;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** A frozen node is replaced as if it were dead, and then thaws beside its successor. */
record Twins(Outages outages) {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  void run() throws IOException, InterruptedException {
    LocalCluster cluster = outages.cluster();
    Operator operator = outages.operator();
    Server frozen = outages.anyNode();
    outages.recorder().note(Note.Kind.FAULT, "TWIN of " + frozen);
    frozen.signal("STOP");
    Server successor = cluster.replace(frozen);
    operator.awaitHealthy();

    frozen.signal("CONT");
    if (!frozen.endsWithin(PATIENCE)) {
      throw new IOException("the replaced " + frozen + " still runs a minute after it thawed");
    }
    operator.awaitHealed();

    // Or the first clients would in time have no seed left.
    operator.stop(List.of(successor), true);
    successor.swapPorts(frozen);
    cluster.start(successor);
  }
}
