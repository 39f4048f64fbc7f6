package io.steadytail.redis;

import io.netty.buffer.ByteBuf;
import io.steadytail.core.Loop;
import io.steadytail.redis.pipeline.Call;
import io.steadytail.redis.pipeline.Pipeline;
import io.steadytail.transport.Presence;
import java.util.concurrent.TimeUnit;

/**
 * Finds out whether a client whose input has ended still reads, and holds its writes back
 * meanwhile. Only bytes for it can tell: it acknowledges them, or resets the connection. If no
 * reply is ready, the first byte of the next one goes ahead.
 */
final class HalfClose {
  private static final long RECHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** Most commands end within this, and it leaves time for an answer before the trust ends. */
  private static final long UNASKED_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final Loop loop;
  private final Presence presence;
  private final Pipeline pipeline;
  private final Runnable wake;
  private final long askFromNanos;
  private boolean settled;
  private boolean recheckDue;
  private byte sentAhead = Call.NO_OPENING;

  /** The input has just ended. */
  HalfClose(Loop loop, Presence presence, Pipeline pipeline, Runnable wake) {
    this.loop = loop;
    this.presence = presence;
    this.pipeline = pipeline;
    this.wake = wake;
    presence.look();
    askFromNanos = loop.nowNanos() + (presence.hasJustEnded() ? UNASKED_NANOS : 0);
  }

  /** Call it before commands start. */
  void check() {
    settled = settled || !presence.isInDoubt();
    pipeline.holdWrites(!settled && loop.nowNanos() - askFromNanos >= 0);
    if (!settled && !recheckDue) {
      recheckDue = true;
      loop.schedule(
          RECHECK_NANOS,
          () -> {
            recheckDue = false;
            wake.run();
          });
    }
  }

  /** The byte to send ahead, if any. Call it when commands have started, and nothing is unsent. */
  byte ask() {
    if (!pipeline.holdsWrites() || presence.hasReplied()) {
      return Call.NO_OPENING;
    }
    sentAhead = pipeline.opening();
    if (sentAhead == Call.NO_OPENING && pipeline.holdsHead()) {
      // Nothing can be sent until this write has run.
      settled = true;
      presence.giveUpUnlessJustEnded();
      wake.run();
    }
    return sentAhead;
  }

  /**
   * Drops the byte that went ahead from the next replies. False if that promised a success and they
   * begin with an error. Only its text is then left, with no line end, so no client takes it for an
   * answer.
   */
  boolean trim(ByteBuf replies) {
    byte promised = sentAhead;
    sentAhead = Call.NO_OPENING;
    if (promised == Call.NO_OPENING) {
      return true;
    } else if (replies.getByte(replies.readerIndex()) == promised) {
      replies.skipBytes(1);
      return true;
    }
    replies.writerIndex(replies.readerIndex() + replies.bytesBefore((byte) '\r'));
    return false;
  }
}
