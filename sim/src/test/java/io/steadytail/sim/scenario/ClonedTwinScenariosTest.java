package io.steadytail.sim.scenario;

import io.steadytail.testkit.SimDisk.Snapshot;

/**
 * The successor has a copy of the first process's control folder, and so the same disk number. The
 * map can't tell the two apart, so only the replicas' bids end the first (R10).
 */
class ClonedTwinScenariosTest extends TwinScenariosTest {
  @Override
  void freezeC() {
    Snapshot control = c.disks().getFirst().snapshot();
    c.freezeAsTwin();
    cluster.allowForks();
    c.disks().getFirst().rollBack(control);
  }
}
