package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.engine.EngineSettings;
import io.steadytail.replica.ReplicaSettings;
import io.steadytail.sim.cluster.Blueprint;
import io.steadytail.sim.history.Operation;
import io.steadytail.testkit.KnownBug;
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

  /** An open bug: no proof is instant, and tombstones keep their room until it ends. */
  @Scenario
  void aBurstOfDeletesLeavesAPairRoomForNewKeys() throws Exception {
    c.crash();
    awaitSeal(a, b);
    for (int key = 0; a.storeOf(0).indexShare() < 1; key++) {
      assertThat(key).as("deletes that found room").isLessThan(5000);
      delete("burst" + key);
    }
    Operation write = finish(client.put(KEY, 20, Expiry.NEVER, Duration.ofMillis(100), NOTHING));

    KnownBug.expectFailure("no memory for more keys", () -> saved(write));
    await(() -> a.storeOf(0).indexShare() < 1 && b.storeOf(0).indexShare() < 1);
    put(KEY);
    c.start();
  }
}
