package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.join.SpareMap;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.SimDisk.Snapshot;
import java.util.List;

/** What the seeds go by when they judge that a lost disk has been made good. */
class LossAccountScenariosTest extends Scene {
  @Scenario
  void stoppedPeersStillCountOnAnEmptyNodeThatAnOldMapCallsWhole() {
    SimNode n = cluster.addNode();
    awaitWhole(n);
    Snapshot beforeTheMove = n.disks().getFirst().snapshot();
    cluster.operator().remove(c);
    await(() -> cluster.hasReplaced(c));
    put(KEY);

    cluster.allowForks();
    cluster.members().forEach(SimNode::crash);
    dataOf(n).wipeAllBut(SpareMap.FILE);
    n.forgetMapsSince(beforeTheMove);
    n.start();
    awaitWhole(n);

    assertThat(valueOn(n, KEY)).isNull();
    assertThat(a.countsOnUnmapped(n)).isTrue();
    List.of(a, b).forEach(SimNode::start);
    vouchForRestartsBeside(n, a, b);
  }
}
