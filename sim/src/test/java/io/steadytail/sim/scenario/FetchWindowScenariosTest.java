package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.replica.ReplicaSettings;
import io.steadytail.replica.peer.Body;
import io.steadytail.sim.cluster.Blueprint;
import java.util.stream.IntStream;

/** A node returns to a page of missed values, which takes 16 fetches. */
class FetchWindowScenariosTest extends Scene {
  private static final int KEYS = 64;
  private static final int VALUE_BYTES = 16 << 10;

  @Override
  Blueprint blueprint() {
    Blueprint usual = retryingEverySecond();
    ReplicaSettings pace = usual.replica();
    return new Blueprint(
        usual.nodes(),
        usual.maxShards(),
        usual.throughCodecs(),
        usual.cluster(),
        new ReplicaSettings(
            pace.pingInterval(),
            pace.retryInterval(),
            pace.repairInterval(),
            pace.sealAfter(),
            ReplicaSettings.defaults().eraInterval(),
            pace.rescanInterval(),
            ReplicaSettings.defaults().pageEntries(),
            pace.missingKeysBudget(),
            pace.pairPurgesAt(),
            pace.receipts()),
        usual.engine(),
        usual.scheduler());
  }

  @Scenario
  void fetchesFromADistantSourceShareTheirRoundTrips() {
    assertThat(roundTripsToCatchUp(50)).isLessThan(7);
  }

  @Scenario
  void aSourceThatKeepsFetchesWaitingIsSentOneAtATime() {
    assertThat(roundTripsToCatchUp(600)).isGreaterThan(12);
  }

  @Scenario
  void noCursorPassesAFetchThatIsLostAmongOthers() {
    missEveryValue();
    int[] fetches = {0};
    Gate fifth = stop(Gate.exchange(each -> readsDisk(each.body()) && ++fetches[0] == 5)).from(c);
    c.start();
    fifth.awaitCatch();
    pass(2000);

    assertThat(fetches[0]).as("fetches, with the two that joined it").isEqualTo(7);
    assertThat(c.isWhole()).isFalse();
    awaitWhole(c);
    assertThat(holdsEveryValue()).isTrue();
  }

  private int roundTripsToCatchUp(int millisEach) {
    missEveryValue();
    Gate fetches = stopFetches();
    c.start();
    fetches.awaitCatch();
    int trips = 0;
    while (!holdsEveryValue()) {
      pass(millisEach);
      trips += Integer.signum(fetches.catches());
      fetches.deliver();
      fetches = stopFetches();
    }
    return trips;
  }

  private void missEveryValue() {
    put(KEY);
    awaitWhole(a, b, c);
    c.crash();
    putMany("key", KEYS, VALUE_BYTES);
  }

  private Gate stopFetches() {
    return stop(Gate.exchange(each -> readsDisk(each.body()))).from(c);
  }

  private static boolean readsDisk(Body body) {
    return body instanceof Body.Fetch fetch && !fetch.cachedOnly();
  }

  private boolean holdsEveryValue() {
    return IntStream.range(0, KEYS).allMatch(i -> entryOn(c, "key" + i) != null);
  }
}
