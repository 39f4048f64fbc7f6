package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.join.SpareMap;
import io.steadytail.protocol.map.DiskNumber;
import io.steadytail.testkit.SimDisk.Snapshot;
import org.junit.jupiter.api.AfterEach;

/**
 * The successor has a copy of the first process's control folder and spare map, and so the same
 * disk number. The map can't tell the two apart, so only the replicas' bids end the first (R10).
 */
class ClonedTwinScenariosTest extends TwinScenariosTest {
  @Override
  void freezeC() {
    Snapshot control = c.disks().getFirst().snapshot();
    Snapshot data = dataOf(c).snapshot();
    c.freezeAsTwin();
    cluster.allowForks();
    c.disks().getFirst().rollBack(control);
    dataOf(c).rollBack(data);
    dataOf(c).wipeAllBut(SpareMap.FILE);
  }

  @AfterEach
  void checkThatBothHadOneNumber() {
    assertThat(cluster.map().named(c.name()).disk()).isEqualTo(DiskNumber.FIRST);
  }
}
