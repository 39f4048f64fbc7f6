package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.sim.cluster.SimConsumer;
import io.steadytail.testkit.KnownBug;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Nodes save only some of a named consumer's reports, and that must not show. */
class HoldScenariosTest extends Scene {
  @Scenario
  void deletesAreKeptForTheWholeTimeAfterTheLastReport() {
    followAndStop(Duration.ofSeconds(16), 1500);
    delete(KEY);
    pass(15_500);
    assertThat(entryOn(a, KEY)).isNotNull();

    awaitPurge(KEY);
  }

  @Scenario
  void aRestartedNodeCountsTheLagFromTheLastReport() throws Exception {
    followAndStop(Duration.ofSeconds(80), 8000);
    restart(a);
    awaitWhole(a);
    pass(1000);
    Map<String, Long> lags = new HashMap<>();
    a.tellReplicas(replicas -> lags.putAll(replicas.status().feedLagMillis()));
    await(() -> lags.containsKey("search"));

    KnownBug.expectFailure(
        "shown lag", () -> assertThat(lags.get("search")).as("shown lag").isLessThan(7000));
  }

  private void followAndStop(Duration keep, int millis) {
    SimConsumer consumer = cluster.newConsumer(FeedScenariosTest.QUICK.named("search", keep));
    consumer.catchUp();
    consumer.save();
    pass(millis);
    consumer.save();
    pass(200);
    consumer.crash();
  }
}
