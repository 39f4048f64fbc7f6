package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.replica.peer.Body;

/** A digest spares routine repair only what its maker holds. */
class DigestScenariosTest extends Scene {
  @Scenario
  void anOlderVersionOfAKeyDoesNotStandForTheNewer() {
    pass(500);
    Gate listings = stop(Gate.body(Body.ListChanges.class));
    pass(10);
    put(KEY);
    String newer = putMissing(c, KEY);
    listings.lift();
    pass(2000);

    assertThat(valueOn(c, KEY)).isEqualTo(newer);
  }
}
