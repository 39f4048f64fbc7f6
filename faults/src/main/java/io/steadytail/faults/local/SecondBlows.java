package io.steadytail.faults.local;

import io.steadytail.faults.history.Note;
import java.io.IOException;
import java.util.List;

/** A second node fails around an orderly stop. It takes a fourth node to witness the return. */
record SecondBlows(Outages outages) {
  /** Requests must soon succeed again without an operator. */
  void crashDuringRollingRestart() throws IOException, InterruptedException {
    LocalCluster cluster = outages.cluster();
    List<Server> nodes = fourOrMore();
    Server stopped = nodes.getFirst();
    Server crashed = nodes.get(1);
    outages.recorder().note(Note.Kind.FAULT, "ROLLING " + stopped + ", with a kill of " + crashed);
    outages.operator().stop(List.of(stopped), false);
    outages.pause(2_000);
    outages.operator().stop(List.of(crashed), true);
    cluster.unpublish(crashed);
    cluster.start(stopped);
    outages.operator().awaitServing(stopped + " came back without " + crashed);
    cluster.start(crashed);
  }

  /**
   * The second node freezes or dies at any moment of the stop, one node's disk goes back in time,
   * and others restart. Only the answers are judged, and the healing once all are back.
   */
  void tangle() throws IOException, InterruptedException {
    Operator operator = outages.operator();
    List<Server> nodes = fourOrMore();
    Server stopped = nodes.getFirst();
    Server second = nodes.get(1);
    Server rolledBack = outages.anyNode();
    boolean freezes = second != rolledBack && outages.random().nextBoolean();
    rolledBack.copy(rolledBack.folder(), rolledBack.file("tangled"));
    operator.awaitHealed();
    outages
        .recorder()
        .note(
            Note.Kind.FAULT,
            "TANGLE %s stops, %s %s, %s is rolled back"
                .formatted(stopped, second, freezes ? "freezes" : "dies", rolledBack));
    stopped.end(false);
    outages.pause(6_000);
    if (freezes) {
      second.signal("STOP");
    } else {
      operator.stop(List.of(second), true);
    }
    stopped.awaitEnd();
    operator.stop(List.of(rolledBack), true);
    operator.noteLostDisk(rolledBack);
    Folders.replace(rolledBack.folder(), rolledBack.file("tangled"));
    for (Server node : nodes) {
      if (node != second && !node.isRunning()) {
        outages.cluster().start(node);
      }
    }
    Thread.sleep(6_000);
    outages.pause(6_000);

    // The second node returns to find one of those gone that served without it.
    List<Server> third = List.of(nodes.get(outages.random().nextBoolean() ? 0 : 2));
    operator.stop(third, outages.random().nextBoolean());
    if (freezes) {
      second.signal("CONT");
    } else {
      outages.cluster().start(second);
    }
    outages.pause(10_000);
    operator.start(third);
  }

  private List<Server> fourOrMore() throws IOException, InterruptedException {
    LocalCluster cluster = outages.cluster();
    if (cluster.members().size() == LocalCluster.ZONES) {
      outages.recorder().note(Note.Kind.FAULT, "JOIN " + cluster.add(1));
      outages.operator().awaitHealed();
    }
    return outages.shuffled();
  }
}
