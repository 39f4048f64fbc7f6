package io.steadytail.sim.run;

import io.steadytail.core.VersionRange;
import io.steadytail.sim.cluster.Releases;
import io.steadytail.sim.cluster.SimNode;

/**
 * A careless operator's upgrade: nodes go to the next release and back in any order, and {@code
 * upgrade finish} is tried at any moment. A node that refuses the older release gets the newer.
 */
final class RollingUpgrades {
  private final Chaos chaos;
  private final Dice dice;
  private final Releases releases;

  private RollingUpgrades(Chaos chaos) {
    this.chaos = chaos;
    dice = chaos.dice;
    releases = chaos.cluster.releases();
  }

  static void offer(Chaos chaos) {
    boolean fromRounds = chaos.cluster.releases().older().equals(Releases.PREVIOUS);
    if (fromRounds ? !chaos.dice.oneIn(3) : chaos.dice.oneIn(5)) {
      RollingUpgrades upgrades = new RollingUpgrades(chaos);
      chaos
          .cluster
          .members()
          .forEach(
              node ->
                  chaos.after(
                      chaos.dice.millis(5, 300),
                      () -> upgrades.restart(node, upgrades.releases.newer())));
      chaos.repeat(600, upgrades::step);
      chaos.repeat(400, upgrades::finish);
    }
  }

  private void step() {
    restart(chaos.anyNode(), dice.oneIn(4) ? releases.older() : releases.newer());
  }

  private void finish() {
    chaos.cluster.operator().tryToFinishUpgrade();
    if (dice.oneIn(8)) {
      SimNode node = chaos.anyNode();
      chaos.after(dice.millis(1, 200), () -> restart(node, releases.older()));
    }
  }

  private void restart(SimNode node, VersionRange release) {
    if (!releases.of(node).equals(release) && !node.isRetired()) {
      chaos.note(release.equals(releases.newer()) ? "upgrade" : "downgrade", node);
      releases.install(node, release);
      if (node.isRunning()) {
        node.crash();
        chaos.undoAfter(dice.millis(2, 100), node::start);
      }
    }
  }
}
