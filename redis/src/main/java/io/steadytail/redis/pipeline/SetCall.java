package io.steadytail.redis.pipeline;

import io.steadytail.client.Expiry;
import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Found;
import io.steadytail.protocol.change.Command;
import io.steadytail.redis.resp.Resp;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Sets one key, and takes along the SETs and GETs of that key that arrive before it starts.
 * Otherwise a connection could write a hot key only once for each sync, and its queue would grow.
 *
 * <p>Only the last value is written. Invariant: every rider arrived before that write began, and is
 * answered after it is saved. So all of them take effect, in order, at the instant that it does.
 */
final class SetCall extends Call {
  /** A rider's reply keeps the value alive without counting against the connection's memory. */
  private static final int MAX_SHOWN_BYTES = 16 << 10;

  private static final Resp UNREADABLE =
      Failures.of(Failure.REFUSED, "a write of this key in the same pipeline has no known outcome");

  private final List<Rider> riders = new ArrayList<>();
  private byte[] value;
  private Expiry expiry;

  private record Rider(Call call, Resp replyIfSaved) {}

  SetCall(byte[][] key, byte[] value, Expiry expiry) {
    super(key, true);
    this.value = value;
    this.expiry = expiry;
    heldBytes += value.length;
  }

  @Override
  public Atom asAtom() {
    var put = new Command.Put(value, Expiry.lifeOf(expiry), Command.When.ALWAYS, null, false);
    return new Atom(put, _ -> Resp.OK);
  }

  @Override
  boolean takeAlong(Call next) {
    if (next.keys.length != 1 || !Arrays.equals(next.keys[0], keys[0])) {
      return false;
    }
    if (next instanceof SetCall set) {
      if ((set.expiry instanceof Expiry.After) != (expiry instanceof Expiry.After)) {
        return false; // Only one of them is refused while the clocks disagree.
      }
      value = set.value;
      expiry = set.expiry;
      return riders.add(new Rider(set, Resp.OK));
    }
    // Only the replicas know whether a moment has passed.
    return next instanceof ReadCall read
        && read.withValues
        && !read.showsExpiry
        && !(expiry instanceof Expiry.At)
        && value.length <= MAX_SHOWN_BYTES
        && riders.add(new Rider(read, read.replyTo(new Found(value, value.length, 0, -1))));
  }

  @Override
  void start(Pipeline pipeline) {
    var outcome =
        new Step<Boolean>() {
          @Override
          public void succeeded(Boolean wasThere) {
            riders.forEach(rider -> rider.call.foregone = rider.replyIfSaved);
            end(pipeline, Resp.OK);
          }

          // After a refusal nothing has changed, so each rider runs by itself.
          @Override
          public void failed(Failure failure, String reason) {
            Resp error = Failures.of(failure, reason);
            if (failure == Failure.UNCERTAIN) {
              // A read might find the value of a SET that was sent after it.
              riders.forEach(rider -> rider.call.foregone = rider.call.writes ? error : UNREADABLE);
            }
            end(pipeline, error);
          }
        };
    pipeline.operations().put(keys[0], value, expiry, pipeline.deadlineNanos(), outcome);
  }

  private void end(Pipeline pipeline, Resp answer) {
    riders.clear();
    pipeline.finish(this, answer);
  }
}
