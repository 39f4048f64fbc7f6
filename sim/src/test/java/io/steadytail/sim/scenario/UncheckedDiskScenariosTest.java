package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.replica.peer.Body;
import io.steadytail.sim.cluster.Blueprint;
import io.steadytail.testkit.SimDisk.Snapshot;
import java.util.List;

/** Until both peers have checked a disk for a rollback, its lack of a value shows nothing (R9). */
class UncheckedDiskScenariosTest extends Scene {
  @Override
  Blueprint blueprint() {
    return Blueprint.onePartition().withRarePulses();
  }

  /** No cursor or pulse of A's shows that B is a snapshot, and B has yet to hear from C. */
  @Scenario
  void aDamagedValueIsNotGivenUpOnTheWordOfADiskThatMayBeASnapshot() {
    put(KEY);
    pass(200);
    Gate noRepair = stopRepair();
    Snapshot before = dataOf(b).snapshot();
    String value = putMissing(c, KEY);
    putMany("seals the segment", 40, 500);
    Snapshot real = dataOf(b).snapshot();
    Gate apart = separate(b, c);
    rollBack(b, before);
    Damage.toValue(this, a, KEY);
    stop(Gate.body(Body.Items.class)).from(b).to(a).awaitCatch().deliver();
    pass(1000);

    assertThat(valueOn(a, KEY)).as("the acknowledged write").isEqualTo(value);
    rollBack(b, real);
    List.of(apart, noRepair).forEach(Gate::lift);
    assertEveryPairReads(KEY, value);
  }
}
