package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.join.SpareMap;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.quorum.Reply.Held;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.Standing;
import io.steadytail.sim.cluster.Blueprint;
import io.steadytail.sim.history.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** An emptied node that was sealed out copies before it opens its terms (R1, R3, R4). */
class CopyAheadScenariosTest extends Scene {
  private static final int PARTITIONS = 8;
  private static final int KEYS = 120;

  private final Map<String, String> values = new LinkedHashMap<>();

  @Override
  Blueprint blueprint() {
    Blueprint patient = retryingEverySecond(Duration.ofSeconds(3));
    return patient.withCluster(patient.cluster().withPartitions(PARTITIONS));
  }

  @Scenario
  void everyValueIsCopiedBeforeATermOpens() {
    fillAndEmptyC();
    Gate fences = stopFences();

    c.start();
    await(() -> c.count(Event.REPAIR_KEYS_FETCHED) == KEYS);
    await(() -> values.keySet().stream().allMatch(key -> entryOn(c, key) != null));

    fences.lift();
    assertEndsWithEveryValue();
  }

  @Scenario
  void anEmptyDiskThatMissedPurgesCopiesAheadToo() {
    for (int i = 0; i < 40; i++) {
      delete("purged" + i);
    }
    for (int i = 0; i < 40; i++) {
      awaitPurge("purged" + i);
    }

    everyValueIsCopiedBeforeATermOpens();
  }

  @Scenario
  void eachOfThePairBoundsReadsMeanwhile() {
    startCUpToItsShipments();
    List<Held> votes = new ArrayList<>();
    stop(message -> message instanceof Held vote && !votes.add(vote));

    values.forEach((key, value) -> assertThat(read(a, b, key)).isEqualTo(value));

    assertThat(votes).hasSizeGreaterThanOrEqualTo(KEYS).allMatch(Held::sealed);
  }

  @Scenario
  void writesMeanwhileReachItBeforeItVotes() {
    Gate shipments = startCUpToItsShipments();
    values.replaceAll((key, _) -> put(key));

    shipments.deliver();

    assertEndsWithEveryValue();
  }

  @Scenario
  void ifOneOfThePairDiesTheOtherIsEnough() {
    Gate shipments = startCUpToItsShipments();
    values.replaceAll((key, _) -> put(key));
    a.crash();
    shipments.deliver();

    awaitWhole(c);

    values.forEach((key, value) -> assertThat(read(b, c, key)).isEqualTo(value));
  }

  @Scenario
  void aFailedWriteThatItCopiedUndoesNoLaterConditionalOne() {
    fillAndEmptyC();
    // Each partition has one source.
    Gate repair = stop(Gate.body(Body.ListChanges.class));
    List<String> failed = List.of("f0", "f1", "f2", "f3", "f4", "f5");
    failed.forEach(key -> putOnlyOn(a, key));
    Gate fences = stopFences();
    c.start();
    await(() -> c.count(Event.REPAIR_KEYS_FETCHED) > KEYS);
    await(() -> failed.stream().anyMatch(key -> entryOn(c, key) != null));
    String key = failed.stream().filter(each -> entryOn(c, each) != null).findFirst().orElseThrow();
    assertThat(entryOn(b, key)).isNull();

    wipeShards(a);
    List.of(repair, fences).forEach(Gate::lift);
    awaitWhole(a, b, c);
    var append = new Command.Append(client.newValue(key, 30));
    saved(client.change(key, List.of(append), PATIENT, NOTHING));
    String appended = read(a, b, key);
    pass(500);

    assertEveryPairReads(key, appended);
  }

  @Scenario
  void aCopyThatDragsOnLetsPurgesGoOn() {
    Gate shipments = startCUpToItsShipments();
    stop(Gate.body(Body.Items.class)).to(c);
    delete(KEY);
    List<Standing> shown = new ArrayList<>();
    stop(Gate.exchange(call -> call.from() == c.id() && !shown.add(call.standing())));

    // Three eras, and less than a call lasts. A copy that failed would open the terms too.
    pass(9_200);

    assertThat(shown).anyMatch(standing -> standing.presence().fenced());
    await(() -> entryOn(a, KEY) == null && entryOn(b, KEY) == null);
    shipments.lift();
  }

  private void fillAndEmptyC() {
    // Writes that share commits lie close together.
    var puts = new LinkedHashMap<String, Operation>();
    for (int i = 0; i < KEYS; i++) {
      puts.put("key" + i, startPut(client, "key" + i));
    }
    puts.values().forEach(this::saved);
    puts.keySet().forEach(key -> values.put(key, read(a, b, key)));
    c.crash();
    await(() -> a.sealedPartitions() == PARTITIONS && b.sealedPartitions() == PARTITIONS);
    dataOf(c).wipeAllBut(SpareMap.FILE);
  }

  private Gate startCUpToItsShipments() {
    fillAndEmptyC();
    Gate shipments = stop(Gate.body(Body.Shipment.class));
    c.start();
    return shipments.awaitCatch();
  }

  private Gate stopFences() {
    return stop(Gate.exchange(call -> call.standing().presence().fenced())).from(c);
  }

  private void assertEndsWithEveryValue() {
    awaitWhole(c);
    values.forEach((key, value) -> assertThat(valueOn(c, key)).isEqualTo(value));
    values.forEach(this::assertEveryPairReads);
  }
}
