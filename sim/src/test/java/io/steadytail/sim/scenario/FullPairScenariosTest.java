package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.engine.EngineSettings;
import io.steadytail.replica.ReplicaSettings;
import io.steadytail.sim.cluster.Blueprint;
import java.time.Duration;

/** With a node down, tombstones fill the index in less time than two whole eras take. */
class FullPairScenariosTest extends Scene {
  private static final int ERA_MILLIS = 5000;

  @Override
  Blueprint blueprint() {
    Blueprint usual = Blueprint.onePartition();
    ReplicaSettings pace = usual.replica();
    EngineSettings engine = usual.engine();
    return new Blueprint(
        usual.nodes(),
        usual.maxShards(),
        usual.throughCodecs(),
        usual.cluster(),
        new ReplicaSettings(
            pace.pingInterval(),
            pace.retryInterval(),
            pace.repairInterval(),
            pace.sealAfter(),
            Duration.ofMillis(ERA_MILLIS),
            pace.rescanInterval(),
            pace.pageEntries(),
            pace.missingKeysBudget(),
            pace.pairPurgesAt(),
            pace.receipts()),
        engine.withMemory(engine.cacheBytes(), 32 << 10),
        usual.scheduler());
  }

  @Scenario
  void aPairPurgesBeforeItsLastRoomIsGone() {
    put(KEY);
    String kept = put("kept");
    c.crash();
    awaitSeal(a, b);
    delete(KEY);
    int burst = 0;
    while (a.storeOf(0).indexShare() < blueprint().replica().pairPurgesAt()) {
      delete("burst" + burst++);
    }

    // These would fill the rest in about half an era.
    int steady = burst / 2;
    for (int key = 0; key < steady; key++) {
      delete("later" + key);
      pass(ERA_MILLIS / steady);
    }
    assertThat(entryOn(a, KEY)).isNull();
    c.start();

    assertEveryPairReads(KEY, null);
    assertEveryPairReads("kept", kept);
  }
}
