package io.steadytail.sim.run;

import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.SimDisk;
import java.util.List;

/** Lost files on one node at a time, within the {@link LossBudget}. */
final class FileFaults {
  private final Chaos chaos;
  private final Dice dice;
  private final LossBudget losses;

  private FileFaults(Chaos chaos, LossBudget losses) {
    this.chaos = chaos;
    this.dice = chaos.dice;
    this.losses = losses;
  }

  static void offer(Chaos chaos, LossBudget losses) {
    FileFaults faults = new FileFaults(chaos, losses);
    chaos.offerBlow(faults::loseLogs);
    chaos.offerBlow(faults::deleteUnderRunningNode);
    chaos.repeat(300, losses::askStatus);
  }

  /** A start can see this, so the next disk may be lost as soon as the node is called whole. */
  private void loseLogs(SimNode node) {
    if (losses.tryLose(node)) {
      node.crash();
      SimDisk disk = node.disks().getLast();
      List<String> lost = someFiles(disk).stream().filter(name -> name.startsWith("log-")).toList();
      chaos.note("lost log files", node + " " + lost);
      for (String name : lost) {
        if (dice.oneIn(2)) {
          disk.remove(name);
        } else {
          disk.truncate(name, disk.size(name) / 2);
        }
      }
      chaos.undoLater(node::start);
    }
  }

  /** It takes the node a moment to notice, or longer if it is paused. */
  private void deleteUnderRunningNode(SimNode node) {
    if (losses.tryLose(node)) {
      losses.setMayHideDamage(true);
      SimDisk disk = node.disks().getLast();
      List<String> lost = someFiles(disk);
      chaos.note("files deleted under a running node", node + " " + lost);
      lost.forEach(disk::remove);
    }
  }

  private List<String> someFiles(SimDisk disk) {
    int oneIn = dice.pick(List.of(1, 3, 8));
    return disk.fileNames().stream().filter(_ -> dice.oneIn(oneIn)).toList();
  }
}
