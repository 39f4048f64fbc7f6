package io.steadytail.redis.pipeline;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Found;
import io.steadytail.client.Operations.Timed;
import io.steadytail.core.Loop;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Answers;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Command.Script;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.change.Interpreter;
import io.steadytail.protocol.change.Watch;
import io.steadytail.redis.resp.Resp;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A script that may not write or has no key, or a transaction of such scripts and reads. It runs on
 * what an ordinary read finds.
 */
public final class ReadingScriptCall extends Call {
  /** The limit on work leaves such values a few megabytes in all. */
  private static final int UNCOUNTED_VALUE_BYTES = 1024;

  private final List<Atom> atoms;
  private final Function<List<Resp>, Resp> join;
  private final @Nullable Watch watch;
  private final Interpreter interpreter;
  private final Loop loop;
  private boolean mayPublish;
  private boolean hasRoom;
  private int valueBytes;
  private int replyBytes;

  /** It takes one key or none. */
  public ReadingScriptCall(byte[][] keys, Atom atom, Interpreter interpreter, Loop loop) {
    this(keys, List.of(atom), List::getFirst, null, interpreter, loop);
  }

  private ReadingScriptCall(
      byte[][] keys,
      List<Atom> atoms,
      Function<List<Resp>, Resp> join,
      @Nullable Watch watch,
      Interpreter interpreter,
      Loop loop) {
    super(keys, false);
    this.atoms = atoms;
    this.join = join;
    this.watch = watch;
    this.interpreter = interpreter;
    this.loop = loop;
    heldBytes += ChangeCall.bytesOf(atoms);
  }

  /** None of its atoms may write. */
  public static Call transaction(
      byte[] key, List<Atom> atoms, @Nullable Watch watch, Interpreter interpreter, Loop loop) {
    return new ReadingScriptCall(
        new byte[][] {key}, atoms, Resp.Array::new, watch, interpreter, loop);
  }

  @Override
  public boolean needsReplicas() {
    return true;
  }

  /** For a script with no key. It then keeps its place among its connection's writes. */
  public Call publishingIf(boolean allowed) {
    mayPublish = allowed;
    return this;
  }

  @Override
  boolean changesKeys() {
    return mayPublish;
  }

  @Override
  public @Nullable Atom asAtom() {
    return keys.length == 0 ? null : atoms.getFirst();
  }

  @Override
  int bytesToCome(Pipeline pipeline) {
    return pipeline.likelyBytesOf(keys.length);
  }

  @Override
  int bytesForScript() {
    return valueBytes > UNCOUNTED_VALUE_BYTES && !awaitsLongReply() ? valueBytes : 0;
  }

  /** That room includes its value's. */
  @Override
  boolean awaitsLongReply() {
    return replyBytes > 0;
  }

  @Override
  void start(Pipeline pipeline) {
    if (startsJointly(pipeline)) {
      return;
    } else if (keys.length == 0) {
      run(pipeline, new byte[0], null, loop.wallMillis());
      return;
    }
    var outcome =
        new Step<Timed>() {
          @Override
          public void succeeded(Timed read) {
            keep(pipeline, read);
          }

          @Override
          public void failed(Failure failure, String reason) {
            pipeline.finish(ReadingScriptCall.this, Failures.of(failure, reason));
          }
        };
    pipeline.operations().readWithTime(keys[0], pipeline.deadlineNanos(), outcome);
  }

  /** As in a {@link ReadCall}, a value that finds no room is dropped, and read again later. */
  private void keep(Pipeline pipeline, Timed read) {
    valueBytes = read.found() == null ? 0 : read.found().valueBytes();
    if (pipeline.holdForScript(this, valueBytes)) {
      ifUnchanged(pipeline, () -> run(pipeline, keys[0], read.found(), read.nowMillis()));
    } else {
      postpone(pipeline, 0, replyBytes);
    }
  }

  /** A watch that holds after the read held during it. */
  private void ifUnchanged(Pipeline pipeline, Runnable next) {
    if (watch == null) {
      next.run();
      return;
    }
    var outcome =
        new Step<List<Answer>>() {
          @Override
          public void succeeded(List<Answer> answers) {
            if (answers.getFirst().status() == Answer.Status.ABORTED) {
              endWith(Resp.NO_LIST);
            } else {
              next.run();
            }
          }

          @Override
          public void failed(Failure failure, String reason) {
            endWith(Failures.of(failure, reason));
          }

          private void endWith(Resp reply) {
            pipeline.settle(ReadingScriptCall.this, -valueBytes);
            pipeline.finish(ReadingScriptCall.this, reply);
          }
        };
    List<Command> guard = List.of(new Command.IfUnchanged(watch, 0));
    pipeline.operations().change(keys[0], guard, pipeline.deadlineNanos(), outcome);
  }

  private void postpone(Pipeline pipeline, int freedBytes, int bytesForReply) {
    replyBytes = bytesForReply;
    pipeline.settle(this, -freedBytes);
    pipeline.postpone(this, valueBytes + replyBytes);
  }

  /** Only the scripts go to the interpreter, whose answers must fit in one message. */
  private void run(Pipeline pipeline, byte[] key, @Nullable Found found, long nowMillis) {
    var job =
        new Interpreter.Job(
            key,
            atoms.stream()
                .filter(Atom::isScript)
                .map(atom -> (hasRoom ? atom.withRoom() : atom).command())
                .toList(),
            found == null ? Content.ABSENT : found.content(),
            nowMillis,
            Set.of());
    interpreter.run(job, loop, ran -> end(pipeline, job, ran.answers()));
  }

  private void end(Pipeline pipeline, Interpreter.Job job, List<Answer> ofScripts) {
    Answer first = ofScripts.getFirst();
    if (mayWiden(ofScripts)) {
      pipeline.settle(this, -valueBytes);
      valueBytes = 0;
      widen(pipeline);
      return;
    }
    if (first.status() == Answer.Status.TOO_LARGE && first.reply() == null && !hasRoom) {
      hasRoom = true;
      postpone(pipeline, valueBytes, Script.MAX_REPLY_BYTES);
      return;
    }
    Resp answered =
        Answers.areVoided(ofScripts) ? Failures.ofVoidingScript(first) : replyWith(job, ofScripts);
    int moreBytes = answered.maxBytes() - valueBytes;
    if (atoms.size() == 1 || moreBytes <= 0) {
      pipeline.settle(this, moreBytes);
    } else if (pipeline.hold(this, moreBytes)) {
      pipeline.settle(this, 0);
    } else {
      postpone(pipeline, valueBytes, moreBytes);
      return;
    }
    pipeline.publishAndFinish(this, answered);
  }

  private Resp replyWith(Interpreter.Job job, List<Answer> ofScripts) {
    List<Command> reads =
        atoms.stream().filter(atom -> !atom.isScript()).map(Atom::command).toList();
    Iterator<Answer> read = Commands.apply(reads, job.base(), job.nowMillis()).answers().iterator();
    Iterator<Answer> run = ofScripts.iterator();
    List<Resp> replies = new ArrayList<>();
    for (Atom atom : atoms) {
      replies.add(atom.reply((atom.isScript() ? run : read).next()));
    }
    return join.apply(replies);
  }
}
