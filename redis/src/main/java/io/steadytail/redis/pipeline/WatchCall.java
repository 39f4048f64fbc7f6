package io.steadytail.redis.pipeline;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Watched;
import io.steadytail.protocol.change.Watch;
import io.steadytail.redis.resp.Resp;
import java.util.function.Consumer;

/**
 * Begins to watch a key. It runs alone in its connection: a read behind it that found an older
 * value would let a transaction overwrite a change that its client never saw.
 */
public final class WatchCall extends Call {
  private final Consumer<Watch> keep;

  public WatchCall(byte[] key, Consumer<Watch> keep) {
    super(new byte[][] {key}, false);
    this.keep = keep;
    alone = true;
  }

  @Override
  void start(Pipeline pipeline) {
    var outcome =
        new Step<Watched>() {
          @Override
          public void succeeded(Watched watched) {
            keep.accept(watched.watch());
            pipeline.finish(WatchCall.this, Resp.OK);
          }

          @Override
          public void failed(Failure failure, String reason) {
            pipeline.finish(WatchCall.this, Failures.of(failure, reason));
          }
        };
    pipeline.operations().watch(keys[0], false, pipeline.deadlineNanos(), outcome);
  }
}
