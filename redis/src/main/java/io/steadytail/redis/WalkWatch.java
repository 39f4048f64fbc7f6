package io.steadytail.redis;

import io.steadytail.core.Loop;
import io.steadytail.redis.pipeline.Pipeline;
import java.util.concurrent.TimeUnit;

/**
 * Finds out whether anyone still waits for a {@code KEYS} or {@code DBSIZE}, once the input has
 * ended. Either may take minutes. No byte may go ahead of the reply to ask, so only a reset tells.
 * The system of a client that has closed sends one in answer to a keepalive, once it has forgotten
 * the socket.
 */
final class WalkWatch {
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
}
