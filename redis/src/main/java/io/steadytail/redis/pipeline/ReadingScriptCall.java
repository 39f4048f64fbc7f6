package io.steadytail.redis.pipeline;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Found;
import io.steadytail.client.Operations.Watched;
import io.steadytail.core.Loop;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command.Script;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.change.Interpreter;
import io.steadytail.redis.resp.Resp;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A script that may not write, or has no key. It runs on what an ordinary read finds. */
public final class ReadingScriptCall extends Call {
  private final Atom atom;
  private final Interpreter interpreter;
  private final Loop loop;
  private boolean hasRoom;
  private int valueBytes;

  /** It takes one key or none. */
  public ReadingScriptCall(byte[][] keys, Atom atom, Interpreter interpreter, Loop loop) {
    super(keys, false);
    this.atom = atom;
    this.interpreter = interpreter;
    this.loop = loop;
    heldBytes += atom.heldBytes();
  }

  @Override
  public boolean needsReplicas() {
    return true;
  }

  @Override
  public @Nullable Atom asAtom() {
    return keys.length == 0 ? null : atom;
  }

  @Override
  int bytesToCome(Pipeline pipeline) {
    return pipeline.likelyBytesOf(keys.length);
  }

  @Override
  void start(Pipeline pipeline) {
    if (keys.length == 0) {
      run(pipeline, new byte[0], null, loop.wallMillis());
      return;
    }
    var outcome =
        new Step<Watched>() {
          @Override
          public void succeeded(Watched read) {
            keep(pipeline, read);
          }

          @Override
          public void failed(Failure failure, String reason) {
            pipeline.finish(ReadingScriptCall.this, Failures.of(failure, reason));
          }
        };
    // Unlike a plain read, this tells the replicas' time.
    pipeline.operations().watch(keys[0], true, pipeline.deadlineNanos(), outcome);
  }

  /** As in a {@link ReadCall}, a value that finds no room is dropped, and read again later. */
  private void keep(Pipeline pipeline, Watched read) {
    valueBytes = read.found() == null ? 0 : read.found().valueBytes();
    if (pipeline.hold(this, valueBytes)) {
      run(pipeline, keys[0], read.found(), read.nowMillis());
    } else {
      postpone(pipeline, 0);
    }
  }

  private void postpone(Pipeline pipeline, int freedBytes) {
    pipeline.settle(this, -freedBytes);
    pipeline.postpone(this, valueBytes + (hasRoom ? Script.MAX_REPLY_BYTES : 0));
  }

  private void run(Pipeline pipeline, byte[] key, @Nullable Found found, long nowMillis) {
    var job =
        new Interpreter.Job(
            key,
            List.of((hasRoom ? atom.withRoom() : atom).command()),
            found == null ? Content.ABSENT : found.content(),
            nowMillis,
            Set.of());
    interpreter.run(job, loop, ran -> end(pipeline, ran.answers().getFirst()));
  }

  private void end(Pipeline pipeline, Answer answer) {
    if (answer.status() == Answer.Status.TOO_LARGE && !hasRoom) {
      hasRoom = true;
      postpone(pipeline, valueBytes);
    } else {
      Resp answered = atom.reply(answer);
      pipeline.settle(this, answered.maxBytes() - valueBytes);
      pipeline.finish(this, answered);
    }
  }
}
