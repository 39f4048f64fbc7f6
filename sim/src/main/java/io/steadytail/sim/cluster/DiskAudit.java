package io.steadytail.sim.cluster;

import io.steadytail.core.disk.Completion;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Entry;
import io.steadytail.engine.LsmStore;
import io.steadytail.engine.Records;
import io.steadytail.protocol.map.Placement;
import io.steadytail.sim.history.Violation;
import io.steadytail.testkit.SimDisk;
import io.steadytail.testkit.SimLoop;
import io.steadytail.testkit.SimWorld;
import io.steadytail.testkit.UnlimitedPacer;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Checks a verdict of health against what a node's folders hold. It opens copies of them, as the
 * next start would, in a world of their own, so the node learns nothing from it.
 */
public final class DiskAudit {
  private final SimWorld world = new SimWorld(0);
  private final SimCluster cluster;

  private DiskAudit(SimCluster cluster) {
    this.cluster = cluster;
  }

  /** Throws a {@link Violation} unless a start would find every key, and read every value. */
  public static void requireIntact(SimCluster cluster, SimNode node) {
    new DiskAudit(cluster).run(node);
    cluster.coverage().count("budget: a verdict of health checked against the disk");
  }

  /** Whether a start from these files would know of every key, if not of every value. */
  public static boolean knowsEveryKey(SimCluster cluster, SimDisk.Snapshot folder) {
    return !new DiskAudit(cluster).open(folder).integrity().hasLostKeys();
  }

  private void run(SimNode node) {
    List<SimDisk> folders = node.disks().subList(1, node.disks().size());
    List<LsmStore> stores = folders.stream().map(SimDisk::snapshot).map(this::open).toList();
    List<Placement> placements = cluster.map().placements();
    for (int partition = 0; partition < placements.size(); partition++) {
      if (placements.get(partition).voters().contains(node.id())) {
        LsmStore store = stores.get(partition % stores.size());
        require(node, !store.integrity().hasLostKeys(), "has lost keys");
        readAll(node, store, partition);
        readAll(node, store, Records.of(partition));
      }
    }
  }

  private LsmStore open(SimDisk.Snapshot folder) {
    SimDisk copy = new SimDisk(0);
    copy.rollBack(folder);
    SimLoop loop = world.newLoop();
    var opened = new CompletableFuture<LsmStore>();
    LsmStore.open(
        loop,
        copy.mount(loop),
        new UnlimitedPacer(loop),
        cluster.blueprint().engine(),
        cluster.map().clusterId(),
        new Completion<>() {
          @Override
          public void succeeded(LsmStore store) {
            opened.complete(store);
          }

          @Override
          public void failed(IOException cause) {
            opened.completeExceptionally(cause);
          }
        });
    world.await(opened::isDone);
    return opened.join();
  }

  private void readAll(SimNode node, LsmStore store, int place) {
    for (Entry entry : Convergence.entries(store, place)) {
      if (!entry.isTombstone()) {
        var readable = new CompletableFuture<Boolean>();
        store.readValue(
            place, entry.key(), Work.SCRUB, Long.MAX_VALUE, got -> readable.complete(got != null));
        world.await(readable::isDone);
        require(node, readable.join(), "has lost the value of " + Values.decode(entry.key()));
      }
    }
  }

  private static void require(SimNode node, boolean holds, String otherwise) {
    if (!holds) {
      throw new Violation(node + " counts as whole, but its folder " + otherwise);
    }
  }
}
