package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.sim.history.Operation;
import io.steadytail.sim.history.Operation.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** What a client asks for while A's disk hangs and B is stopped, so that only C can store. */
class OneWorkingDiskScenariosTest extends Scene {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final int CALLS = 200;

  private int requests;

  @Scenario
  void aWriteWithoutAQuorumHardlyAsksAgain() {
    leaveOnlyC();
    offer(this::startWrite);

    List<Operation> writes = offer(this::startWrite);

    assertThat(writes).allMatch(write -> write.result() == Result.REFUSED);
    assertThat(requests).as("requests for %d writes", CALLS).isLessThan(7 * CALLS);
    dataOf(a).hang(false);
  }

  @Scenario
  void aWriteThatCanWaitForTheStoppedNodeIsSaved() {
    leaveOnlyC();
    offer(this::startWrite);
    offer(this::startWrite);
    List<Operation> writes = new ArrayList<>();

    b.start();
    for (int millis = 0; millis < 2_000; millis += 10) {
      writes.add(startWrite(millis));
      pass(10);
    }

    await(() -> writes.stream().allMatch(Operation::hasEnded));
    assertThat(writes).allMatch(write -> write.result() == Result.OK);
    dataOf(a).hang(false);
  }

  @Scenario
  void aReadByProxyTakesTwoRequests() {
    String value = put(KEY);
    leaveOnlyC();
    saved(startRead());

    List<Operation> reads = offer(_ -> startRead());

    assertThat(reads).allMatch(read -> value.equals(read.value()));
    assertThat(requests).as("requests for %d reads", CALLS).isLessThan(CALLS * 21 / 10);
    dataOf(a).hang(false);
  }

  /** Were C's disk lost now, the value would be gone after it had been read. */
  @Scenario
  void aRememberedProxyDoesNotAnswerForAWriteThatOnlyItHolds() {
    leaveOutA();
    stop(Request.Write.class).to(a, b);
    Gate late = stop(Request.Write.class).to(c);
    startPut(newClient(), KEY);
    late.awaitCatch();
    stopB();
    saved(startRead());

    late.deliver();
    pass(10);

    assertRefused(finish(startRead()));
    dataOf(a).hang(false);
  }

  @Scenario
  void aProxyIsForgottenOnceThePartnerVotes() {
    leaveOnlyC();
    saved(startRead());
    b.start();
    awaitWhole(b);
    offer(_ -> startRead());

    List<Operation> reads = offer(_ -> startRead());

    assertThat(reads).allMatch(read -> read.result() == Result.OK);
    assertThat(requests).as("requests for %d reads", CALLS).isLessThan(CALLS * 22 / 10);
    dataOf(a).hang(false);
  }

  private void leaveOnlyC() {
    leaveOutA();
    stopB();
  }

  private void leaveOutA() {
    dataOf(a).hang(true);
    put("other");
    awaitSeal(b, c);
  }

  private void stopB() {
    b.stop();
    await(() -> !b.isRunning());
    cluster
        .network()
        .addFilter(
            (_, _, message, _) -> {
              requests += message instanceof Request.Read ? 1 : 0;
              return true;
            });
  }

  private Operation startWrite(int number) {
    return client.put("key" + number, 20, Expiry.NEVER, TIMEOUT, NOTHING);
  }

  private Operation startRead() {
    return client.get(KEY, true, TIMEOUT, NOTHING);
  }

  /** Makes calls for four seconds, and counts their requests until all have ended. */
  private List<Operation> offer(IntFunction<Operation> call) {
    requests = 0;
    List<Operation> calls = new ArrayList<>();
    for (int number = 0; number < CALLS; number++) {
      calls.add(call.apply(number));
      pass(20);
    }
    await(() -> calls.stream().allMatch(Operation::hasEnded));
    return calls;
  }
}
