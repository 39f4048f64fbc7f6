package io.steadytail.compat;

import io.steadytail.testkit.process.Shell;
import io.steadytail.testkit.process.TestCluster;
import java.io.IOException;

/** Keeps two of three nodes paused, so that the first one has no quorum. */
record Outage(TestCluster cluster) implements AutoCloseable {
  static Outage begin(TestCluster cluster) throws IOException {
    var outage = new Outage(cluster);
    outage.signal("-STOP");
    return outage;
  }

  @Override
  public void close() throws IOException {
    signal("-CONT");
  }

  private void signal(String name) throws IOException {
    Shell.run("kill", name, cluster.pid(1), cluster.pid(2)).succeeded();
  }
}
