package io.steadytail.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.engine.Group;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.peer.Body;
import io.steadytail.sim.cluster.Blueprint;
import io.steadytail.sim.cluster.Listings;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Only A has synced a transaction, a peer copies one of its keys, and A's disk is lost (S13). */
class HalfTransactionScenariosTest extends TransactionScene {
  @Override
  Blueprint blueprint() {
    return super.blueprint().withPageBytes(40);
  }

  @Scenario
  void aReadThatCopiesOneKeyFromTheOnlyDiskLeavesNoHalfWhenThatIsLost() {
    List<Gate> gates = storeOnlyOnA(appending(X));

    assertThat(read(a, c, X)).isNotEqualTo(oldX);
    loseA(gates);

    assertThat(read(b, c, Y)).isNotEqualTo(oldY);
  }

  @Scenario
  void aCatchUpThatLosesTheOnlyDiskLeavesNoHalf() {
    List<Gate> gates = storeOnlyOnA(List.of(new Command.Delete(null, false)));
    List.of(a, b, c).forEach(SimNode::cutPower);
    gates.forEach(Gate::lift);
    Gate values = stop(Gate.body(Body.Fetch.class));

    List.of(a, b, c).forEach(SimNode::start);
    await(() -> b.hasStarted() && valueOn(b, X) == null);
    loseA(List.of(values));

    assertThat(read(b, c, X)).isNull();
    assertThat(read(b, c, Y)).isNotEqualTo(oldY);
  }

  @Scenario
  void aBaseThatOnlyTheSameDiskHasComesWithTheResults() {
    Gate repair = stopRepair();
    String lone = putOnlyOn(a, X);
    List<Gate> gates = storeOnlyOnA(List.of());

    assertThat(read(a, c, Y)).isNotEqualTo(oldY);
    repair.lift();
    loseA(gates);

    assertThat(read(b, c, X)).isEqualTo(lone);
  }

  @Scenario
  void noReadReturnsAResultThatARestartedSecondHasOnlyPassed() {
    storeOnlyOnA(appending(X));
    String lone = valueOn(a, X);
    stop(Gate.body(Body.Fetch.class));
    stop(Gate.body(Body.Bundle.class));
    restart(b);
    assertNeedsNoOperator(b);
    putOnlyOn(b, X);

    Operation read = finish(newClient().get(X, false, Duration.ofMillis(300), NOTHING));

    assertRefused(read);
    assertThat(valueOn(a, X)).isEqualTo(lone);
  }

  @Scenario
  void aLateReadReturnsNoResultThatTheThirdHasOnlyPassed() {
    SimClient reader = newClient();
    Gate late = stop(Request.Read.class).from(reader).to(a, c);
    Gate settling = stop(Request.Settle.class);
    Operation read = reader.get(X, true, PATIENT, NOTHING);
    pass(300); // B has answered.
    List<Gate> gates = storeOnlyOnA(appending(X));
    String plain = putOnlyOn(c, X);
    late.deliver();
    pass(20);
    settling.deliver();

    assertThat(saved(read).value()).isEqualTo(plain);
    gates.forEach(Gate::lift);
  }

  @Scenario
  void healingAfterCrashedProcessesLeavesNoHalf() {
    cluster.keepEndMarks();
    List.of(a, b, c).forEach(this::restart);
    awaitWhole(a, b, c);

    assertHealsWholeAfter(SimNode::crash);
  }

  @Scenario
  void healingWithSnapshotsRuledOutLeavesNoHalf() {
    cluster.ruleOutSnapshots();

    assertHealsWholeAfter(SimNode::cutPower);
  }

  private void assertHealsWholeAfter(Consumer<SimNode> fault) {
    List<Gate> gates = storeOnlyOnA(appending(X));
    assertThat(read(a, c, X)).isNotEqualTo(oldX);

    List.of(a, b, c).forEach(fault);
    gates.forEach(Gate::lift);
    wipeShards(a);
    List.of(b, c).forEach(SimNode::start);
    awaitWhole(a, b, c);

    assertThat(read(a, b, Y)).isNotEqualTo(oldY);
  }

  @Scenario
  void aNewcomerIsGivenNothingThatTheMembersMayGoOnWithout() {
    SimNode newcomer = cluster.addNode();
    awaitWhole(newcomer);
    await(() -> cluster.map().named(newcomer.name()) != null);
    storeOnlyOnA(List.of(new Command.Delete(null, false)));
    AtomicInteger listings = count(Gate.body(Body.ListChanges.class), newcomer, a);
    cluster.operator().remove(c);

    await(() -> listings.get() > 0);
    pass(300);

    assertThat(entryOn(newcomer, X)).matches(held -> held == null || !held.isTombstone());
    assertThat(valueOn(newcomer, Y)).isIn(null, oldY);
  }

  @AlsoWithoutSnapshots
  void aTransactionThatOutlivesItsEntryIsNotAppliedAgain() {
    List<Gate> gates = sendAndStoreOnlyOnA(appending(X));
    Gate repeats = stop(Request.Change.class);
    String once = read(a, c, X);

    b.cutPower();
    wipeShards(a);
    b.start();
    gates.forEach(Gate::lift);
    if (!isWithoutSnapshots) {
      vouchForRestartsBeside(a, b);
    }
    awaitWhole(a, b, c);
    repeats.lift();
    pass(1000);

    lastWriter.crash();
    assertThat(read(a, b, X)).isEqualTo(once).isNotEqualTo(oldX);
  }

  @Scenario
  void aCollectionThatIsCopiedInPartsComesWithTheOtherKey() {
    String set = "{" + KEY + "}set";
    String members = IntStream.range(0, 60).mapToObj(i -> " member-" + i).collect(joining());
    saved(client.change(set, List.of(Listings.typed("SADD" + members)), PATIENT, NOTHING));
    Gate missed = stop(DECIDED).to(c);
    stopRepair();
    stop(OFFER).to(c);
    saved(client.change(set, List.of(Listings.typed("SADD missed")), PATIENT, NOTHING));
    Gate parts = stop(Gate.body(Body.FetchPart.class));
    SimClient reader = newClient();
    stop(Request.class).from(reader).to(b);
    reader.get(set, true, PATIENT, NOTHING);
    parts.awaitCatch();
    stop(OFFER).from(b, c);
    missed.to(b, c);
    SimClient writer = newClient();
    writer
        .transaction()
        .on(set, List.of(Listings.typed("SADD last")))
        .on(Y, appending(Y))
        .send(PATIENT, NOTHING);
    await(() -> !oldY.equals(valueOn(a, Y)));

    parts.deliver();
    await(() -> entryOn(c, set).version().equals(entryOn(a, set).version()));

    assertThat(valueOn(c, Y)).isNotEqualTo(oldY);
  }

  @Scenario
  void theFirstOfSeveralBatchesHasWhatOnlyOneDiskHas() {
    stopRepair();
    saved(appendToBoth());
    for (int i = 0; i < Group.MAX_ITEMS - 1; i++) {
      client.put("{" + KEY + "}" + i, 20, Expiry.NEVER, PATIENT, NOTHING);
      pass(i % 20 == 0 ? 5 : 0);
    }
    await(client::isIdle);
    oldX = valueOn(a, X);
    oldY = valueOn(a, Y);
    storeOnlyOnA(appending(X));
    // Bases go first. All that follows the first batch with a result is lost.
    var hasSentAResult = new AtomicBoolean();
    Gate later =
        stop(
            Gate.exchange(
                call ->
                    call.body() instanceof Body.Bundle bundle
                        && hasSentAResult.getAndSet(
                            hasSentAResult.get()
                                || bundle.items().stream()
                                    .map(item -> new String(item.key(), UTF_8))
                                    .anyMatch(List.of(X, Y)::contains))));

    tryRead(a, c, X);
    later.awaitCatch();

    assertThat(List.of(valueOn(c, X), valueOn(c, Y))).doesNotContain(oldX, oldY);
  }

  /** Its coordinator gives up, so the transaction may take effect or not, but only as a whole. */
  private List<Gate> storeOnlyOnA(List<Command> onX) {
    List<Gate> gates = sendAndStoreOnlyOnA(onX);
    lastWriter.crash();
    return gates;
  }

  private List<Gate> sendAndStoreOnlyOnA(List<Command> onX) {
    List<Gate> gates =
        List.of(stopRepair(), stop(OFFER).from(b, c), stop(OFFER).to(c), stop(DECIDED));
    send(onX);
    gates.getLast().awaitCatch();
    await(() -> !oldY.equals(valueOn(a, Y)));
    return gates;
  }

  private void loseA(List<Gate> gates) {
    pass(20);
    List.of(a, b, c).forEach(SimNode::cutPower);
    gates.forEach(Gate::lift);
    wipeShards(a);
    List.of(b, c).forEach(SimNode::start);
    vouchForRestartsBeside(a, b, c);
    awaitWhole(a, b, c);
  }
}
