package io.steadytail.sim.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.core.Loop;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Answers;
import io.steadytail.protocol.change.ChangeWire;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Command.Script;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Commands.Applied;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.change.Interpreter;
import io.steadytail.protocol.change.Keyspace;
import io.steadytail.protocol.change.Sequence;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * Stands in for Lua. A script is a list of commands, and its reply holds their answers. Like the
 * real ones, a run takes time, a slow one may fail, and no two runs need reply alike.
 */
public enum SimScripts implements Interpreter {
  INTERPRETER;

  /** Some values are longer, and a script that shows one is then refused. */
  public static final int REPLY_BYTES = 600;

  private static final long USUAL_NANOS = 2_000_000;
  private static final long SLOW_NANOS = 300_000_000;
  private static final long FAILING_NANOS = 200_000_000;

  public static Script of(List<Command> commands) {
    ByteBuf call = Unpooled.buffer();
    ChangeWire.writeCommands(call, commands);
    return new Script(ByteBufUtil.getBytes(call), REPLY_BYTES, commands.size() > 2, 0);
  }

  /** Gives {@code caller} the answers of a script's commands. */
  static Outcome<List<Answer>> unpacking(Outcome<List<Answer>> caller) {
    return new Outcome<>() {
      @Override
      public void succeeded(List<Answer> answers) {
        byte[] reply = answers.getFirst().reply();
        if (reply == null || answers.getFirst().status() == Answer.Status.TOO_LARGE) {
          caller.failed(Failure.REFUSED, "none of its request was applied");
        } else if (answers.getFirst().status() == Answer.Status.ABORTED) {
          caller.failed(Failure.REFUSED, new String(reply, UTF_8));
        } else {
          caller.succeeded(Answers.decode(Arrays.copyOfRange(reply, 1, reply.length)));
        }
      }

      @Override
      public void failed(Failure failure, String reason) {
        caller.failed(failure, reason);
      }

      @Override
      public boolean isAwaited() {
        return caller.isAwaited();
      }
    };
  }

  @Override
  public void run(Job job, Loop loop, Consumer<Applied> then) {
    RandomGenerator random = loop.random();
    long nanos = random.nextLong(random.nextInt(20) == 0 ? SLOW_NANOS : USUAL_NANOS);
    Applied outcome =
        nanos > FAILING_NANOS ? job.refused("its worker has ended") : job.apply(scripts(random));
    loop.schedule(nanos, () -> then.accept(outcome));
  }

  private static Sequence.Scripts scripts(RandomGenerator random) {
    return new Sequence.Scripts() {
      @Override
      public Answer run(Script script, Content before, long nowMillis) {
        Function<List<Command>, Applied> apply = all -> Commands.apply(all, before, nowMillis);
        return SimScripts.run(script, before, nowMillis, random.nextInt(2), apply);
      }

      @Override
      public Answer run(Script script, Keyspace keys) {
        var own = new Command.On(keys.named());
        Function<List<Command>, Applied> apply =
            all -> {
              List<Answer> answers = all.stream().map(keys::run).toList();
              return new Applied(answers, keys.run(own).after());
            };
        return SimScripts.run(script, keys.first(), keys.nowMillis(), random.nextInt(2), apply);
      }
    };
  }

  private static Answer run(
      Script script,
      Content before,
      long nowMillis,
      int whim,
      Function<List<Command>, Applied> apply) {
    List<Command> commands =
        ChangeWire.readCommands(Unpooled.wrappedBuffer(script.call())).stream()
            .map(command -> Commands.asOf(script.passedMillis(), command))
            .toList();
    for (Command command : commands) {
      String reason = script.refusalOf(command, nowMillis);
      if (reason != null) {
        return Answer.refusal(reason, before, nowMillis);
      }
    }
    Applied applied = apply.apply(commands);
    ByteBuf reply = Unpooled.buffer().writeByte(whim);
    reply.writeBytes(Answers.encode(commands, applied.answers()));
    if (reply.readableBytes() > script.replyBytes()) {
      return new Answer(Answer.Status.TOO_LARGE, before, before, nowMillis);
    }
    Answer.Status status = applied.changes() ? Answer.Status.DONE : Answer.Status.SKIPPED;
    return new Answer(status, before, applied.result(), nowMillis, ByteBufUtil.getBytes(reply));
  }
}
