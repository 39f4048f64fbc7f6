package io.steadytail.sim.run;

import io.steadytail.sim.cluster.SimCluster;
import io.steadytail.sim.cluster.SimNode;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a run inside the fault model: one node's data is lost at a time, until it is whole again or
 * has been replaced.
 *
 * <p>Damage can lie unnoticed on a node that calls itself whole. So once a node is damaged, no
 * other loses anything until that node has been wiped or replaced.
 */
final class LossBudget {
  private final SimCluster cluster;
  private @Nullable SimNode loser;
  private boolean mayHideDamage;
  private boolean forGood;

  LossBudget(SimCluster cluster) {
    this.cluster = cluster;
  }

  /** Whether the node may lose data now. If so, it is taken to do so. */
  boolean tryLose(SimNode node) {
    if (node != loser) {
      if (loser != null && !hasRecovered(loser)) {
        return false;
      }
      loser = node;
      mayHideDamage = false;
      forGood = false;
    }
    return true;
  }

  boolean tryLoseForGood(SimNode node) {
    boolean allowed = tryLose(node);
    forGood |= allowed;
    return allowed;
  }

  boolean isGoing(SimNode node) {
    return forGood && node == loser;
  }

  void setMayHideDamage(boolean may) {
    mayHideDamage = may;
  }

  private boolean hasRecovered(SimNode node) {
    if (forGood || node.isRetired()) {
      return cluster.hasReplaced(node);
    }
    return !mayHideDamage && node.isWhole();
  }
}
