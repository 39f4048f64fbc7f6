package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.replica.ReplicaSettings;
import io.steadytail.sim.cluster.Blueprint;
import io.steadytail.sim.cluster.SimNode;
import java.util.List;

/** An era's age outlasts a restart (R7). */
class RestartedErasScenariosTest extends Scene {
  private static final String PROMISE = "a tombstone after seven minutes of service";

  @Override
  Blueprint blueprint() {
    return atTheDefaultIntervals();
  }

  static Blueprint atTheDefaultIntervals() {
    Blueprint usual = Blueprint.onePartition();
    return new Blueprint(
        usual.nodes(),
        usual.maxShards(),
        false,
        usual.cluster(),
        ReplicaSettings.defaults(),
        usual.engine(),
        usual.scheduler());
  }

  @AlsoWithoutSnapshots
  void purgingGoesOnThoughAllMembersRestartWithinEachEra() {
    put(KEY);
    delete(KEY);
    List<SimNode> members = List.of(a, b, c);
    for (int round = 0; round < 8; round++) {
      members.forEach(SimNode::crash);
      members.forEach(SimNode::start);
      pass(55_000);
      assertThat(members).allMatch(SimNode::isWhole);
    }
    assertThat(entryOn(a, KEY)).as(PROMISE).isNull();
  }
}
