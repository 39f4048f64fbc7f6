package io.steadytail.redis.pipeline;

import io.steadytail.client.Expiry;
import io.steadytail.client.Operations.Failure;
import io.steadytail.protocol.change.Command;
import io.steadytail.redis.resp.Resp;
import org.jspecify.annotations.Nullable;

/**
 * Sets or deletes distinct keys.
 *
 * <p>Invariant: the reply says "not applied" only if that is true of every key.
 */
public final class WriteCall extends KeyByKey {
  private final byte @Nullable [][] values;
  private final Expiry expiry;
  private int saved;
  private int existed;
  private @Nullable Failure failure;
  private String reason = "";

  private WriteCall(byte[][] keys, byte @Nullable [][] values, Expiry expiry) {
    super(keys, true);
    this.values = values;
    this.expiry = expiry;
  }

  public static Call set(byte[][] keys, byte[][] values, Expiry expiry) {
    if (keys.length == 1) {
      return new SetCall(keys, values[0], expiry);
    }
    var call = new WriteCall(keys, values, expiry);
    for (byte[] value : values) {
      call.heldBytes += value.length;
    }
    return call;
  }

  public static WriteCall delete(byte[][] keys) {
    return new WriteCall(keys, null, Expiry.NEVER);
  }

  @Override
  public @Nullable Atom asAtom() {
    return keys.length == 1 && values == null
        ? new Atom(new Command.Delete(null, false), answer -> Resp.of(answer.isDone() ? 1 : 0))
        : null;
  }

  @Override
  void issue(Pipeline pipeline, int index, long deadlineNanos) {
    var outcome =
        new Step<Boolean>() {
          @Override
          public void succeeded(Boolean wasThere) {
            saved++;
            existed += wasThere ? 1 : 0;
            keyEnded(pipeline, true);
          }

          @Override
          public void failed(Failure how, String why) {
            fail(how, why);
            keyEnded(pipeline, false);
          }
        };
    if (values == null) {
      pipeline.operations().delete(keys[index], deadlineNanos, outcome);
    } else {
      pipeline.operations().put(keys[index], values[index], expiry, deadlineNanos, outcome);
    }
  }

  @Override
  void fail(Failure how, String why) {
    if (failure != Failure.UNCERTAIN) {
      failure = how;
      reason = why;
    }
  }

  @Override
  void conclude(Pipeline pipeline) {
    if (failure == null) {
      pipeline.finish(this, values == null ? Resp.of(existed) : Resp.OK);
    } else if (saved == 0) {
      pipeline.finish(this, Failures.of(failure, reason));
    } else {
      String partly = "only " + saved + " of " + keys.length + " keys are known saved";
      pipeline.finish(this, Failures.uncertain(partly, reason));
    }
  }
}
