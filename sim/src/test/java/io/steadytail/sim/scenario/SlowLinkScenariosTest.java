package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.join.SpareMap;
import io.steadytail.replica.ReplicaCounters.Event;
import java.time.Duration;

/** Values that take longer to arrive than a peer may be silent, or than a call may last. */
class SlowLinkScenariosTest extends Scene {
  private static final int VALUES = 6;

  @Scenario
  void aRebuildEndsThoughEachValueHoldsUpThePongs() {
    assertRebuildsWith(Duration.ofMillis(70));
  }

  @Scenario
  void aRebuildEndsThoughEachValueOutlastsACall() {
    assertRebuildsWith(Duration.ofSeconds(1));
  }

  private void assertRebuildsWith(Duration perKibibyte) {
    putMany("large", VALUES, 2048);
    cluster.network().slowDownLargeMessages(c.name(), perKibibyte.toNanos());
    c.crash();
    dataOf(c).wipeAllBut(SpareMap.FILE);
    c.start();
    awaitWhole(c);

    assertThat(c.count(Event.REPAIR_KEYS_FETCHED)).isEqualTo(VALUES);
    assertThat(cluster.coverage().times("replica: seals")).isZero();
    cluster.network().slowDownLargeMessages(c.name(), 0);
  }
}
