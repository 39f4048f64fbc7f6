package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Life;
import io.steadytail.sim.history.Operation;
import io.steadytail.testkit.Weather;
import java.util.List;

/** No answer of a slot's home rests on its clock alone (S8, S16). */
class ChainClockScenariosTest extends RoundScene {
  private static final int LIFE_MILLIS = 5000;

  @Override
  boolean runsRounds() {
    return false;
  }

  @Scenario
  void aHomeWhoseClockIsALittleSlowShortensNoLife() {
    putBytes();
    c.crash();
    a.setClockErrorMillis(-150);
    pass(1000);
    Write renew = hold(a, _ -> new Command.Expire(Life.after(LIFE_MILLIS), 0, false));
    long startMillis = cluster.world().wallMillis();

    saved(renew.release().operation());

    assertThat(entryOn(a, KEY).expiresAtMillis()).isGreaterThanOrEqualTo(startMillis + LIFE_MILLIS);
  }

  @Scenario
  void aHomeThatPutsItsTimeAheadAnswersOnlyOnceThatHasCome() {
    putBytes();
    cluster.network().setWeather(Weather.CALM.withDelay(6_000_000, 7_000_000));
    for (int i = 0; i < 12; i++) {
      renew();
    }
    cluster.network().setWeather(Weather.CALM);
    pass(20);

    renew();

    assertThat(entryOn(a, KEY).expiresAtMillis())
        .isLessThanOrEqualTo(cluster.world().wallMillis() + LIFE_MILLIS);
  }

  @Scenario
  void aKeyThatWasReadAsExpiredIsNotRenewedByAnEarlierDraft() {
    saved(client.put(KEY, 20, new Expiry.After(700), PATIENT, NOTHING));
    stopRepair();
    Gate offers = stop(OFFER);
    Write renew = hold(a, _ -> new Command.Expire(Life.ENDLESS, 0, false)).release();
    offers.awaitCatch();
    pass(1000);
    assertThat(lengthRead(b, c)).isEqualTo(-1);

    offers.deliver();

    assertThat(foundBy(renew)).isEqualTo(-1);
    assertEveryPairReads(-1);
  }

  private void renew() {
    Command renew = new Command.Expire(Life.after(LIFE_MILLIS), 0, false);
    Operation call = client.change(KEY, List.of(renew), PATIENT, NOTHING);
    await(call::hasEnded);
    assertThat(call.result()).isEqualTo(Operation.Result.OK);
  }
}
