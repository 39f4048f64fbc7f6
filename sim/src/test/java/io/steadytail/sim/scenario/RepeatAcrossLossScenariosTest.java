package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation.Result;
import io.steadytail.testkit.SimDisk.Snapshot;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/**
 * A and B apply an append, and its answer is lost. A read brings C the result without its receipt.
 * A and B then lose theirs, and the coordinator's repeat arrives (C6).
 */
class RepeatAcrossLossScenariosTest extends RoundScene {
  private Write append;
  private int onceBytes;
  private Gate repeats;

  @BothWays
  @RepeatedTest(10)
  void anAcceptedLossEndsItUncertain() {
    applyAndStopAAndB();

    acceptTheLossOfAAndB();

    assertAppliedOnce();
  }

  @BothWays
  @RepeatedTest(10)
  void soDoesALaterOne() {
    acceptTheLossOfAAndB();
    applyAndStopAAndB();

    acceptTheLossOfAAndB();

    assertAppliedOnce();
  }

  @BothWays
  @RepeatedTest(10)
  void soDoOldCopiesThatAreAdoptedByForce() {
    applyAndAdoptOlderCopies();

    assertAppliedOnce();
  }

  /** The map does not count this loss, so its mark brings no leap. */
  @BothWays
  @RepeatedTest(10)
  void alsoAfterAnEarlierLoss() {
    acceptTheLossOfAAndB();
    applyAndAdoptOlderCopies();
    assertAppliedOnce();
  }

  @BothWays
  @RepeatedTest(10)
  void orAfterAnEarlierAdoption() {
    applyAndAdoptOlderCopies();
    assertAppliedOnce();
    applyAndAdoptOlderCopies();
    assertAppliedOnce();
  }

  private void applyAndAdoptOlderCopies() {
    put("kept");
    pass(500);
    Snapshot ofA = dataOf(a).snapshot();
    Snapshot ofB = dataOf(b).snapshot();
    applyAndStopAAndB();
    c.crash();
    List.of(a, b, c).forEach(SimNode::vouchForFiles);
    rollBack(a, ofA);
    rollBack(b, ofB);
    c.start();
    awaitWhole(a, b, c);
  }

  private void applyAndStopAAndB() {
    int baseBytes = putBytes();
    List<Gate> gates = List.of(stopRepair(), stop(STEP).to(c));
    append = holdAppend(a);
    onceBytes = baseBytes + append.bytes();
    Gate answer = stop(Reply.Changed.class).to(append.client());
    append.release();
    answer.awaitCatch();
    repeats = stop(Request.Change.class).from(append.client());
    assertThat(lengthRead(a, c)).isEqualTo(onceBytes);
    assertThat(entryOn(c, KEY).valueBytes()).isEqualTo(onceBytes);
    assertThat(recordOn(c)).isNull();
    List.of(a, b).forEach(SimNode::crash);
    answer.lift();
    gates.forEach(Gate::lift);
  }

  private void acceptTheLossOfAAndB() {
    List.of(a, b).forEach(this::wipeShards);
    List.of(a, b).forEach(this::awaitVoteOrDemand);
    cluster.operator().acceptLoss(List.of(a, b));
    awaitWhole(a, b, c);
  }

  private void assertAppliedOnce() {
    assertThat(append.operation().hasEnded()).isFalse();
    repeats.lift();
    finish(append.operation());
    assertThat(entryOn(a, KEY).valueBytes()).as("applied once").isEqualTo(onceBytes);
    assertThat(append.operation().result()).isEqualTo(Result.UNCERTAIN);
  }
}
