package io.steadytail.sim.run;

import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.run.LossBudget.Policy;
import io.steadytail.testkit.SimDisk;
import io.steadytail.testkit.SimNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Errors, slowness and lack of room on any disk, and lost data within the {@link LossBudget}. */
final class DiskFaults {
  private record Backup(List<SimDisk.Snapshot> folders, String taken) {}

  private final Chaos chaos;
  private final Dice dice;
  private final LossBudget losses;

  private final Map<String, List<Backup>> backups = new HashMap<>();

  private boolean diskHangs;

  private DiskFaults(Chaos chaos, LossBudget losses) {
    this.chaos = chaos;
    this.dice = chaos.dice;
    this.losses = losses;
  }

  static void offer(Chaos chaos, LossBudget losses) {
    DiskFaults faults = new DiskFaults(chaos, losses);
    chaos.offerBlow(faults::slowDown);
    if (chaos.dice.oneIn(2)) {
      chaos.offerBlow(faults::failOperations);
      chaos.offerBlow(faults::fillUp);
      chaos.offerBlow(faults::fallSick);
      chaos.offer(faults::startUnreadable);
      chaos.offer(faults::garbleInBlackOut);
    }
    if (chaos.dice.oneIn(6)) {
      chaos.repeat(300, faults::stopBesideAHungDisk);
    }
    if (losses.policy() == Policy.ANY_THAT_SHOW) {
      chaos.includeBlow(faults::wipeShards);
    } else if (losses.policy() == Policy.ONE_AT_A_TIME) {
      chaos.offerBlow(faults::wipe);
      if (chaos.dice.oneIn(4)) {
        chaos.includeBlow(faults::replaceFrozen);
      }
      if (chaos.dice.oneIn(4)) {
        chaos.include(faults::loseTheOnlyCopy);
      }
      // Backups would carry damage past the wipe that the budget takes to have ended it.
      if (chaos.dice.oneIn(3)) {
        chaos.offerBlow(faults::damage);
        FileFaults.offer(chaos, losses);
      } else {
        chaos.offerBlow(faults::rollBack);
        chaos.repeat(600, faults::backUp);
      }
    }
  }

  private void slowDown(SimNode node) {
    long mostNanos = dice.millis(1, 100).toNanos();
    chaos.note("slow disk", node + " up to " + mostNanos / 1000 + " us");
    node.disks().forEach(disk -> disk.latency(20_000, mostNanos));
    chaos.undoLater(() -> node.disks().forEach(disk -> disk.latency(20_000, 400_000)));
  }

  private void failOperations(SimNode node) {
    SimDisk disk = dice.pick(node.disks());
    double rate = dice.pick(List.of(0.05, 0.3, 1.0));
    String which = dice.pick(List.of("reads", "writes", "syncs"));
    chaos.note("failed " + which, node + " folder " + node.disks().indexOf(disk) + " at " + rate);
    switch (which) {
      case "reads" -> disk.failReads(rate);
      case "writes" -> disk.failWrites(rate);
      default -> disk.failSyncs(rate);
    }
    chaos.undoLater(disk::heal);
  }

  /** Lasts until the node has stepped aside (R12), and meanwhile others are struck. */
  private void fallSick(SimNode node) {
    String how =
        dice.pick(
            List.of(
                "hangs",
                "fails",
                "is full",
                "lacks inodes",
                "is at its quota",
                "withholds a manifest"));
    chaos.note("lasting sickness: the disk " + how, node);
    Duration lasts = Duration.ofMillis(600).plus(dice.millis(100, 2000));
    for (SimDisk disk : dice.oneIn(3) ? List.of(node.disks().getLast()) : node.disks()) {
      switch (how) {
        case "hangs" -> disk.hang(true);
        case "fails" -> disk.failWrites(1);
        case "lacks inodes" -> disk.useUpInodes();
        case "is at its quota" -> disk.quota(disk.usedBytes());
        case "withholds a manifest" -> disk.forbid("manifest-b");
        default -> disk.capacity(disk.usedBytes());
      }
      chaos.undoAfter(lasts, disk::heal);
    }
    if (dice.oneIn(2)) {
      chaos.after(dice.millis(300, 1500), () -> chaos.strike(chaos.anyNode()));
    }
  }

  /** The node that stops leaves a proxy (R3), and others are struck while that is held. */
  private void stopBesideAHungDisk() {
    SimNode sick = chaos.anyNode();
    SimNode stopped = chaos.anyNode();
    if (diskHangs || sick == stopped || !sick.isWhole()) {
      return;
    }
    chaos.note("orderly stop beside a hung disk", stopped + " beside " + sick);
    Duration lasts = dice.millis(2500, 4000);
    diskHangs = true;
    chaos.after(lasts, () -> diskHangs = false);
    for (SimDisk disk : sick.disks().subList(1, sick.disks().size())) {
      disk.hang(true);
      chaos.undoAfter(lasts, disk::heal);
    }
    stopOnceSealed(stopped);
  }

  private void stopOnceSealed(SimNode node) {
    if (node.hasStarted() && node.isWhole() && node.isSealed()) {
      node.stop();
      chaos.after(dice.millis(200, 1000), () -> chaos.strike(chaos.anyNode()));
      chaos.undoAfter(
          dice.millis(400, 1000),
          () -> {
            if (node.isStopping()) {
              node.crash();
            }
            node.start();
          });
    } else if (diskHangs) {
      chaos.after(Duration.ofMillis(50), () -> stopOnceSealed(node));
    }
  }

  /** A read error is no loss (R11), so any number of nodes may start with them. */
  private void startUnreadable() {
    double rate = dice.pick(List.of(0.3, 0.7, 1.0));
    for (int i = dice.between(1, 3); i > 0; i--) {
      SimNode node = chaos.anyNode();
      chaos.note("start with failing reads", node + " at " + rate);
      node.crash();
      for (SimDisk disk : node.disks()) {
        disk.failReads(rate);
        chaos.undoAfter(dice.millis(10, 7000), disk::heal);
      }
      node.start();
    }
  }

  /** No acknowledged data is hit, so nothing may be lost and nobody may wait for an operator. */
  private void garbleInBlackOut() {
    int sectors = dice.pick(List.of(0, 1, 8));
    chaos.note("power cut that garbles what every node was writing", sectors + " sectors more");
    for (SimNode node : chaos.cluster.members()) {
      node.cutPower();
      node.disks().forEach(disk -> disk.garbleWhereLogsWereWritten(sectors));
      chaos.undoLater(node::start);
    }
  }

  private void fillUp(SimNode node) {
    chaos.note("full disk", node);
    for (SimDisk disk : node.disks()) {
      disk.capacity(disk.usedBytes() + dice.spread(1, 200_000));
      chaos.undoAfter(dice.millis(50, 2000), disk::heal);
    }
  }

  private void wipe(SimNode node) {
    if (losses.tryLose(node)) {
      List<SimDisk> folders = someFolders(node);
      chaos.note("wipe", node + describe(node, folders));
      node.crash();
      folders.forEach(SimDisk::wipe);
      if (folders.equals(node.disks())) {
        losses.setMayHideDamage(false);
      }
      chaos.undoLater(node::start);
    }
  }

  /** A node that only seemed dead gets an empty successor. Then two processes have one id. */
  private void replaceFrozen(SimNode node) {
    if (!node.isWhole()
        || node.isStopping()
        || node.hasTwin()
        || !losses.tryLose(node)
        || !losses.tryLoseFolder(node, node.disks().getFirst())) {
      return;
    }
    chaos.note("frozen node replaced", node);
    node.freezeAsTwin();
    for (SimNode peer : chaos.cluster.members()) {
      if (peer != node && !dice.oneIn(8)) {
        chaos.cluster.network().reset(node.name(), peer.name());
      }
    }
    node.start();
    // The longer ones outlast the wait for the successor's disk number.
    Duration frozen = dice.millis(5, dice.oneIn(2) ? 1000 : 3000);
    if (dice.oneIn(3)) {
      chaos.after(frozen, node::pause);
      chaos.undoAfter(frozen.plus(dice.millis(50, 1000)), node::resume);
    }
    chaos.after(frozen, node::thawTwin);
    chaos.undoAfter(frozen.plus(dice.millis(200, 2000)), node::killTwin);
  }

  /** The control folder stays, since some node must remember the cluster. */
  private void wipeShards(SimNode node) {
    chaos.note("wipe beyond the fault model", node);
    node.crash();
    chaos.cluster.missingDisks().takeFrom(node);
    chaos.undoLater(node::start);
  }

  /**
   * Writes reach one node, which is wiped and rebuilt, and then reach one other. Only a fence keeps
   * the two acknowledgements from counting as two copies, and chance all but never tries that.
   */
  private void loseTheOnlyCopy() {
    SimNode first = chaos.anyNode();
    String[] reachable = {first.name()};
    SimNetwork.Filter funnel =
        (_, to, message, _) ->
            switch (message) {
              case Request.Write _ -> to.host().equals(reachable[0]);
              case PeerMessage.Exchange call ->
                  !(call.body() instanceof Body.ListChanges && call.standing().whole());
              default -> true;
            };
    chaos.note("writes funnelled", first);
    chaos.cluster.network().addFilter(funnel);
    Duration wipeAt = dice.millis(10, 40);
    Duration switchAt = wipeAt.plus(dice.millis(40, 200));
    chaos.after(
        wipeAt,
        () -> {
          reachable[0] = "";
          if (!first.isRetired()) {
            wipe(first);
          }
          first.start();
        });
    chaos.after(switchAt, () -> reachable[0] = chaos.anyNode().name());
    chaos.undoAfter(
        switchAt.plus(dice.millis(100, 300)), () -> chaos.cluster.network().removeFilter(funnel));
  }

  private void backUp() {
    SimNode node = chaos.anyNode();
    backups
        .computeIfAbsent(node.name(), _ -> new ArrayList<>())
        .add(
            new Backup(
                node.disks().stream().map(SimDisk::snapshot).toList(),
                Duration.ofNanos(chaos.cluster.world().nowNanos()).toMillis() + " ms"));
  }

  private void rollBack(SimNode node) {
    List<Backup> taken = backups.getOrDefault(node.name(), List.of());
    if (!taken.isEmpty() && losses.tryLose(node)) {
      Backup backup = dice.oneIn(2) ? taken.getLast() : dice.pick(taken);
      List<SimDisk> folders = someFolders(node);
      if (folders.contains(node.disks().getFirst())) {
        chaos.cluster.allowForks();
      }
      chaos.note("rollback", node + describe(node, folders) + " to " + backup.taken);
      node.crash();
      folders.forEach(disk -> disk.rollBack(backup.folders.get(node.disks().indexOf(disk))));
      if (taken.size() % 2 == 0 && folders.contains(node.disks().getLast())) {
        node.noteCopiedFiles();
        chaos.cluster.coverage().count("rollback: by copying files");
      }
      chaos.undoLater(node::start);
    }
  }

  private void damage(SimNode node) {
    if (losses.tryLose(node)) {
      losses.setMayHideDamage(true);
      SimDisk disk =
          dice.oneIn(4) && losses.tryLoseFolder(node, node.disks().getFirst())
              ? node.disks().getFirst()
              : node.disks().getLast();
      boolean whileDown = dice.oneIn(2);
      if (whileDown) {
        node.crash();
        chaos.undoLater(node::start);
      }
      String harm = whileDown ? disk.damageSomething() : disk.flipSomeBit();
      chaos.note(
          "damage",
          node + describe(node, List.of(disk)) + (whileDown ? ", crashed: " : ": ") + harm);
    }
  }

  private List<SimDisk> someFolders(SimNode node) {
    List<SimDisk> drawn = dice.oneIn(4) ? List.of(dice.pick(node.disks())) : node.disks();
    return drawn.stream().filter(folder -> losses.tryLoseFolder(node, folder)).toList();
  }

  private static String describe(SimNode node, List<SimDisk> folders) {
    return " folders " + folders.stream().map(node.disks()::indexOf).toList();
  }
}
