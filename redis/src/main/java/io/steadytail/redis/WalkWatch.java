package io.steadytail.redis;

import io.steadytail.core.Loop;
import io.steadytail.redis.pipeline.Pipeline;
import io.steadytail.redis.pipeline.WalkCall;
import java.util.concurrent.TimeUnit;

/**
 * Finds out whether anyone still waits for a {@code KEYS} or {@code DBSIZE}, once the input has
 * ended. Either may take minutes. So an {@link EarlyByte} goes ahead.
 */
final class WalkWatch {
  /** A walk that ends sooner costs little, and can still answer with a whole error. */
  private static final long UNASKED_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Nothing announces a reset once the input has ended. */
  private static final long RECHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final Loop loop;
  private final Pipeline pipeline;
  private final Runnable wake;
  private boolean recheckDue;

  WalkWatch(Loop loop, Pipeline pipeline, Runnable wake) {
    this.loop = loop;
    this.pipeline = pipeline;
    this.wake = wake;
  }

  /** Whether a walk runs. While one does, the connection is woken to ask again. */
  boolean watch() {
    boolean runs = pipeline.readingWalk() != null;
    if (runs && !recheckDue) {
      recheckDue = true;
      loop.schedule(
          RECHECK_NANOS,
          () -> {
            recheckDue = false;
            wake.run();
          });
    }
    return runs;
  }

  /** The byte to send ahead, once a walk has run for long enough. */
  byte earlyByte() {
    WalkCall walk = pipeline.readingWalk();
    return walk == null || loop.nowNanos() - walk.startedNanos() < UNASKED_NANOS
        ? EarlyByte.NONE
        : walk.firstByte();
  }
}
