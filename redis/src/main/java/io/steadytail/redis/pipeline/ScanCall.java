package io.steadytail.redis.pipeline;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Outcome;
import io.steadytail.client.Operations.ScanPage;
import io.steadytail.core.ValueType;
import io.steadytail.redis.resp.Resp;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One step of a scan. It may name any key, so it runs alone in its connection. */
public final class ScanCall extends Call {
  private final long cursor;
  private final int count;
  private final KeyFilter wanted;
  private final @Nullable ValueType type;

  /** A null type stands for all. */
  public ScanCall(long cursor, int count, KeyFilter wanted, @Nullable ValueType type) {
    super(NO_KEYS, false);
    this.type = type;
    this.cursor = cursor;
    this.count = count;
    this.wanted = wanted;
    heldBytes += wanted.heldBytes();
    waitsForHead = true;
    alone = true;
  }

  @Override
  public boolean needsReplicas() {
    return true;
  }

  /** A listed key takes a quarter of the memory of one that is read, at most. */
  @Override
  int weight() {
    return Math.ceilDiv(count, 4);
  }

  @Override
  void start(Pipeline pipeline) {
    var outcome =
        new Outcome<ScanPage>() {
          @Override
          public void succeeded(ScanPage page) {
            List<byte[]> listed = type == null ? page.keys() : page.keysOf(type);
            Resp keys =
                new Resp.Array(listed.stream().filter(wanted.forOnePage()).map(Resp::of).toList());
            Resp next = Resp.of(Long.toUnsignedString(page.nextCursor()));
            pipeline.count(ScanCall.this, keys.maxBytes());
            pipeline.finish(ScanCall.this, Resp.array(next, keys));
          }

          @Override
          public void failed(Failure failure, String reason) {
            pipeline.finish(ScanCall.this, Failures.of(failure, reason));
          }
        };
    pipeline.operations().scan(cursor, count, false, pipeline.deadlineNanos(), outcome);
  }
}
