package io.steadytail.sim.run;

import io.steadytail.sim.cluster.DiskAudit;
import io.steadytail.sim.cluster.SimCluster;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.SimDisk;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a run inside the fault model: one node's data is lost at a time, until it is whole again or
 * has been replaced.
 *
 * <p>Damage can lie unnoticed on a node that calls itself whole. So once a node is damaged, no
 * other loses anything until that node has been wiped or replaced.
 *
 * <p>Two control folders may be lost before the map's Raft group has healed, as {@code status}
 * judges it.
 */
final class LossBudget {
  private final SimCluster cluster;
  private final Policy policy;
  private @Nullable SimNode loser;
  private final Set<String> lostSeats = new TreeSet<>();
  private boolean mayHideDamage;
  private boolean forGood;
  private int losses;
  private boolean askingStatus;

  /** Which losses a run may have. */
  enum Policy {
    NONE,
    ONE_AT_A_TIME,
    /** Any number, but only those that show: emptied shards, and nodes that are given up. */
    ANY_THAT_SHOW
  }

  LossBudget(SimCluster cluster, Policy policy) {
    this.cluster = cluster;
    this.policy = policy;
  }

  Policy policy() {
    return policy;
  }

  /** Whether the node may lose data now. If so, it is taken to do so. */
  boolean tryLose(SimNode node) {
    // A replaced process is an old copy for as long as it runs.
    if (cluster.members().stream().anyMatch(other -> other != node && other.hasTwin())) {
      return false;
    }
    if (node != loser) {
      if (policy == Policy.ONE_AT_A_TIME && loser != null && !hasRecovered(loser)) {
        return false;
      }
      checkRecovery();
      loser = node;
      mayHideDamage = false;
      forGood = false;
    }
    losses++;
    cluster.noteLoss(node);
    return true;
  }

  /** An operator goes by {@code status} alone, so its word is enough, even under a wrong map. */
  void askStatus() {
    if (loser == null || forGood || mayHideDamage || askingStatus) {
      return;
    }
    int before = losses;
    askingStatus = true;
    var _ =
        cluster
            .operator()
            .admin()
            .status()
            .whenComplete(
                (status, _) -> {
                  askingStatus = false;
                  if (status != null && status.healthy() && losses == before) {
                    if (loser != null && !hasRecovered(loser)) {
                      cluster.coverage().count("budget: renewed on the word of status alone");
                    }
                    checkRecovery();
                    loser = null;
                  }
                });
  }

  /** Whether a node that may lose data may lose this folder. If so, it is taken to do so. */
  boolean tryLoseFolder(SimNode node, SimDisk folder) {
    if (!folder.equals(node.disks().getFirst())) {
      return true;
    }
    if (cluster.whatSeatIsNotHealed().isEmpty()) {
      lostSeats.clear();
    }
    if (lostSeats.stream().filter(name -> !name.equals(node.name())).count() >= 2) {
      cluster.coverage().count("budget: control folder spared, since seats had not healed");
      return false;
    }
    if (lostSeats.add(node.name()) && lostSeats.size() == 2) {
      cluster.coverage().count("budget: second control folder lost before the seats healed");
    }

    return true;
  }

  boolean tryLoseForGood(SimNode node) {
    boolean allowed = tryLose(node);
    forGood |= allowed;
    if (allowed) {
      lostSeats.add(node.name());
    }
    return allowed;
  }

  boolean isGoing(SimNode node) {
    return forGood && node == loser;
  }

  void setMayHideDamage(boolean may) {
    mayHideDamage = may;
  }

  /** The loser has been called whole, and another disk may be lost on that word. */
  private void checkRecovery() {
    if (policy == Policy.ONE_AT_A_TIME && loser != null && !forGood && !loser.isRetired()) {
      DiskAudit.requireIntact(cluster, loser);
    }
  }

  private boolean hasRecovered(SimNode node) {
    if (forGood || node.isRetired()) {
      return cluster.hasReplaced(node);
    }
    return !mayHideDamage
        && node.isWhole()
        && cluster.members().stream().noneMatch(peer -> peer.countsOnUnmapped(node));
  }
}
