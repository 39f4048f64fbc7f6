package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.sim.cluster.SimNode;
import java.util.List;

/** With hundreds of segments, a save of the manifest writes only some of its blocks. */
class ManySegmentsScenariosTest extends Scene {
  private static final int KEYS = 400;

  @Scenario
  void aPowerCutOfEveryNodeDuringCleaningCostsNoValue() {
    List<SimNode> nodes = List.of(a, b, c);
    for (int keys = KEYS; keys >= KEYS / 4; keys /= 2) {
      putMany("key", keys, 5000);
      putMany("key", keys / 4, 5000);
      nodes.forEach(SimNode::cutPower);
      nodes.forEach(SimNode::start);
      awaitWhole(a, b, c);
    }
    for (SimNode node : nodes) {
      assertThat(dataOf(node).fileNames()).hasSizeGreaterThan(150);
      assertThat(node.storeOf(0).stats().values()).isEqualTo(KEYS);
      await(
          () -> node.storeOf(0).stats().scrubbedBytes() > 2 * node.storeOf(0).stats().liveBytes());
      assertThat(node.count(Event.VALUES_HEALED)).isZero();
      assertThat(node.storeOf(0).stats().damagedValues()).isZero();
    }
  }
}
