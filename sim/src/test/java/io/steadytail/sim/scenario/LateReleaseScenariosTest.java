package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.sim.history.Operation;
import io.steadytail.testkit.KnownBug;
import java.time.Duration;
import java.util.List;

/** A is dead, and C is too late with a put's reservation. The put is refused, and B hears of it. */
class LateReleaseScenariosTest extends Scene {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  @Scenario
  void aPutThatBeganAfterTheSealHoldsUpNoConditionalWrite() {
    sealOutA();
    refuseAPut(NOTHING);

    saved(take());
  }

  /** An open bug: the seal strands the reservation, and a release ends only open ones. */
  @Scenario
  void norDoesOneThatBeganBeforeIt() throws Exception {
    refuseAPut(this::sealOutA);

    KnownBug.expectFailure("an earlier write of the key may yet take effect", () -> saved(take()));

    a.start();
    awaitWhole(a, b, c);
    pass(5000);
    saved(take());
  }

  private void sealOutA() {
    a.crash();
    awaitSeal(b, c);
  }

  private void refuseAPut(Runnable meanwhile) {
    put(KEY);
    pass(200);
    Gate late = stop(Request.class).to(a, c);
    Gate release = stop(Request.Release.class).to(b);
    Operation put = client.put(KEY, 20, Expiry.NEVER, TIMEOUT, NOTHING);
    stop(Gate.RESERVATIONS).to(b).awaitCatch().deliver();
    pass(5);
    meanwhile.run();
    assertThat(put.hasEnded()).isFalse();
    assertRefused(finish(put));
    release.awaitCatch().deliver();
    late.deliver();
    pass(10_000);
  }

  private Operation take() {
    return newClient().change(KEY, List.of(new Command.Delete(null, true)), TIMEOUT, NOTHING);
  }
}
