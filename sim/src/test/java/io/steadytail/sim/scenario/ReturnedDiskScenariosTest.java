package io.steadytail.sim.scenario;

import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.SimDisk;

/** A start before the volume is mounted loses nothing, so long as the empty disk never fences. */
class ReturnedDiskScenariosTest extends Scene {
  @Scenario
  void twoDisksThatComeBackAreNotTakenForOldCopies() {
    String value = put(KEY);
    b.crash();
    c.crash();
    SimDisk.Snapshot ofB = startUnmounted(b);
    SimDisk.Snapshot ofC = startUnmounted(c);
    pass(2000);

    c.crash();
    rollBack(b, ofB);
    rollBack(c, ofC);

    awaitWhole(b, c);
    assertEveryPairReads(KEY, value);
  }

  private SimDisk.Snapshot startUnmounted(SimNode node) {
    SimDisk.Snapshot real = dataOf(node).snapshot();
    dataOf(node).wipe();
    node.start();
    return real;
  }
}
