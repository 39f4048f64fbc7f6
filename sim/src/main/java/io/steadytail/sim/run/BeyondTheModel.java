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
    // Late in the storm, so that there have been purges.
    chaos.after(
        chaos.dice.millis(1000, 2000), () -> chaos.cluster.members().forEach(faults::damageKeys));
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
