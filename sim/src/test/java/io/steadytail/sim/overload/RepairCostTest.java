package io.steadytail.sim.overload;

import static io.steadytail.sim.overload.StarvedCluster.NOTHING;
import static io.steadytail.sim.overload.StarvedCluster.failures;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.CoordinatorSettings;
import io.steadytail.client.Expiry;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.replica.ReplicaSettings;
import io.steadytail.sim.cluster.Blueprint;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimCluster;
import io.steadytail.sim.history.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas that get the same writes list few of them to each other. */
class RepairCostTest {
  private static final int RATE = 500;
  private static final int KEYS = 20 * RATE;

  /** Each of six pulls could list each key twice: as a value, and as its tombstone. */
  private static final int MOST_POSSIBLE = 12 * KEYS;

  @ParameterizedTest
  @ValueSource(ints = {1, 5000})
  void thoughEachMakesItsOwnTombstonesForExpiredKeys(int lives) {
    Blueprint usual = Blueprint.onePartition();
    var cluster =
        new SimCluster(
            1,
            new Blueprint(
                3,
                1,
                false,
                usual.cluster().withPartitions(32),
                ReplicaSettings.defaults(),
                FullSize.engine(),
                usual.scheduler()));
    cluster.found();
    SimClient client = cluster.newClient(CoordinatorSettings.defaults());
    cluster.world().await(client::hasMap);
    cluster.world().runFor(ReplicaSettings.defaults().eraInterval()); // Replicas rest only then.
    List<Operation> puts = new ArrayList<>();

    for (int i = 0; i < KEYS; i++) {
      Expiry expiry = Expiry.after(Duration.ofMillis(1000 + i * 7919L % lives));
      puts.add(client.put("key" + i, 20, expiry, Duration.ofSeconds(2), NOTHING));
      cluster.world().runFor(Duration.ofSeconds(1).dividedBy(RATE));
    }
    cluster.world().runFor(Duration.ofSeconds(15));

    assertThat(failures(puts)).isZero();
    assertThat(cluster.members()).allMatch(node -> node.storeOf(0).stats().values() == 0);
    long listed =
        cluster.members().stream().mapToLong(node -> node.count(Event.REPAIR_KEYS_LISTED)).sum();
    assertThat(listed).isLessThan(MOST_POSSIBLE / 10);
  }
}
