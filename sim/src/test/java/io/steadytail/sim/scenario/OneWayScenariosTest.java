package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.sim.cluster.SimNode;

/** A node whose connections open in one direction only is no worse for the others than dead. */
class OneWayScenariosTest extends Scene {
  @Scenario
  void aNodeThatCannotBeCalledLeavesTheSealAlone() {
    String value = put(KEY);
    blockCalls(a, c);
    blockCalls(b, c);
    pass(2000);

    restart(b);
    awaitWhole(b);

    assertThat(read(a, b, KEY)).isEqualTo(value);
  }

  @Scenario
  void aNodeThatCannotCallOutAfterItsRestartIsSealedOut() {
    blockCalls(c, b);
    restartCAndThenB();
  }

  @Scenario
  void soIsOneThatCanCallNobody() {
    blockCalls(c, a);
    blockCalls(c, b);
    restartCAndThenB();
  }

  private void restartCAndThenB() {
    String value = put(KEY);
    c.crash();
    c.start();
    pass(2000);

    restart(b);
    awaitWhole(b);

    assertThat(read(a, b, KEY)).isEqualTo(value);
  }

  /** As a firewall does that lets the other direction's connections through. */
  private void blockCalls(SimNode from, SimNode to) {
    cluster.network().misroute(from.name(), to.name(), "nowhere");
    cluster.network().reset(from.name(), to.name());
  }
}
