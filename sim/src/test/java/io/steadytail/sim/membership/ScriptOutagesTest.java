package io.steadytail.sim.membership;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.steadytail.client.Expiry;
import io.steadytail.client.Operations.Found;
import io.steadytail.cluster.ClusterSettings;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Interpreter;
import io.steadytail.protocol.change.Sequence;
import io.steadytail.redis.pipeline.Atom;
import io.steadytail.redis.pipeline.Pipeline;
import io.steadytail.redis.pipeline.Pulse;
import io.steadytail.redis.pipeline.ReadingScriptCall;
import io.steadytail.redis.pipeline.Room;
import io.steadytail.redis.pipeline.Traffic;
import io.steadytail.redis.pipeline.WriteGuard;
import io.steadytail.redis.script.Workers;
import io.steadytail.testkit.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Open bugs: scripts are refused although enough nodes could serve them. */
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

  private static final Interpreter SHOWS_THE_VALUE =
      running(
          (_, found, now) -> new Answer(Answer.Status.SKIPPED, found, found, now, found.value()));

  private final Datacentre centre = new Datacentre(1, ClusterSettings.defaults().withPartitions(1));
  private final Caller caller;

  ScriptOutagesTest() {
    List<Machine> machines = centre.build(3);
    machines.forEach(machine -> machine.replica = machine.replica.withInterpreter(APPENDS));
    caller = new Caller(centre.found(machines), APPENDS);
  }

  /** Its refusal is taken for the script's answer, so no other replica is asked to propose. */
  @Test
  void aNodeWithNoLuaProcessIsNoWorseThanADeadOne() throws Exception {
    assertThat(refusalsOfWritingScripts()).isEmpty();
    Machine lame = centre.node(0);
    try (var noProcess = new Workers(0, Duration.ofMillis(1200))) {
      lame.kill();
      lame.replica = lame.replica.withInterpreter(noProcess);
      lame.start();
      centre.runFor(30);
      refusalsOfWritingScripts(); // A cure may need these to find the node out.

      KnownBug.expectFailure(
          "the script waited too long for its turn",
          () -> assertThat(refusalsOfWritingScripts()).isEmpty());

      lame.kill();
    }
    centre.runFor(10);
    assertThat(refusalsOfWritingScripts()).isEmpty();
  }

  /** It reads as {@code WATCH} does, for which a vote by proxy doesn't count. */
  @Test
  void aReadOnlyScriptIsServedWhileReadsGoByProxy() throws Exception {
    centre.node(0).shardDisk.hang(true);
    caller.<Boolean>call(
        outcome ->
            caller.store.put(KEY, VALUE.getBytes(UTF_8), Expiry.NEVER, caller.deadline(), outcome));
    centre.runFor(15);
    assertThat(replyToAReadOnlyScript()).isEqualTo(VALUE);

    centre.node(1).stop();

    Found read = caller.call(outcome -> caller.store.read(KEY, true, caller.deadline(), outcome));
    assertThat(read.value()).asString(UTF_8).isEqualTo(VALUE);
    KnownBug.expectFailure(
        "REFUSED not applied: the deadline passed",
        () -> assertThat(replyToAReadOnlyScript()).isEqualTo(VALUE));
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

  private String replyToAReadOnlyScript() {
    var guard = new WriteGuard(new Pulse(() -> 0), () -> false);
    var pipeline =
        new Pipeline(
            caller.loop,
            caller.store,
            new AmpleRoom(),
            () -> false,
            guard,
            () -> {},
            new Traffic(),
            _ -> {});
    Atom script = Atom.of(SCRIPT);
    caller.loop.execute(
        () -> {
          pipeline.onInput();
          pipeline.add(
              new ReadingScriptCall(new byte[][] {KEY}, script, SHOWS_THE_VALUE, caller.loop));
          pipeline.run();
        });
    centre.runFor(2);
    ByteBuf reply = pipeline.takeReplies(UnpooledByteBufAllocator.DEFAULT, Long.MAX_VALUE);
    String text = reply.toString(UTF_8);
    reply.release();
    return text;
  }

  private static Interpreter running(Sequence.Scripts scripts) {
    return (job, loop, then) -> loop.execute(() -> then.accept(job.apply(scripts)));
  }

  private static final class AmpleRoom implements Room {
    @Override
    public boolean take(long bytes) {
      return true;
    }

    @Override
    public boolean takeOrQueue(long bytes) {
      return true;
    }

    @Override
    public void setAside(int bytes) {}

    @Override
    public void endAside(int bytes, boolean served) {}

    @Override
    public boolean mayWork(boolean writing, boolean alone) {
      return true;
    }

    @Override
    public void work(boolean writing, int moreBytes) {}
  }
}
