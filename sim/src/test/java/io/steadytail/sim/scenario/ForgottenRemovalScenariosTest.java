package io.steadytail.sim.scenario;

import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.SimDisk;
import java.util.LinkedHashMap;
import java.util.Map;

/** The simulator's own cut of a removed node must end if the map forgets the removal. */
class ForgottenRemovalScenariosTest extends Scene {
  @Scenario
  void aNodeThatIsAMemberAgainGetsTheMap() {
    String value = put(KEY);
    SimNode gone = cluster.addNode();
    awaitWhole(gone);
    Map<SimNode, SimDisk.Snapshot> backup = new LinkedHashMap<>();
    cluster.members().forEach(node -> backup.put(node, node.disks().getFirst().snapshot()));
    cluster.operator().removeCutOff(gone);
    await(() -> cluster.map().isRemoved(gone.id()) && cluster.operator().isIdle());
    pass(100);

    cluster.allowForks();
    backup.forEach(
        (node, folder) -> {
          node.crash();
          node.forgetMapsSince(folder);
          node.start();
        });
    SimNode later = cluster.addNode();
    await(() -> !cluster.map().isRemoved(gone.id()) && cluster.map().named(later.name()) != null);

    awaitStatus(status -> status.node(gone.name()).serving());
    assertEveryPairReads(KEY, value);
  }
}
