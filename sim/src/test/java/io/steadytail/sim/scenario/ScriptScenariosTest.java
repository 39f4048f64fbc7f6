package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.sim.cluster.Blueprint;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimScripts;
import io.steadytail.sim.history.Operation;
import io.steadytail.sim.history.Operation.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;

/** A round waits for its scripts, and each runs on what the one before it left (C13). */
class ScriptScenariosTest extends RoundScene {
  private static final int CLIENTS = 6;
  private static final int CALLS = 5;

  private record Appended(Operation operation, int bytes) {}

  private final List<Appended> appends = new ArrayList<>();
  private int runs;

  @Override
  Blueprint blueprint() {
    return super.blueprint()
        .withInterpreter(
            (job, loop, then) -> {
              runs++;
              SimScripts.INTERPRETER.run(job, loop, then);
            });
  }

  @BothWays
  @RepeatedTest(6)
  void scriptsThroughManyCoordinatorsShareRoundsAndEachAppliesOnce() {
    int bytes = putBytes();
    AtomicInteger proposals = count(PROPOSAL.or(DECIDED), a, b);
    appendAtOnce(Stream.generate(this::newClient).limit(CLIENTS).toList());
    assertThat(proposals.get()).isLessThanOrEqualTo(2 * CLIENTS);
    assertEveryPairReads(bytes + bytesSaved());
  }

  @RepeatedTest(3)
  void aScriptThatIsNotConfirmedLeavesNoMarkOnThoseAfterIt() {
    int bytes = putBytes();
    List<SimClient> clients = Stream.generate(this::newClient).limit(CLIENTS).toList();
    stop(Request.Confirm.class).from(clients.getFirst());
    stop(Request.Confirm.class).from(clients.getLast());
    appendAtOnce(clients);
    assertEveryPairReads(bytes + bytesSaved());
  }

  /** It might reply otherwise than its coordinator was shown, and be left out too. */
  @RepeatedTest(3)
  void aScriptBeforeARequestThatIsNotConfirmedDoesNotRunAgain() {
    int bytes = putBytes();
    Write silent = holdAppend(a);
    Gate unconfirmed = stop(Request.Confirm.class).from(silent.client());
    Gate tried = stop(Request.Change.class).from(client);
    Command append = new Command.Append(client.newValue(KEY, 20));
    Operation script = client.script(KEY, List.of(append), PATIENT, NOTHING);
    tried.awaitCatch();
    // Both queue behind this round, and so share the next.
    Gate promises = stop(PROMISE);
    Write first = startAppend(a);
    promises.awaitCatch();
    tried.deliver();
    pass(2);
    silent.release();
    pass(2);
    promises.deliver();
    unconfirmed.awaitCatch();
    assertThat(script.hasEnded()).isFalse();
    runs = 0;

    saved(script);

    assertThat(runs).as("runs since the roll call").isZero();
    assertEveryPairReads(bytes + first.bytes() + append.bytes());
  }

  @RepeatedTest(3)
  void aScriptThatChangesNothingNeedsNoProposal() {
    int bytes = putBytes();
    AtomicInteger proposals = count(PROPOSAL, a, b);
    SimClient client = newClient();
    List<Operation> looks = new ArrayList<>();
    for (int call = 0; call < CALLS; call++) {
      looks.add(client.script(KEY, List.of(new Command.Look(true)), PATIENT, NOTHING));
      await(client::isIdle);
    }
    assertThat(looks)
        .filteredOn(look -> look.result() == Result.OK)
        .isNotEmpty()
        .allMatch(look -> look.found().valueBytes() == bytes);
    assertThat(proposals).hasValue(0);
  }

  @RepeatedTest(3)
  void aReplyThatOutgrowsItsRoomAfterItsTrialLeavesTheKeyAsItWas() {
    SimClient client = newClient();
    Gate tried = stop(Request.Change.class).from(client);
    Operation take =
        client.script(
            KEY,
            List.of(new Command.Append(client.newValue(KEY, 20)), new Command.Look(true)),
            PATIENT,
            NOTHING);
    tried.awaitCatch();
    Write grown =
        hold(a, writer -> new Command.Append(writer.newValue(KEY, SimScripts.REPLY_BYTES)))
            .release();
    saved(grown.operation());
    tried.deliver();
    assertRefused(finish(take));
    assertEveryPairReads(grown.bytes());
  }

  private void appendAtOnce(List<SimClient> clients) {
    for (SimClient client : clients) {
      for (int call = 0; call < CALLS; call++) {
        Command append = new Command.Append(client.newValue(KEY, 20));
        appends.add(
            new Appended(client.script(KEY, List.of(append), PATIENT, NOTHING), append.bytes()));
      }
    }
    await(() -> clients.stream().allMatch(SimClient::isIdle));
  }

  private int bytesSaved() {
    List<Appended> saved =
        appends.stream().filter(each -> each.operation().result() == Result.OK).toList();
    assertThat(saved).hasSizeGreaterThan(CALLS);
    return saved.stream().mapToInt(Appended::bytes).sum();
  }
}
