package io.steadytail.redis;

import io.steadytail.core.Loop;
import io.steadytail.redis.pipeline.Call;
import io.steadytail.redis.pipeline.Pipeline;
import io.steadytail.redis.pipeline.WalkCall;
import io.steadytail.transport.Presence;
import java.util.concurrent.TimeUnit;

/**
 * Finds out whether anyone still waits for a {@code KEYS} or {@code DBSIZE}, once the input has
 * ended. Either may take minutes, and sends nothing meanwhile that would draw a reset.
 */
final class WalkWatch {
  /** A walk that ends sooner costs little, and can still answer with a whole error. */
  private static final long UNASKED_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final long RECHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final Loop loop;
  private final Presence presence;
  private final Pipeline pipeline;
  private final Recheck recheck;

  WalkWatch(Loop loop, Presence presence, Pipeline pipeline, Runnable wake) {
    this.loop = loop;
    this.presence = presence;
    this.pipeline = pipeline;
    this.recheck = new Recheck(loop, RECHECK_NANOS, wake);
  }

  /**
   * Whether a walk runs for nobody. While one runs for somebody, the connection is woken to ask.
   */
  boolean isForNobody() {
    if (pipeline.readingWalk() == null) {
      return false;
    }
    recheck.schedule();
    return presence.isReset();
  }

  /** The {@link EarlyByte} to send, if any. */
  byte ask() {
    WalkCall walk = pipeline.readingWalk();
    return walk == null || loop.nowNanos() - walk.startedNanos() < UNASKED_NANOS
        ? Call.NO_OPENING
        : walk.firstByte();
  }
}
