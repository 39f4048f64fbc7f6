package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.replica.ReplicaSettings;
import io.steadytail.sim.cluster.Blueprint;
import io.steadytail.sim.cluster.SimNode;
import java.time.Duration;
import java.util.List;

/** Replicas that would rest for seconds wake as soon as a member is in trouble. */
class RestScenariosTest extends Scene {
  private static final Duration LONG = Duration.ofSeconds(20);

  @Override
  Blueprint blueprint() {
    Blueprint usual = super.blueprint();
    ReplicaSettings pace = usual.replica();
    var resting =
        new ReplicaSettings(
            pace.pingInterval(),
            LONG,
            LONG,
            pace.sealAfter(),
            pace.eraInterval(),
            pace.rescanInterval(),
            pace.pageEntries(),
            pace.missingKeysBudget(),
            pace.pairPurgesAt(),
            pace.receipts());
    return new Blueprint(
        usual.nodes(),
        usual.maxShards(),
        usual.throughCodecs(),
        usual.cluster(),
        resting,
        usual.engine(),
        usual.scheduler());
  }

  @Scenario
  void aSilentMemberIsSealedOutInTheUsualTime() {
    assertSealedSoonAfter(c::crash);
  }

  @Scenario
  void soIsOneThatStops() {
    assertSealedSoonAfter(c::stop);
  }

  private void assertSealedSoonAfter(Runnable trouble) {
    pass(1000);
    trouble.run();
    pass(500);

    assertThat(List.of(a, b)).allMatch(SimNode::isSealed);
  }
}
