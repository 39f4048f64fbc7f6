package io.steadytail.sim.run;

import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.SimDisk;
import java.util.List;

/**
 * Damages the keys of any number of nodes, up to all at once. It shows when they start, so the
 * cluster must wait for an operator and then keep the best of what remains.
 */
final class BeyondTheModel {
  private final Chaos chaos;

  private BeyondTheModel(Chaos chaos) {
    this.chaos = chaos;
  }

  static void include(Chaos chaos) {
    BeyondTheModel faults = new BeyondTheModel(chaos);
    chaos.includeBlow(faults::damageKeys);
    chaos.offer(faults::garbleInBlackOut);
    // Late in the storm, so that there have been purges.
    chaos.after(
        chaos.dice.millis(1000, 2000), () -> chaos.cluster.members().forEach(faults::damageKeys));
  }

  /** It hits no acknowledged data, but it may look as if it had. */
  private void garbleInBlackOut() {
    int sectors = chaos.dice.oneIn(2) ? 1 : 8;
    chaos.note("power cut that garbles what every node was writing", sectors + " sectors");
    for (SimNode node : chaos.cluster.members()) {
      node.cutPower();
      node.disks().getLast().garbleWhereLogsWereWritten(sectors);
      chaos.undoLater(node::start);
    }
  }

  private void damageKeys(SimNode node) {
    node.crash();
    SimDisk disk = node.disks().getLast();
    List<String> runs =
        disk.fileNames().stream()
            .filter(name -> name.startsWith("run-") && disk.size(name) > 0)
            .toList();
    if (!runs.isEmpty()) {
      String run = chaos.dice.pick(runs);
      chaos.note("damage beyond the fault model", node + " " + run);
      disk.flipBit(run, chaos.dice.random().nextLong(8 * disk.size(run)));
    }
    chaos.undoLater(node::start);
  }
}
