package io.steadytail.redis;

import io.netty.buffer.ByteBuf;
import io.steadytail.core.Loop;
import io.steadytail.redis.pipeline.Pipeline;
import io.steadytail.redis.pipeline.WalkCall;
import java.util.concurrent.TimeUnit;

/**
 * Finds out whether anyone still waits for a {@code KEYS} or {@code DBSIZE}, once the input has
 * ended. Either may take minutes. So the first byte of its reply goes ahead: a client that has
 * closed answers that with a reset, and one that has only ended its output does not.
 */
final class WalkWatch {
  static final byte NO_BYTE = 0;

  /** A walk that ends sooner costs little, and can still answer with a whole error. */
  private static final long UNASKED_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Nothing announces a reset once the input has ended. */
  private static final long RECHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final Loop loop;
  private final Pipeline pipeline;
  private final Runnable wake;
  private byte sent = NO_BYTE;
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

  /** The byte to send now, if any. */
  byte takeEarlyByte() {
    WalkCall walk = pipeline.readingWalk();
    if (sent != NO_BYTE || walk == null || loop.nowNanos() - walk.startedNanos() < UNASKED_NANOS) {
      return NO_BYTE;
    }
    sent = walk.firstByte();
    return sent;
  }

  /**
   * Drops the early byte from the next replies. False if they begin with an error instead. Only its
   * text is then left, with no line end, so no client takes it for an answer.
   */
  boolean trim(ByteBuf replies) {
    byte promised = sent;
    sent = NO_BYTE;
    if (promised == NO_BYTE) {
      return true;
    } else if (replies.getByte(replies.readerIndex()) == promised) {
      replies.skipBytes(1);
      return true;
    }
    replies.writerIndex(replies.readerIndex() + replies.bytesBefore((byte) '\r'));
    return false;
  }
}
