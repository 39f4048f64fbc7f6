package io.steadytail.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.steadytail.cluster.admin.AdminClient;
import io.steadytail.protocol.map.ClusterMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a removed node running while it has a copy of a partition with fewer than two whole
 * members. An operator may yet have to accept a loss, and that copy may be the best that is left
 * (R11).
 */
final class Retirement {
  private static final Logger LOG = LoggerFactory.getLogger(Retirement.class);
  private static final long RECHECK_NANOS = SECONDS.toNanos(1);

  private final Site site;
  private final AdminClient cluster;
  private final BooleanSupplier isOpen;
  private final Runnable end;
  private boolean wasNeeded;

  Retirement(Site site, ClusterMap map, BooleanSupplier isOpen, Runnable end) {
    this.site = site;
    this.isOpen = isOpen;
    this.end = end;
    cluster = new AdminClient(site.loop(), site.network(), map, site.seeds());
  }

  void check() {
    if (isOpen.getAsBoolean()) {
      site.node().copies(Map.of(), held -> check(held.values().keySet()));
    } else {
      site.loop().schedule(RECHECK_NANOS / 10, this::check);
    }
  }

  private void check(Set<Integer> kept) {
    if (kept.isEmpty()) {
      end.run();
      return;
    }
    var _ =
        cluster
            .isAnyAtRisk(kept)
            .exceptionally(_ -> isNeededUnasked())
            .thenAccept(needed -> site.loop().execute(needed ? this::stay : end));
  }

  /** With no cluster to ask it stops, as is expected of it. Its folder stays as it is. */
  private boolean isNeededUnasked() {
    if (!wasNeeded) {
      LOG.warn(
          "No node of the cluster answers, so this removed node can't tell whether its copies are"
              + " the last. To offer them, start it again with seeds that name running nodes");
    }
    return wasNeeded;
  }

  private void stay() {
    if (!wasNeeded) {
      wasNeeded = true;
      LOG.warn(
          "This node is removed, but runs on until the partitions of which it has copies have two"
              + " whole members each. 'steadytail accept-loss' can use those copies");
    }
    site.loop().schedule(RECHECK_NANOS, this::check);
  }
}
