package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** {@code FLUSHDB} is a later write of every key, so no write that failed before it turns up. */
class FlushScenariosTest extends RoundScene {
  private static final Duration BRIEF = Duration.ofMillis(300);

  @Scenario
  void aFailedPutThatOnlyTheThirdReplicaHoldsIsDeleted() {
    Gate repair = stopRepair();
    putOnlyOn(a, KEY);
    flushWithout(a);
    repair.lift();

    assertEveryPairReads(KEY, null);
  }

  /** A read of the key would hear from all three, and find it absent. */
  @Scenario
  void aFailedPutThatOneVoterListsIsDeleted() {
    Gate repair = stopRepair();
    putOnlyOn(a, KEY);
    flushWithout(c);
    repair.lift();

    assertEveryPairReads(KEY, null);
  }

  @Scenario
  void failedPutsOnADeadNodeAreDeletedFromEveryPage() {
    Gate repair = stopRepair();
    List<String> keys = IntStream.range(0, 12).mapToObj(i -> "failed" + i).toList();
    putMany("saved", 30, 20);
    Gate stores = stop(Request.Write.class).to(b, c);
    keys.stream()
        .map(key -> client.put(key, 20, Expiry.NEVER, BRIEF, NOTHING))
        .toList()
        .forEach(this::finish);
    stores.lift();
    a.crash();
    repair.lift();
    awaitSeal(b, c);

    assertThat(flushWithout(a)).hasSize(42).containsAll(keys);
    a.start();
    awaitWhole(a);
    keys.forEach(key -> assertEveryPairReads(key, null));
  }

  @Scenario
  void itIsRefusedWhileFailedPutsCannotAllBeNamed() {
    Gate repair = stopRepair();
    Gate stores = stop(Request.Write.class).to(b, c);
    IntStream.range(0, 300)
        .mapToObj(i -> client.put("failed" + i, 20, Expiry.NEVER, BRIEF, NOTHING))
        .toList()
        .forEach(put -> await(put::hasEnded));
    stores.lift();
    a.crash();
    repair.lift();
    awaitSeal(b, c);
    b.crash();
    restart(c);
    b.start();
    awaitWhole(b, c);

    assertThat(listToDelete(client)).isNull();
    a.start();
    awaitWhole(a);
    pass(5000);
    assertThat(listToDelete(client)).isNotEmpty();
  }

  @Scenario
  void aFailedConditionalWriteThatOnlyItsProposerAcceptedIsDeleted() {
    Gate cut = failAnAppendOnA();
    flushWithout(a);
    cut.lift();
    pass(5000);

    assertEveryPairReads(KEY, null);
  }

  /** The other two have forgotten their promises by then. */
  @Scenario
  void soIsOneWhoseProposerHasLongBeenAway() {
    Gate cut = failAnAppendOnA();
    pass(5000);
    flushWithout(a);
    cut.lift();
    pass(5000);

    assertEveryPairReads(-1);
  }

  @Scenario
  void soIsOneOfADeletedKeyThoughTheOtherTwoRestart() {
    put(KEY);
    delete(KEY);
    Gate cut = failAnAppendOnA();
    awaitSeal(b, c);
    b.crash();
    restart(c);
    b.start();
    awaitWhole(b, c);
    flushWithout(a);
    cut.lift();
    awaitWhole(a);
    pass(5000);

    assertEveryPairReads(-1);
  }

  @Scenario
  void aRoundThatStallsOnceItIsConfirmedCreatesNoKeyAfterTheFlush() {
    SimClient writer = newClient();
    stop(Request.Change.class).from(writer).to(b, c);
    Gate confirmation = stop(Request.Confirm.class).from(writer);
    Operation append =
        writer.change(KEY, List.of(new Command.Append(writer.newValue(KEY, 20))), BRIEF, NOTHING);
    confirmation.awaitCatch();
    assertThat(finish(append).result()).isEqualTo(Operation.Result.UNCERTAIN);

    assertThat(flushWithout(a)).containsExactly(KEY);
    confirmation.deliver();
    pass(5000);
    assertEveryPairReads(-1);
  }

  @Scenario
  void aTraceIsListedBeforeItsSync() {
    Write append = holdAppend(a);
    Gate proposals = stop(PROPOSAL);
    cluster.members().forEach(node -> dataOf(node).hang(true));
    append.release();
    proposals.awaitCatch();
    stop(Request.Scan.class).to(a);

    assertThat(listToDelete(client)).containsExactly(KEY);
    cluster.members().forEach(node -> dataOf(node).hang(false));
  }

  /** Returns what then keeps A from its peers. */
  private Gate failAnAppendOnA() {
    SimClient writer = newClient();
    stop(Request.Change.class).from(writer).to(b, c);
    Gate proposals = stop(PROPOSAL).from(a);
    Operation append =
        writer.change(KEY, List.of(new Command.Append(writer.newValue(KEY, 20))), BRIEF, NOTHING);
    proposals.awaitCatch();
    Gate cut = stop(PeerMessage.class).across(a);
    proposals.lift();
    assertThat(finish(append).result()).isEqualTo(Operation.Result.UNCERTAIN);
    assertThat(recordOn(a)).isNotNull();
    return cut;
  }

  private Set<String> flushWithout(SimNode unheard) {
    SimClient flusher = newClient();
    stop(Request.Scan.class).from(flusher).to(unheard);
    Set<String> keys = listToDelete(flusher);
    keys.forEach(this::delete);
    return keys;
  }

  private Set<String> listToDelete(SimClient lister) {
    var keys = new CompletableFuture<Set<String>>();
    lister.scanToDelete(5, Duration.ofSeconds(1), keys::complete);
    await(keys::isDone);
    return keys.join();
  }
}
