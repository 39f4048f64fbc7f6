package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Interpreter;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.sim.cluster.Blueprint;
import io.steadytail.sim.cluster.SimTransaction;
import io.steadytail.sim.history.Operation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A transaction that waits for one of its keys leaves its others free. */
class SlowTransactionScenariosTest extends Scene {
  private static final String X = "{" + KEY + "}x";
  private static final String Y = "{" + KEY + "}y";
  private static final Duration PROMPT = Duration.ofMillis(20);

  private final List<Runnable> refusals = new ArrayList<>();

  /** The replicas' Lua answers only when the scenario lets it. */
  @Override
  Blueprint blueprint() {
    Interpreter stalled =
        (job, loop, then) ->
            refusals.add(() -> loop.execute(() -> then.accept(job.refused("slow"))));
    return super.blueprint().withInterpreter(stalled);
  }

  @Scenario
  void whileItWaitsForAScript() {
    Operation script = newClient().script(X, appending(X), PATIENT, NOTHING);
    await(() -> !refusals.isEmpty());
    Operation both = appendToBoth();
    pass(5);

    saved(client.change(Y, appending(Y), PROMPT, NOTHING));

    assertThat(both.hasEnded()).isFalse();
    refusals.forEach(Runnable::run);
    finish(script);
    saved(both);
  }

  @Scenario
  void whileItWaitsForAPlainWrite() {
    Gate late = stop(Request.Write.class);
    Operation put = startPut(newClient(), X);
    late.awaitCatch();
    Operation both = appendToBoth();
    pass(200);

    for (int i = 0; i < 3; i++) {
      saved(client.change(Y, appending(Y), PROMPT, NOTHING));
    }

    assertThat(both.hasEnded()).isFalse();
    late.deliver();
    saved(put);
    saved(both);
  }

  private Operation appendToBoth() {
    SimTransaction both = newClient().transaction().on(X, appending(X)).on(Y, appending(Y));
    return both.send(PATIENT, NOTHING).getFirst();
  }

  private List<Command> appending(String key) {
    return List.of(new Command.Append(client.newValue(key, 20)));
  }
}
