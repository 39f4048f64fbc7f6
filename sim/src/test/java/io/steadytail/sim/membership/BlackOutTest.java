package io.steadytail.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.join.SpareMap;
import io.steadytail.protocol.map.Generation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nodes save a change of the map at the same moment, so one power cut can find all at it. */
class BlackOutTest {
  @Test
  void aPowerCutOfAllNodesWhileTheySaveTheMapLosesNoFile() {
    for (int millis = 0; millis < 600; millis += 20) {
      Datacentre centre = Datacentre.of(3);
      List<Machine> three = List.copyOf(centre.machines);
      diskLatency(three, 20_000_000);
      Machine leader = centre.leader();
      long index = leader.node.seat().lastIndex();
      centre.build(1).getFirst().start();
      centre.world.await(() -> leader.node.seat().lastIndex() > index);
      centre.world.runFor(Duration.ofMillis(millis));

      three.forEach(Machine::kill);

      for (Machine machine : three) {
        assertThat(machine.controlDisk.fileNames()).contains("node", "raft");
        assertThat(machine.shardDisk.fileNames()).contains(SpareMap.FILE);
      }
      diskLatency(three, 100_000);
      three.forEach(Machine::start);
      centre.awaitBalanced();
      assertThat(Generation.of(centre.map().version())).isZero();
      new Traffic(centre, 2);
    }
  }

  private static void diskLatency(List<Machine> machines, long nanos) {
    for (Machine machine : machines) {
      machine.controlDisk.latency(nanos, nanos);
      machine.shardDisk.latency(nanos, nanos);
    }
  }
}
