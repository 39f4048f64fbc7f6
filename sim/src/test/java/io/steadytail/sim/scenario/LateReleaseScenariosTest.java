package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.peer.Body;
import io.steadytail.sim.history.Operation;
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

  @Scenario
  void norDoesOneThatBeganBeforeIt() {
    refuseAPut(this::sealOutA);

    saved(take());
  }

  @Scenario
  void norDoTwoOfOneKey() {
    refuseAPut(
        () -> {
          newClient().put(KEY, 21, Expiry.NEVER, TIMEOUT, NOTHING);
          stop(Gate.RESERVATIONS).to(b).awaitCatch().deliver();
          pass(5);
          sealOutA();
        });

    saved(take());
  }

  @Scenario
  void aRestartDoesNotBringItsReservationBack() {
    refuseAPut(this::sealOutA);

    restart(b);
    restart(c);
    awaitWhole(b, c);

    saved(take());
  }

  @Scenario
  void norDoesAListThatWasOnItsWayToThePartner() {
    Gate list =
        stop(Gate.exchange(
                sent ->
                    sent.body() instanceof Body.Listing listing
                        && !listing.stranded().writes().isEmpty()))
            .from(b);
    put(KEY);
    Gate late = stop(Gate.RESERVATIONS).to(a, c);
    Operation put = reserveOnB(Duration.ofMillis(700));
    a.crash();
    list.awaitCatch();
    assertThat(put.hasEnded()).isFalse();
    assertRefused(finish(put));
    pass(5);

    late.lift();
    list.deliver();
    awaitSeal(b, c);

    saved(take());
  }

  /** The partition's first reservation raises its ceiling, and later ones wait for that save. */
  @Scenario
  void norDoesARequestThatItsReleaseOvertook() {
    Gate late = stop(Gate.RESERVATIONS).to(a, c);
    dataOf(b).hang(true);
    reserveOnB(Duration.ofMillis(80));
    assertRefused(finish(reserveOnB(Duration.ofMillis(80))));
    pass(5);

    a.crash();
    dataOf(b).hang(false);
    late.lift();
    awaitSeal(b, c);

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
    Operation put = reserveOnB(TIMEOUT);
    meanwhile.run();
    assertThat(put.hasEnded()).isFalse();
    assertRefused(finish(put));
    release.awaitCatch().deliver();
    late.deliver();
    pass(10_000);
  }

  private Operation reserveOnB(Duration timeout) {
    Operation put = client.put(KEY, 20, Expiry.NEVER, timeout, NOTHING);
    stop(Gate.RESERVATIONS).to(b).awaitCatch().deliver();
    pass(5);
    return put;
  }

  private Operation take() {
    return newClient().change(KEY, List.of(new Command.Delete(null, true)), TIMEOUT, NOTHING);
  }
}
