package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Interpreter;
import io.steadytail.sim.cluster.Blueprint;
import io.steadytail.sim.history.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;

/** The replicas' Lua answers only when the scenario lets it. */
class SlowScriptScenariosTest extends RoundScene {
  private final List<Runnable> refusals = new ArrayList<>();

  @Override
  Blueprint blueprint() {
    Interpreter stalled =
        (job, loop, then) ->
            refusals.add(() -> loop.execute(() -> then.accept(job.refused("slow"))));
    return super.blueprint().withInterpreter(stalled);
  }

  @BothWays
  @RepeatedTest(4)
  void scriptsThatWaitForLuaHoldUpNoOtherLargeKey() {
    List<String> keys = IntStream.range(0, 3).mapToObj(i -> "{" + KEY + "}" + i).toList();
    keys.forEach(key -> saved(client.change(key, appending(key, 800_000), PATIENT, NOTHING)));
    List<Operation> scripts =
        keys.subList(0, 2).stream()
            .map(key -> newClient().script(key, appending(key, 20), PATIENT, NOTHING))
            .toList();
    await(() -> refusals.size() == scripts.size());

    saved(client.change(keys.getLast(), appending(keys.getLast(), 20), PATIENT, NOTHING));
    assertThat(refusals).hasSameSizeAs(scripts);
    refusals.forEach(Runnable::run);
    scripts.forEach(this::finish);
  }

  private List<Command> appending(String key, int bytes) {
    return List.of(new Command.Append(client.newValue(key, bytes)));
  }
}
