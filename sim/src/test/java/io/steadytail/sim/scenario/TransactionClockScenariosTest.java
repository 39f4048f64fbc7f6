package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Life;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.sim.history.Operation;
import io.steadytail.testkit.Weather;
import java.util.List;

/** A transaction is answered only once the time that it went by has come (S16). */
class TransactionClockScenariosTest extends TransactionScene {
  private static final int LIFE_MILLIS = 5000;
  private static final List<Command> RENEW =
      List.of(new Command.Expire(Life.after(LIFE_MILLIS), 0, false));

  @Scenario
  void aRepeatWaitsAsLongAsTheCopyThatWasDrafted() {
    cluster.network().setWeather(Weather.CALM.withDelay(6_000_000, 7_000_000));
    for (int i = 0; i < 12; i++) {
      saved(send(RENEW)); // The home learns to put its time ahead.
    }
    cluster.network().setWeather(Weather.CALM);
    Gate copies = stop(Request.Change.class).to(a);
    Operation renewal = send(RENEW);
    pass(1500);

    copies.deliver();
    await(renewal::hasEnded);

    assertThat(renewal.result()).isEqualTo(Operation.Result.OK);
    assertThat(entryOn(a, X).expiresAtMillis())
        .isLessThanOrEqualTo(cluster.world().wallMillis() + LIFE_MILLIS);
  }
}
