package io.steadytail.redis.pipeline;

import io.steadytail.client.Operations.Failure;

/** A command that runs one operation for each key, several at once, until one fails. */
abstract sealed class KeyByKey extends Call permits ReadCall, WatchCall, WriteCall {
  private int issued;
  private int running;
  private boolean issuing;
  private boolean stopped;

  KeyByKey(byte[][] keys, boolean writes) {
    super(keys, writes);
  }

  /** Starts one key's operation, which ends in {@link #keyEnded}. */
  abstract void issue(Pipeline pipeline, int index, long deadlineNanos);

  /** Notes why a key was not done. */
  abstract void fail(Failure failure, String reason);

  /** No operation is running, and no more will start. */
  abstract void conclude(Pipeline pipeline);

  @Override
  final void start(Pipeline pipeline) {
    if (startsJointly(pipeline)) {
      return;
    }
    issued = 0;
    stopped = false;
    advance(pipeline);
  }

  final void keyEnded(Pipeline pipeline, boolean carryOn) {
    pipeline.onStep();
    running--;
    stopped |= !carryOn;
    if (!issuing) {
      advance(pipeline);
    }
  }

  private boolean hasKeysLeft() {
    return !stopped && issued < keys.length;
  }

  private void advance(Pipeline pipeline) {
    if (pipeline.isStopping() && hasKeysLeft()) {
      stopped = true;
      fail(Failure.REFUSED, pipeline.whyStopping());
    }
    issuing = true;
    while (hasKeysLeft() && running < pipeline.keysAtOnce()) {
      running++;
      issue(pipeline, issued++, pipeline.deadlineNanos());
    }
    issuing = false;
    if (running == 0) {
      conclude(pipeline);
    }
  }
}
