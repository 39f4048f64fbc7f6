package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.peer.Body;
import io.steadytail.sim.history.Operation;
import io.steadytail.testkit.SimDisk.Snapshot;
import java.time.Duration;
import java.util.List;

/**
 * B has restarted and votes, but has yet to fetch. Through a seal, it already bounds reads (R3).
 */
class ListedSealScenariosTest extends Scene {
  @Scenario
  void aReplicaThatHasListedASealReadsPastAWriteThatOnlyItsPartnerHolds() {
    String value = put(KEY);
    sealOutA();
    restartBUpToItsFetch();
    putOnlyOn(c, KEY);
    stop(Request.Settle.class);

    assertThat(read(b, c, KEY)).isEqualTo(value);
  }

  @Scenario
  void aReplicaThatHasListedASealGivesNoOldAnswerFromAnOldDisk() {
    put(KEY);
    sealOutA();
    Snapshot old = dataOf(b).snapshot();
    put(KEY);
    Gate fetches = stopFetchesOfB();
    rollBack(b, old);
    fetches.awaitCatch();

    assertRefused(tryRead(b, c, KEY));
  }

  @Scenario
  void aListingWithoutASealBoundsNoRead() {
    put(KEY);
    restartBUpToItsFetch();

    String value = putMissing(b, KEY);

    assertThat(read(b, c, KEY)).isEqualTo(value);
  }

  @Scenario
  void aListingBoundsNoReadOnceTheThirdIsBack() {
    put(KEY);
    sealOutA();
    restartBUpToItsFetch();
    a.start();
    awaitWhole(a);

    String value = putMissing(b, KEY);

    assertThat(read(b, c, KEY)).isEqualTo(value);
  }

  @Scenario
  void aKeyThatAProxyShowedExpiredSinceTheListingStaysAbsent() {
    saved(client.put(KEY, 20, Expiry.after(Duration.ofSeconds(40)), PATIENT, NOTHING));
    dataOf(a).hang(true);
    put("other");
    awaitSeal(b, c);
    b.stop();
    await(() -> !b.isRunning());
    Gate fetches = stopFetchesOfB();
    b.start();
    fetches.awaitCatch();
    setClockErrors(60_000);
    assertThat(read(a, c, KEY)).isNull();

    setClockErrors(0);
    Operation read = tryRead(b, c, KEY);

    assertThat(read.value()).isNull();
    dataOf(a).hang(false);
  }

  private void sealOutA() {
    a.crash();
    awaitSeal(b, c);
  }

  private void restartBUpToItsFetch() {
    Gate fetches = stopFetchesOfB();
    restart(b);
    fetches.awaitCatch();
  }

  private Gate stopFetchesOfB() {
    return stop(Gate.exchange(
            call ->
                call.body() instanceof Body.ListChanges list
                    && list.purpose() == Body.Purpose.FETCH
                    && !call.standing().whole()))
        .from(b);
  }

  private void setClockErrors(long millis) {
    List.of(a, b, c).forEach(node -> node.setClockErrorMillis(millis));
    pass(1000);
  }
}
