package io.steadytail.redis;

import io.steadytail.core.Loop;
import io.steadytail.redis.command.Session;
import io.steadytail.redis.pipeline.Failures;
import io.steadytail.redis.pipeline.Pipeline;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The stages by which the server ends a connection, once every command that has arrived is
 * answered. Were it to close within a batch, redis-py's cluster client would send all of that
 * again, the applied commands too. Within a transaction, Lettuce would send the rest, which would
 * then run without the first part. After a {@code WATCH}, it and ioredis would send the transaction
 * unguarded.
 */
final class Departure {
  /** How long a client has to come to a pause, once its connection is to end. */
  private static final long GRACE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** How long a stop may keep replies back. They must be out well before the process ends. */
  private static final long MOST_KEPT_BACK_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** After this, a stop discards input unparsed, so that a flood can't hold up the last replies. */
  private static final long MOST_PARSED_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final Loop loop;
  private final Session session;
  private final Pipeline pipeline;
  private final Consumer<String> refuseInput;
  private final Runnable wake;
  private boolean begun;
  private long sinceNanos;

  /** The refusal of a connection that has had its time to come to a pause. */
  private @Nullable String farewell;

  Departure(
      Loop loop, Session session, Pipeline pipeline, Consumer<String> refuseInput, Runnable wake) {
    this.loop = loop;
    this.session = session;
    this.pipeline = pipeline;
    this.refuseInput = refuseInput;
    this.wake = wake;
  }

  void begin(String why, long sinceNanos) {
    if (!begun) {
      begun = true;
      this.sinceNanos = sinceNanos;
      long lateNanos = loop.nowNanos() - sinceNanos;
      loop.schedule(Math.max(0, GRACE_NANOS - lateNanos), () -> refuseTheRest(why));
      loop.schedule(Math.max(0, MOST_KEPT_BACK_NANOS - lateNanos), this::releaseReplies);
      wake.run();
    }
  }

  private void refuseTheRest(String why) {
    pipeline.stop(why);
    if (pipeline.awaitsSession()) {
      session.end();
    } else {
      farewell = Failures.refused(why);
      refuseInput.accept(farewell);
    }
    wake.run();
  }

  private void releaseReplies() {
    pipeline.onRepliesOverdue();
    wake.run();
  }

  /** The last command of a batch has been refused. */
  void onBatchEnded() {
    if (pipeline.isStopping() && awaitsExec()) {
      loop.schedule(GRACE_NANOS, () -> refuseTheRest(pipeline.whyStopping()));
    } else if (pipeline.isStopping()) {
      session.end();
    }
  }

  /** A watch gets only so long, since its client may have forgotten it. */
  private boolean awaitsExec() {
    return session.isInTransaction() || (session.isWatching() && !discardsInput());
  }

  boolean hasBegun() {
    return begun;
  }

  boolean isFarewell(@Nullable String refusal) {
    return farewell != null && farewell.equals(refusal);
  }

  boolean repliesAreOverdue() {
    return pipeline.repliesAreOverdue();
  }

  boolean discardsInput() {
    return loop.nowNanos() - sinceNanos > MOST_PARSED_NANOS && !session.isInTransaction();
  }
}
