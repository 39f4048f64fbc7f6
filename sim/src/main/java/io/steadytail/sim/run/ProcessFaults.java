package io.steadytail.sim.run;

import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimNode;
import java.time.Duration;

/** Crashes, power cuts and pauses, on any number of nodes and clients at once. */
final class ProcessFaults {
  private final Chaos chaos;
  private final Dice dice;
  private final Workload workload;

  private ProcessFaults(Chaos chaos, Workload workload) {
    this.chaos = chaos;
    this.dice = chaos.dice;
    this.workload = workload;
  }

  static void offer(Chaos chaos, Workload workload) {
    ProcessFaults faults = new ProcessFaults(chaos, workload);
    chaos.offerBlow(faults::crash);
    chaos.offerBlow(faults::cutPower);
    chaos.offerBlow(faults::pause);
    chaos.offerBlow(faults::stop);
    chaos.offer(faults::pauseClient);
    if (chaos.dice.oneIn(2)) {
      chaos.offer(faults::crashClient);
      chaos.offer(faults::blackOut);
      chaos.offer(faults::restartDuringOutage);
    }
    ClockFaults.offer(chaos, workload);
  }

  private void crash(SimNode node) {
    if (node.isRunning()) {
      chaos.note("crash", node);
      node.crash();
      chaos.undoLater(node::start);
    }
  }

  /** A step of a rolling restart, during which others are often struck. */
  private void stop(SimNode node) {
    if (!node.hasStarted()) {
      return;
    }
    chaos.note("orderly stop", node);
    Duration sealAfter = chaos.cluster.blueprint().replica().sealAfter();
    node.stop();
    Duration away = sealAfter.multipliedBy(2).plus(dice.millis(50, 600));
    chaos.undoAfter(
        away,
        () -> {
          if (node.isStopping()) {
            node.crash();
          }
          node.start();
        });
    for (int i = dice.between(0, 2); i > 0; i--) {
      chaos.after(sealAfter.plus(dice.millis(10, 800)), () -> strikeAtLength(chaos.anyNode()));
    }
  }

  private void strikeAtLength(SimNode node) {
    if (dice.oneIn(2)) {
      chaos.strike(node);
    } else if (dice.oneIn(2)) {
      chaos.note("long pause", node);
      node.pause();
      chaos.undoAfter(dice.millis(500, 2000), node::resume);
    } else {
      chaos.note("long outage", node);
      node.crash();
      chaos.undoAfter(dice.millis(500, 2000), node::start);
    }
  }

  private void cutPower(SimNode node) {
    chaos.note("power cut", node);
    node.cutPower();
    chaos.undoLater(node::start);
  }

  private void blackOut() {
    chaos.note("power cut of every node", "");
    for (SimNode node : chaos.cluster.members()) {
      node.cutPower();
      chaos.undoLater(node::start);
    }
  }

  /** One node stays away long enough to be sealed out, and meanwhile others are struck. */
  private void restartDuringOutage() {
    SimNode away = chaos.anyNode();
    Duration sealAfter = chaos.cluster.blueprint().replica().sealAfter();
    chaos.note("long outage", away);
    away.crash();
    chaos.undoAfter(sealAfter.plus(dice.millis(200, 1000)), away::start);
    for (int i = dice.between(1, 2); i > 0; i--) {
      chaos.after(sealAfter.plus(dice.millis(30, 500)), () -> chaos.strike(chaos.anyNode()));
    }
  }

  private void pause(SimNode node) {
    chaos.note("pause", node);
    node.pause();
    chaos.undoLater(node::resume);
  }

  private void pauseClient() {
    SimClient client = dice.pick(workload.clients());
    chaos.note("client pause", client.name());
    client.loop().pause();
    if (dice.oneIn(2)) {
      chaos.note("callers go away", client.name());
      client.walkAway();
    }
    chaos.undoAfter(dice.millis(10, 2000), client.loop()::resume);
  }

  private void crashClient() {
    SimClient client = dice.pick(workload.clients());
    chaos.note("client crash", client.name());
    workload.replace(client);
  }
}
