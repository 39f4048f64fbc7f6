package io.steadytail.sim.run;

import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.SimDisk;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Puts most or all of the control folders back to old copies at once, which forks the map. */
final class OldControlFolders {
  private final Chaos chaos;
  private final List<Map<SimNode, SimDisk.Snapshot>> backups = new ArrayList<>();

  private OldControlFolders(Chaos chaos) {
    this.chaos = chaos;
  }

  static void offer(Chaos chaos) {
    if (chaos.dice.oneIn(5)) {
      OldControlFolders faults = new OldControlFolders(chaos);
      faults.backUp();
      chaos.repeat(1500, faults::backUp);
      chaos.after(chaos.dice.millis(500, 2000), () -> chaos.repeat(2000, faults::restore));
    }
  }

  private void backUp() {
    Map<SimNode, SimDisk.Snapshot> backup = new LinkedHashMap<>();
    chaos.cluster.members().stream()
        .filter(SimNode::hasStarted)
        .forEach(node -> backup.put(node, node.disks().getFirst().snapshot()));
    backups.add(backup);
  }

  private void restore() {
    Map<SimNode, SimDisk.Snapshot> backup = chaos.dice.pick(backups);
    chaos.cluster.allowForks();
    for (SimNode node : chaos.cluster.members()) {
      if (backup.containsKey(node) && !chaos.dice.oneIn(5)) {
        chaos.note("old control folder", node);
        node.crash();
        if (!chaos.dice.oneIn(4)) {
          node.forgetMapsSince(backup.get(node));
        } else {
          node.disks().getFirst().rollBack(backup.get(node));
        }
        chaos.undoLater(node::start);
      } else if (chaos.dice.oneIn(2)) {
        chaos.note("crash that hides a newer map", node);
        node.crash();
        chaos.undoAfter(chaos.dice.millis(500, 3000), node::start);
      }
    }
  }
}
