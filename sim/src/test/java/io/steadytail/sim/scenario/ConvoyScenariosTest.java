package io.steadytail.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.engine.Entry;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.replica.peer.Body;
import io.steadytail.sim.cluster.Blueprint;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import java.util.LinkedHashMap;
import java.util.Map;

/** An emptied node copies eight partitions abreast. */
class ConvoyScenariosTest extends Scene {
  private static final int KEYS = 120;

  private final Map<String, String> values = new LinkedHashMap<>();

  @Override
  Blueprint blueprint() {
    Blueprint patient = retryingEverySecond();
    return patient.withCluster(patient.cluster().withPartitions(8));
  }

  @Scenario
  void mostValuesAreShippedAndEachIsSentOnce() {
    fill();
    int[] shipped = {0};
    stop(
        Gate.exchange(
            each -> {
              shipped[0] += each.body() instanceof Body.Shipment sent ? sent.values().size() : 0;
              return false;
            }));

    wipe(c);
    awaitWhole(c);

    assertThat(shipped[0]).isGreaterThan(KEYS / 2);
    assertThat(c.count(Event.REPAIR_KEYS_FETCHED)).isEqualTo(KEYS);
    assertHoldsEveryValue();
  }

  @Scenario
  void theValuesOfLostShipmentsAreFetched() {
    fill();
    Gate shipments = stopShipments();
    wipe(c);
    shipments.awaitCatch().lift();

    awaitWhole(c);
    assertHoldsEveryValue();
  }

  @Scenario
  void noPageIsPassedAfterOneThatFailed() {
    fill();
    Gate shipments = stopShipments();
    Gate fetches =
        stop(Gate.exchange(each -> each.body() instanceof Body.Fetch fetch && !fetch.cachedOnly()))
            .from(c);
    wipe(c);
    shipments.awaitCatch();
    // A peer's cache may have all the values of one shipment.
    fetches.awaitCatch();
    shipments.lift();
    pass(5);
    fetches.lift();

    // Even partitions come from A. The other source would make up for what a convoy left out.
    stopListings(1).to(a);
    stopListings(0).to(b);
    await(() -> values.keySet().stream().allMatch(key -> entry(c, key) != null));
  }

  @Scenario
  void aLateShipmentBringsBackNoPurgedKey() {
    fill();
    Gate shipments = stopShipments();
    wipe(c);
    shipments.awaitCatch();

    values.keySet().forEach(this::delete);
    await(
        () ->
            values.keySet().stream()
                .allMatch(key -> entry(a, key) == null && entry(b, key) == null));
    shipments.deliver();
    awaitWhole(c);

    values.replaceAll((_, _) -> null);
    assertHoldsEveryValue();
  }

  private void fill() {
    // Writes that share commits lie close together.
    var puts = new LinkedHashMap<String, Operation>();
    for (int i = 0; i < KEYS; i++) {
      puts.put("key" + i, startPut(client, "key" + i));
    }
    puts.values().forEach(this::saved);
    puts.keySet().forEach(key -> values.put(key, read(a, b, key)));
  }

  private Gate stopShipments() {
    return stop(Gate.exchange(each -> each.body() instanceof Body.Shipment sent && !sent.isEnd()));
  }

  private Gate stopListings(int parity) {
    return stop(Gate.exchange(
            each -> each.body() instanceof Body.ListChanges && each.partition() % 2 == parity))
        .from(c);
  }

  private Entry entry(SimNode node, String key) {
    int partition = cluster.map().partitionOf(key.getBytes(UTF_8));
    return node.storeOf(partition).get(partition, key.getBytes(UTF_8));
  }

  private void assertHoldsEveryValue() {
    values.forEach((key, value) -> assertEveryPairReads(key, value));
    values.forEach(
        (key, value) ->
            assertThat(entry(c, key) != null && !entry(c, key).isTombstone())
                .isEqualTo(value != null));
  }
}
