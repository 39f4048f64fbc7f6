package io.steadytail.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.ClusterSettings;
import io.steadytail.engine.EngineSettings;
import io.steadytail.sim.history.Operation;
import io.steadytail.testkit.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An open bug: reads are refused while a node catches up beside one whose disk is slow. */
class RestartBesideASlowDiskTest {
  /** A commit takes four operations, and so a second. */
  private static final long SLOW_NANOS = 250_000_000;

  private final Datacentre centre = new Datacentre(1, ClusterSettings.defaults().withPartitions(8));

  @Test
  void noReadFails() throws Exception {
    List<Machine> machines = centre.build(3);
    // Every value is cached, so no read needs the slow disk.
    machines.forEach(each -> each.engine = EngineSettings.defaults(16 << 20, 16 << 20));
    var load = new CheckedLoad(centre.found(machines));
    centre.node(1).shardDisk.latency(SLOW_NANOS, SLOW_NANOS);
    centre.runFor(20);
    assertThat(failedReads(load)).isEmpty();

    centre.node(2).stop();
    centre.runFor(2);
    centre.node(2).start();
    centre.runFor(20);

    List<Operation> failed = failedReads(load);
    assertThat(failed).allMatch(read -> read.toString().contains("node-2 is catching up"));
    KnownBug.expectFailure("node-2 is catching up", () -> assertThat(failed).isEmpty());
    centre.node(1).shardDisk.latency(20_000, 400_000);
    centre.awaitHealthy();
    load.finish();
  }

  private static List<Operation> failedReads(CheckedLoad load) {
    return load.takeFailures().stream().filter(failed -> !failed.isWrite()).toList();
  }
}
