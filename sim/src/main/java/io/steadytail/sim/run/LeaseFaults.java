package io.steadytail.sim.run;

import io.steadytail.cluster.lease.Renewal;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.SimNetwork;

/** Keeps a node from renewing its lease, while its replicas go on talking (R13). */
final class LeaseFaults {
  private LeaseFaults() {}

  static void offer(Chaos chaos) {
    chaos.offerBlow(node -> withhold(chaos, node));
  }

  /** Few leases run out in a storm, but each start, pause and jump of a clock needs a renewal. */
  private static void withhold(Chaos chaos, SimNode node) {
    chaos.note("renewals lost", node);
    SimNetwork.Filter cut =
        (_, to, message, _) -> !(message instanceof Renewal && to.host().equals(node.name()));
    chaos.cluster.network().addFilter(cut);
    chaos.undoLater(() -> chaos.cluster.network().removeFilter(cut));
  }
}
