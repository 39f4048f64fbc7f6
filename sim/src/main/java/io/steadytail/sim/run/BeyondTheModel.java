package io.steadytail.sim.run;

import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.SimDisk;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Damages the keys of any number of nodes, up to all at once, or loses both disks of a sealed pair.
 * It shows when they start, so the cluster must wait for an operator and then keep the best of what
 * remains.
 */
final class BeyondTheModel {
  private final Chaos chaos;

  private BeyondTheModel(Chaos chaos) {
    this.chaos = chaos;
  }

  static void include(Chaos chaos) {
    BeyondTheModel faults = new BeyondTheModel(chaos);
    chaos.includeBlow(faults::damageKeys);
    chaos.includeBlow(faults::leaveOutForSnapshot);
    // Late in the storm, so that there have been purges.
    chaos.after(
        chaos.dice.millis(1000, 2000), () -> chaos.cluster.members().forEach(faults::damageKeys));
  }

  /**
   * While this node is down, one of the others is wiped and one put back to a snapshot, from before
   * or after their seal.
   */
  private void leaveOutForSnapshot(SimNode third) {
    List<SimNode> pair = chaos.cluster.members().stream().filter(node -> node != third).toList();
    if (pair.size() != 2) {
      return;
    }
    third.crash();
    int starts = third.starts();
    BooleanSupplier goOnAlone =
        () ->
            third.starts() == starts
                && chaos.cluster.members().size() == 3
                && pair.stream().allMatch(SimNode::isWhole);
    Duration sealing = chaos.dice.oneIn(2) ? Duration.ZERO : chaos.dice.millis(100, 600);
    Duration writing = chaos.dice.millis(20, 300);
    chaos.undoAfter(sealing.plus(writing.multipliedBy(2)), third::start);
    chaos.after(
        sealing,
        () -> {
          if (goOnAlone.getAsBoolean()) {
            Runnable putBack = takeSnapshot(pair.getFirst());
            chaos.after(
                writing,
                () -> {
                  if (goOnAlone.getAsBoolean()) {
                    chaos.note("snapshot beside a wiped disk", pair);
                    pair.forEach(SimNode::crash);
                    putBack.run();
                    chaos.cluster.missingDisks().takeFrom(pair.getLast());
                    pair.forEach(node -> chaos.undoLater(node::start));
                  }
                });
          }
        });
  }

  private static Runnable takeSnapshot(SimNode node) {
    List<SimDisk> shards = node.disks().subList(1, node.disks().size());
    List<SimDisk.Snapshot> taken = shards.stream().map(SimDisk::snapshot).toList();
    return () -> {
      for (int i = 0; i < shards.size(); i++) {
        shards.get(i).rollBack(taken.get(i));
      }
    };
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
