package io.steadytail.sim.cluster;

import io.steadytail.engine.Entry;
import io.steadytail.sim.history.Violation;
import io.steadytail.testkit.SimDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Disks that were taken for lost. One turns up after the loss was accepted, and nothing that it
 * holds may then reach the partitions that went on without it (R11).
 */
public final class MissingDisks {
  private record Missing(SimNode node, List<SimDisk.Snapshot> shards) {}

  private final SimCluster cluster;
  private final List<Missing> missing = new ArrayList<>();

  /** By partition, its members' values just before the return. */
  private final Map<Integer, Set<String>> before = new TreeMap<>();

  MissingDisks(SimCluster cluster) {
    this.cluster = cluster;
  }

  /** Empties the shards' folders of a node that is down. */
  public void takeFrom(SimNode node) {
    List<SimDisk> shards = shardsOf(node);
    missing.add(new Missing(node, shards.stream().map(SimDisk::snapshot).toList()));
    shards.forEach(SimDisk::wipe);
  }

  boolean areAllGone() {
    missing.removeIf(disk -> !cluster.members().contains(disk.node()));
    return missing.isEmpty();
  }

  /** Call it once the copies have settled, unless {@link #areAllGone}. */
  void returnOne(List<Integer> afterLoss) {
    afterLoss.forEach(partition -> before.put(partition, valuesOf(partition)));
    Missing disk = missing.get(cluster.world().random().nextInt(missing.size()));
    cluster.coverage().count("fault: a disk returns after its loss was accepted");
    cluster.history().note("FAULT a disk returns after its loss was accepted: " + disk.node());
    disk.node().crash();
    for (int shard = 0; shard < disk.shards().size(); shard++) {
      shardsOf(disk.node()).get(shard).rollBack(disk.shards().get(shard));
    }
    disk.node().start();
  }

  /** Call it once they have settled again. */
  void checkNothingSpread() {
    before.forEach(
        (partition, known) -> {
          Set<String> added = valuesOf(partition);
          added.removeAll(known);
          if (!added.isEmpty()) {
            throw new Violation("a disk that missed a loss brought back " + added);
          }
        });
  }

  private Set<String> valuesOf(int partition) {
    Set<String> values = new TreeSet<>();
    for (SimNode node : cluster.members()) {
      for (Entry entry : Convergence.entries(node.storeOf(partition), partition)) {
        if (!entry.isTombstone()) {
          values.add(Values.decode(entry.key()) + " " + entry.version());
        }
      }
    }
    return values;
  }

  private static List<SimDisk> shardsOf(SimNode node) {
    return node.disks().subList(1, node.disks().size());
  }
}
