package io.steadytail.redis.pipeline;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Watched;
import io.steadytail.protocol.change.Watch;
import io.steadytail.redis.resp.Resp;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Begins to watch keys. It runs alone in its connection: a read behind it that found an older value
 * would let a transaction overwrite a change that its client never saw.
 */
public final class WatchCall extends KeyByKey {
  private final Consumer<Map<ByteBuffer, Watch>> keep;
  private final Map<ByteBuffer, Watch> watches = new LinkedHashMap<>();
  private @Nullable Resp error;

  /** {@code keep} is given the watches of all the keys, or is not called. */
  public WatchCall(byte[][] keys, Consumer<Map<ByteBuffer, Watch>> keep) {
    super(keys, false);
    this.keep = keep;
    alone = true;
  }

  @Override
  void issue(Pipeline pipeline, int index, long deadlineNanos) {
    var outcome =
        new Step<Watched>() {
          @Override
          public void succeeded(Watched watched) {
            watches.putIfAbsent(ByteBuffer.wrap(keys[index]), watched.watch());
            keyEnded(pipeline, true);
          }

          @Override
          public void failed(Failure failure, String reason) {
            fail(failure, reason);
            keyEnded(pipeline, false);
          }
        };
    pipeline.operations().watch(keys[index], false, deadlineNanos, outcome);
  }

  @Override
  void fail(Failure failure, String reason) {
    error = Failures.of(failure, reason);
  }

  @Override
  void conclude(Pipeline pipeline) {
    if (error == null) {
      keep.accept(watches);
    }
    pipeline.finish(this, error == null ? Resp.OK : error);
  }
}
