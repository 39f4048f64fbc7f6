package io.steadytail.redis.pipeline;

import io.steadytail.redis.resp.Resp;

/** Only publishes: one message, or a transaction's. Like a write, it outlasts its client. */
public final class PublishCall extends Call {
  private final Resp draft;

  public PublishCall(Resp draft) {
    super(NO_KEYS, false);
    this.draft = draft;
    heldBytes += draft.maxBytes();
  }

  @Override
  boolean changesKeys() {
    return true;
  }

  @Override
  void start(Pipeline pipeline) {
    pipeline.publishAndFinish(this, draft);
  }
}
