package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.peer.Body;
import io.steadytail.sim.history.Operation;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** A round's promises stand in for a request's read only where they show as much (C12). */
class UnreadScenariosTest extends RoundScene {
  @Scenario
  void anAppendNeedsNoReadAndNoPeersCopy() {
    int first = putOnAllThree();
    stop(Request.Read.class);
    stop(Gate.exchange(call -> call.body() instanceof Body.Promise promise && !promise.bare()));

    assertThat(foundBy(holdUnreadAppend(a).release())).isEqualTo(first);
  }

  @Scenario
  void twoPromisesWithoutTheirValuesAreNoQuorum() {
    saved(client.put(KEY, 20, new Expiry.After(30_000), PATIENT, NOTHING));
    pass(20);
    Write append = holdAppend(a);
    dataOf(a).hang(true);
    Gate stores = stop(Request.Write.class).to(b, c);
    Operation put = startPut(client, KEY);
    stores.awaitCatch();
    pass(3);
    append.release();
    pass(30);
    dataOf(a).hang(false);
    stores.deliver();

    saved(put);
    assertThat(foundBy(append)).isPositive();
  }

  @BothWays
  @RepeatedTest(10)
  void itWaitsForAFailedWriteThatNeitherPromiseHolds() {
    putOnAllThree();
    Gate repair = stopRepair();
    int failed = lengthOf(putOnlyOn(a, KEY));
    stop(STEP).to(a);
    Write append = holdUnreadAppend(b).release();
    pass(50);
    repair.lift();

    assertThat(foundBy(append)).isEqualTo(failed);
  }

  @Scenario
  void aPlainWriteThatOnlyOnePromiseHoldsSendsItBack() {
    putOnAllThree();
    stopRepair();
    Gate unheard = stop(Request.class).from(client).to(c);
    putOnlyOn(a, KEY);
    unheard.lift();
    stop(STEP).to(b);
    Write append = holdUnreadAppend(a);
    stop(Request.Read.class).from(append.client());
    append.release();
    pass(30);

    assertThat(recordOn(a)).isNull();
  }

  /** From model: any_mark. */
  @BothWays
  @RepeatedTest(10)
  void aCopyThatArrivesAfterItsReceiptWasDroppedIsNotAppliedAgain() {
    int bytes = putOnAllThree();
    stopRepair();
    Gate first = stop(Request.Change.class).from(client).to(a);
    Gate copy = stop(Request.Change.class).from(client).to(b);
    stop(Request.Change.class).from(client).to(c);
    Command once = new Command.Append(client.newValue(KEY, 20));
    client.change(KEY, List.of(once), PATIENT, NOTHING);
    copy.awaitCatch();
    Gate answer = stop(Reply.Changed.class).to(client);
    first.deliver();
    answer.awaitCatch();
    client.loop().pause();
    bytes += once.bytes();
    for (int i = 0; i <= blueprint().replica().receipts(); i++) {
      bytes += append(a).bytes();
    }
    copy.deliver();
    client.loop().resume();
    pass(100);

    assertEveryPairReads(bytes);
  }

  @Scenario
  void oneThatChangesNothingLeavesNoRecord() {
    putOnAllThree();
    saved(client.change(KEY, List.of(new Command.Add(1)), PATIENT, NOTHING));
    pass(20);

    assertThat(recordOn(a)).isNull();
  }

  private int putOnAllThree() {
    String value = put(KEY);
    await(() -> cluster.members().stream().allMatch(node -> value.equals(valueOn(node, KEY))));
    return lengthOf(value);
  }
}
