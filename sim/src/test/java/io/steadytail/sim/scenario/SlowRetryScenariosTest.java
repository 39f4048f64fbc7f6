package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.replica.ReplicaSettings;
import io.steadytail.sim.cluster.Blueprint;
import java.time.Duration;

/** A replica without room tries again so rarely that its links to its peers look idle. */
class SlowRetryScenariosTest extends Scene {
  @Override
  Blueprint blueprint() {
    Blueprint usual = Blueprint.onePartition();
    ReplicaSettings pace = usual.replica();
    return new Blueprint(
        usual.nodes(),
        usual.maxShards(),
        usual.throughCodecs(),
        usual.cluster(),
        new ReplicaSettings(
            pace.pingInterval(),
            Duration.ofSeconds(1),
            pace.repairInterval(),
            pace.sealAfter(),
            pace.eraInterval(),
            pace.rescanInterval(),
            pace.pageEntries(),
            pace.missingKeysBudget(),
            pace.pairPurgesAt(),
            pace.receipts()),
        usual.engine(),
        usual.scheduler());
  }

  @Scenario
  void aCatchUpThatFoundTheDiskFullGoesOnOnceThereIsRoom() {
    c.crash();
    String value = put(KEY);
    dataOf(c).capacity(dataOf(c).usedBytes() + (48 << 10));
    c.start();
    pass(8000);
    assertThat(valueOn(c, KEY)).isNull();

    dataOf(c).heal();
    awaitWhole(c);
    assertThat(valueOn(c, KEY)).isEqualTo(value);
  }
}
