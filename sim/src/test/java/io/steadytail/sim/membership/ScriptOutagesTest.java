package io.steadytail.sim.membership;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.steadytail.client.Expiry;
import io.steadytail.client.Operations.Found;
import io.steadytail.client.Operations.Timed;
import io.steadytail.cluster.ClusterSettings;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Interpreter;
import io.steadytail.protocol.change.Sequence;
import io.steadytail.redis.script.Workers;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Scripts are served whenever enough nodes can. */
class ScriptOutagesTest {
  private static final byte[] KEY = "fare".getBytes(UTF_8);

  /** The key's value, which is also a whole reply. */
  private static final String VALUE = ":12\r\n";

  private static final Command.Script SCRIPT = new Command.Script(new byte[0], 100, false, 0);

  /** It runs every script as one that appends a byte. */
  private static final Interpreter APPENDS =
      running(
          (_, found, now) -> {
            var after = Commands.apply(List.of(new Command.Append(new byte[1])), found, now);
            return new Answer(
                Answer.Status.DONE, found, after.result(), now, VALUE.getBytes(UTF_8));
          });

  private final Datacentre centre = new Datacentre(1, ClusterSettings.defaults().withPartitions(1));
  private final Caller caller;

  ScriptOutagesTest() {
    List<Machine> machines = centre.build(3);
    machines.forEach(machine -> machine.replica = machine.replica.withInterpreter(APPENDS));
    caller = new Caller(centre.found(machines), APPENDS);
  }

  @Test
  void aNodeWithNoLuaProcessIsNoWorseThanADeadOne() throws Exception {
    assertThat(refusalsOfWritingScripts()).isEmpty();
    Machine lame = centre.node(0);
    try (var noProcess = new Workers(0, Duration.ofMillis(1200))) {
      restartWith(lame, noProcess);
      assertThat(refusalsOfWritingScripts()).isEmpty();
      lame.kill();
    }
    centre.runFor(10);
    assertThat(refusalsOfWritingScripts()).isEmpty();
  }

  @Test
  void theStatusNamesANodeWithNoLuaProcess() {
    assertThat(centre.status().warnings()).isEmpty();
    Machine lame = centre.node(0);
    try (var noProcess = new Workers(0, Duration.ofMillis(1200))) {
      restartWith(lame, noProcess);

      assertThat(centre.status().warnings())
          .singleElement()
          .matches(warning -> warning.what().contains("can't start Lua"));
    }

    restartWith(lame, APPENDS);
    assertThat(centre.status().warnings()).isEmpty();
  }

  @Test
  void aReadOnlyScriptsReadIsServedWhileReadsGoByProxy() throws Exception {
    centre.node(0).shardDisk.hang(true);
    caller.<Boolean>call(
        outcome ->
            caller.store.put(KEY, VALUE.getBytes(UTF_8), Expiry.NEVER, caller.deadline(), outcome));
    centre.runFor(15);
    assertReadsWithTheTime();

    centre.node(1).stop();

    Found read = caller.call(outcome -> caller.store.read(KEY, true, caller.deadline(), outcome));
    assertThat(read.value()).asString(UTF_8).isEqualTo(VALUE);
    assertReadsWithTheTime();
  }

  private void restartWith(Machine machine, Interpreter interpreter) {
    machine.kill();
    machine.replica = machine.replica.withInterpreter(interpreter);
    machine.start();
    centre.runFor(30);
  }

  /** Each node is the first to propose for some of these keys. */
  private List<String> refusalsOfWritingScripts() {
    return IntStream.range(0, 9)
        .mapToObj(i -> appendByScript(("key" + i).getBytes(UTF_8)))
        .filter(answer -> !answer.isDone())
        .map(answer -> new String(answer.reply(), UTF_8))
        .toList();
  }

  private Answer appendByScript(byte[] key) {
    List<Command> script = List.of(SCRIPT);
    return caller
        .<List<Answer>>call(outcome -> caller.store.change(key, script, caller.deadline(), outcome))
        .getFirst();
  }

  private void assertReadsWithTheTime() {
    Timed read = caller.call(outcome -> caller.store.readWithTime(KEY, caller.deadline(), outcome));
    assertThat(read.found().value()).asString(UTF_8).isEqualTo(VALUE);
    assertThat(read.nowMillis()).isCloseTo(caller.loop.wallMillis(), within(1000L));
  }

  private static Interpreter running(Sequence.Scripts scripts) {
    return (job, loop, then) -> loop.execute(() -> then.accept(job.apply(scripts)));
  }
}
