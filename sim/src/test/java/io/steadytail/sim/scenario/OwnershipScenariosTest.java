package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.CoordinatorSettings;
import io.steadytail.client.Ownership;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.history.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;

/**
 * A writer is replaced while its writes still have time left. Each answer of its {@link Ownership}
 * is what was true when it asked, and may come late.
 */
class OwnershipScenariosTest extends Scene {
  private final List<CompletableFuture<Boolean>> lateYeses = new ArrayList<>();
  private SimClient owner;
  private boolean isReplaced;

  @BeforeEach
  void startTheOwner() {
    awaitOpen();
    owner = cluster.newClient(CoordinatorSettings.defaults().withOwnership(this::isStillHeld));
    await(owner::hasMap);
  }

  @Scenario
  void aPutThatGetsItsVersionAfterTheTakeoverIsRefused() {
    Gate requests = stop(Request.class).from(owner);
    Operation late = startPut(owner, KEY);
    requests.awaitCatch();
    isReplaced = true;
    String later = put(KEY);
    requests.lift();

    assertRefused(finish(late));
    assertEveryPairReads(KEY, later);
  }

  @Scenario
  void aConditionalWriteThatGetsItsRoundAfterTheTakeoverIsRefused() {
    Gate requests = stop(Request.Change.class).from(owner);
    Operation late = startAppend();
    requests.awaitCatch();
    isReplaced = true;
    String later = put(KEY);
    requests.lift();

    assertRefused(finish(late));
    assertEveryPairReads(KEY, later);
  }

  @Scenario
  void aPutWhoseYesComesLateRanksBelowTheSuccessors() {
    Operation late = startPut(owner, KEY);
    replaceOnceItHasAsked();
    String later = put(KEY);
    sayYes();

    finish(late);
    assertEveryPairReads(KEY, later);
  }

  /** The successor's request makes the first round go on without the owner's. */
  @BothWays
  @RepeatedTest(10)
  void aYesForOneRoundConfirmsNoLaterRound() {
    Operation late = startAppend();
    replaceOnceItHasAsked();
    var append = new Command.Append(client.newValue(KEY, 20));
    saved(client.change(KEY, List.of(append), PATIENT, NOTHING));
    sayYes();

    assertRefused(finish(late));
  }

  @Scenario
  void aKeyThatALatePutWouldCreateIsListedForTheSuccessor() {
    Operation late = startPut(owner, KEY);
    replaceOnceItHasAsked();
    assertThat(listToDelete()).containsExactly(KEY);
    delete(KEY);
    sayYes();

    finish(late);
    assertEveryPairReads(KEY, null);
  }

  /** The restarts forget the reservation, so the successor has nothing to delete. */
  @Scenario
  void aYesUnderOneFenceStoresNothingUnderTheNext() {
    Operation late = startPut(owner, KEY);
    replaceOnceItHasAsked();
    Gate requests = stop(Request.class).from(owner);
    cluster.members().forEach(this::restart);
    awaitWhole(a, b, c);
    assertThat(listToDelete()).isEmpty();
    requests.lift();
    sayYes();

    finish(late);
    assertEveryPairReads(KEY, null);
  }

  @Scenario
  void anOwnersWritesAreSaved() {
    for (int i = 0; i < 2; i++) {
      Operation write = i == 0 ? startPut(owner, KEY) : startAppend();
      while (!write.hasEnded()) {
        sayYes();
        pass(5);
      }
      saved(write);
    }
  }

  /** A no would make the write forbidden, which the simulator takes for a node's mistake. */
  private CompletableFuture<Boolean> isStillHeld() {
    if (isReplaced) {
      return CompletableFuture.failedFuture(new IllegalStateException(Ownership.LOST));
    }
    lateYeses.add(new CompletableFuture<>());
    return lateYeses.getLast();
  }

  private void replaceOnceItHasAsked() {
    await(() -> !lateYeses.isEmpty());
    isReplaced = true;
  }

  private void sayYes() {
    lateYeses.forEach(answer -> answer.complete(true));
  }

  private Operation startAppend() {
    var append = new Command.Append(owner.newValue(KEY, 20));
    return owner.change(KEY, List.of(append), PATIENT, NOTHING);
  }

  private Set<String> listToDelete() {
    var listed = new AtomicReference<Set<String>>();
    client.scanToDelete(10, PATIENT, listed::set);
    await(() -> listed.get() != null);
    return listed.get();
  }
}
