package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.replica.peer.Body;
import io.steadytail.sim.cluster.Blueprint;
import org.junit.jupiter.api.RepeatedTest;

/** A node's crash loop ends, and its peers had no purge to finish. */
class CrashLoopWithRoomScenariosTest extends Scene {
  @Override
  Blueprint blueprint() {
    return RestartedErasScenariosTest.atTheDefaultIntervals();
  }

  @RepeatedTest(2)
  void itCatchesUpAtOnceSoThatAnotherMayDie() {
    String value = put(KEY);
    c.crash();
    for (int round = 0; round < 4; round++) {
      awaitSeal(a, b);
      c.start();
      Gate pulls = stop(Gate.body(Body.PageRequest.class)).from(c).awaitCatch();
      c.crash();
      pulls.lift();
    }
    awaitSeal(a, b);
    c.start();
    pass(8000);

    b.crash();

    assertThat(read(a, c, KEY)).isEqualTo(value);
  }
}
