package io.steadytail.sim.scenario;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.client.Expiry;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.history.History;
import io.steadytail.sim.history.Operation;
import io.steadytail.sim.history.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * {@code MSET} and {@code MGET} work key by key. These scenarios declare them atomic, to show that
 * the check across keys tells the histories where that matters from those where it doesn't.
 */
class SeveralKeysScenariosTest extends Scene {
  private static final List<String> KEYS = List.of("{trip}fare", "{trip}tip", "{trip}toll");
  private static final Duration HASTY = Duration.ofMillis(40);

  @Scenario
  void requestsThatOverlapNoOtherAreAtomicAmongRacingAndFailingWrites() {
    List<SimClient> racers = Stream.generate(this::newClient).limit(4).toList();
    RandomGenerator random = cluster.world().random();
    for (int round = 0; round < 20; round++) {
      if (round % 5 == 0) {
        restart(cluster.members().get(random.nextInt(3)));
      }
      List<Operation> racing = new ArrayList<>();
      for (int i = 0; i < 8; i++) {
        racing.add(race(racers.get(i % 4), KEYS.get(random.nextInt(3)), random));
      }
      racing.forEach(this::finish);
      awaitWhole(a, b, c);
      history().declareTransaction(allSaved(putAll()));
      history().declareTransaction(allSaved(getAll()));
    }
    history().check();
  }

  private Operation race(SimClient racer, String key, RandomGenerator random) {
    return switch (random.nextInt(4)) {
      case 0 -> racer.get(key, true, HASTY, NOTHING);
      case 1 -> racer.put(key, 20, Expiry.NEVER, HASTY, NOTHING);
      case 2 -> racer.delete(key, HASTY, NOTHING);
      default -> racer.change(key, List.of(new Command.Delete(null, true)), HASTY, NOTHING);
    };
  }

  @Scenario
  void aReadInTheMiddleOfAWriteIsNotAtomic() {
    List<Operation> reads = new ArrayList<>();
    whileOneKeyIsUnwritten(() -> reads.addAll(allSaved(getAll())));
    history().declareTransaction(reads);
    assertRejected();
  }

  @Scenario
  void aCopyFromTheMiddleOfAWriteIsNoCut() {
    List<Operation> copy = new ArrayList<>();
    List<Operation> reads = new ArrayList<>();
    whileOneKeyIsUnwritten(() -> reads.addAll(allSaved(getAll())));
    for (Operation read : reads) {
      copy.add(history().observe("copier", read.key(), 0, read.value()));
      copy.getLast().found(read.found(), 0);
    }
    history().declareCut(copy);
    assertRejected();
  }

  /** Key by key that history is right. The write is then declared a transaction. */
  private void whileOneKeyIsUnwritten(Runnable meanwhile) {
    Gate late = stop(message -> message instanceof Request.Write write && isLast(write));
    List<Operation> puts = putAll();
    saved(puts.getFirst());
    meanwhile.run();
    late.deliver();
    allSaved(puts);
    history().check();
    history().declareTransaction(puts);
  }

  private static boolean isLast(Request.Write write) {
    return new String(write.item().key(), ISO_8859_1).equals(KEYS.getLast());
  }

  private void assertRejected() {
    assertThatThrownBy(history()::check)
        .isInstanceOf(Violation.class)
        .hasMessageContaining("not serializable");
    KEYS.forEach(history()::excuseLoss);
    KEYS.forEach(this::put);
  }

  private List<Operation> putAll() {
    return KEYS.stream().map(key -> startPut(client, key)).toList();
  }

  private List<Operation> getAll() {
    return KEYS.stream().map(key -> client.get(key, true, PATIENT, NOTHING)).toList();
  }

  private List<Operation> allSaved(List<Operation> operations) {
    operations.forEach(this::saved);
    return operations;
  }

  private History history() {
    return cluster.history();
  }
}
