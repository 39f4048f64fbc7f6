package io.steadytail.sim.run;

import io.steadytail.client.CoordinatorSettings;
import io.steadytail.client.Expiry;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.SimDisk;
import io.steadytail.testkit.SimNetwork;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Damages the keys of any number of nodes, up to all at once, or loses both disks of a sealed pair.
 * It shows when they start, so the cluster must wait for an operator and then keep the best of what
 * remains.
 */
final class BeyondTheModel {
  private static final String KEY = "escrow";

  private final Chaos chaos;

  private BeyondTheModel(Chaos chaos) {
    this.chaos = chaos;
  }

  static void include(Chaos chaos) {
    BeyondTheModel faults = new BeyondTheModel(chaos);
    chaos.includeBlow(faults::damageKeys);
    chaos.includeBlow(faults::leaveOutForSnapshot);
    if (chaos.cluster.members().size() > 3) {
      faults.returnForSnapshot(chaos.membersOf(KEY));
    }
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
                    restoreBesideAWipedDisk(pair, putBack);
                  }
                });
          }
        });
  }

  /**
   * A member stops in order, and is taken back while a survivor is cut off from its peers. That
   * opens a term which the survivor never hears of. Then one disk of that term is wiped, and the
   * other is put back to a snapshot from before it.
   */
  private void returnForSnapshot(List<SimNode> members) {
    SimNode third = members.get(0);
    SimNode cutOff = members.get(1);
    List<SimNode> pair =
        chaos.dice.oneIn(2) ? List.of(third, members.get(2)) : List.of(members.get(2), third);
    SimNetwork.Filter apart =
        (from, to, message, _) ->
            !(message instanceof PeerMessage)
                || !(from.host().equals(cutOff.name()) || to.host().equals(cutOff.name()));
    SimClient client = chaos.cluster.newClient(CoordinatorSettings.defaults());
    chaos.note("orderly stop, and a return without a survivor", third + " without " + cutOff);
    third.stop();
    chaos.undoAtEnd(third::start);
    chaos.when(
        () -> !third.isRunning(),
        () -> {
          Runnable putBack = takeSnapshot(pair.getFirst());
          chaos.cluster.network().addFilter(apart);
          chaos.undoAtEnd(() -> chaos.cluster.network().removeFilter(apart));
          Runnable lose =
              () -> {
                if (pair.stream().allMatch(SimNode::isWhole)) {
                  restoreBesideAWipedDisk(pair, putBack);
                }
                chaos.cluster.network().removeFilter(apart);
              };
          third.start();
          chaos.when(
              third::isWhole,
              () ->
                  client.put(
                      KEY,
                      20,
                      Expiry.NEVER,
                      Duration.ofMillis(300),
                      () -> chaos.after(Duration.ZERO, lose)));
        });
  }

  private void restoreBesideAWipedDisk(List<SimNode> pair, Runnable putBackFirst) {
    chaos.note("snapshot beside a wiped disk", pair);
    pair.forEach(SimNode::crash);
    putBackFirst.run();
    chaos.cluster.missingDisks().takeFrom(pair.getLast());
    pair.forEach(node -> chaos.undoLater(node::start));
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
