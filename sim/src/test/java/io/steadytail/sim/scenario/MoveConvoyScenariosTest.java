package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.peer.Body;
import io.steadytail.sim.cluster.Blueprint;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepetitionInfo;

/** A node takes over more partitions than it has turns to pull. */
class MoveConvoyScenariosTest extends Scene {
  private List<Operation> puts;
  private int listings;
  private int shipped;

  @Override
  Blueprint blueprint() {
    Blueprint patient = retryingEverySecond();
    return patient.withCluster(patient.cluster().withPartitions(8));
  }

  @Scenario
  void valuesThatLieCloseTogetherAreShipped() {
    replaceANodeThatHolds(160, 200);
    assertThat(shipped).isGreaterThan(40);
  }

  @Scenario
  void valuesThatFitInTheCachesAreFetchedFromThere() {
    replaceANodeThatHolds(80, 20);
    assertThat(shipped).isZero();
  }

  @Scenario
  void valuesThatAreTooLargeToShipAreStillMoved() {
    replaceANodeThatHolds(32, 1200);
    assertThat(listings).isPositive();
    assertThat(shipped).isZero();
  }

  @Scenario
  void aLateShipmentUndoesNothingThatHappenedMeanwhile(RepetitionInfo repetition) {
    Gate shipments =
        stop(Gate.exchange(each -> each.body() instanceof Body.Shipment sent && !sent.isEnd()));
    SimNode d = beginToReplaceANodeThatHolds(160, 200);
    shipments.awaitCatch();

    IntStream.range(0, 8).forEach(i -> delete("key" + i));
    String newer = put("key8");
    switch (repetition.getCurrentRepetition() % 4) {
      case 1 -> restart(a);
      case 2 -> restart(b);
      case 3 -> restart(d);
      default -> pass(500);
    }
    shipments.deliver();
    awaitMoves(d);

    IntStream.range(0, 8).forEach(i -> assertThat(read(a, d, "key" + i)).isNull());
    assertThat(read(b, d, "key8")).isEqualTo(newer);
  }

  private void replaceANodeThatHolds(int keys, int valueBytes) {
    SimNode d = beginToReplaceANodeThatHolds(keys, valueBytes);
    awaitMoves(d);
    for (int i = 0; i < keys; i += 8) {
      assertThat(read(a, d, "key" + i)).isEqualTo(puts.get(i).value());
    }
  }

  private SimNode beginToReplaceANodeThatHolds(int keys, int valueBytes) {
    puts =
        IntStream.range(0, keys)
            .mapToObj(i -> client.put("key" + i, valueBytes, Expiry.NEVER, PATIENT, NOTHING))
            .toList();
    puts.forEach(this::saved);
    stop(
        Gate.exchange(
            each -> {
              listings += each.body() instanceof Body.ListToShip ? 1 : 0;
              shipped += each.body() instanceof Body.Shipment sent ? sent.values().size() : 0;
              return false;
            }));

    c.crash();
    SimNode d = cluster.addNode();
    // With so few keys, the first moves would free their turns at once.
    Gate pulls = stop(Gate.body(Body.ListChanges.class)).from(d);
    await(() -> cluster.members().contains(d));
    cluster.operator().remove(c);
    await(() -> listings > 0);
    pulls.deliver();
    return d;
  }

  private void awaitMoves(SimNode d) {
    await(() -> cluster.map().placements().stream().allMatch(each -> hasJoined(d, each)));
  }

  private boolean hasJoined(SimNode node, Placement placement) {
    return placement.members().stream().map(cluster::withId).anyMatch(node::equals);
  }
}
