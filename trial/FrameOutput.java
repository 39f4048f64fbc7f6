package io.steadytail.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.steadytail.core.Loop;
import org.jspecify.annotations.Nullable;

/** Gathers one socket's frames into a batch, and counts the batches that it has not taken yet. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write ends in channelInactive.
final class FrameOutput {
  private static final int MIN_BUFFER_BYTES = 2048;
  private static final int MAX_BUFFER_BYTES = 64 << 10;

  private final NettyLoop loop;
  private final Channel channel;
  private final Runnable onBackedUp;
  private final Runnable onSent;
  private final Runnable flushAtEndOfTurn = this::endTurn;

  private @Nullable ByteBuf batch;
  private int nextBatchBytes = MIN_BUFFER_BYTES;
  private long unsentBytes;
  private boolean flushDue;
  private boolean expectsFlush;
  private long expectedByNanos;
  private Loop.@Nullable Timer held;

  /** {@code onBackedUp} hears that a batch has to wait, and {@code onSent} that it has left. */
  FrameOutput(NettyLoop loop, Channel channel, Runnable onBackedUp, Runnable onSent) {
    this.loop = loop;
    this.channel = channel;
    this.onBackedUp = onBackedUp;
    this.onSent = onSent;
  }

  long unsentBytes() {
    return unsentBytes;
  }

  /** The buffer that leaves at the end of this turn. */
  ByteBuf batch() {
    if (!flushDue) {
      flushDue = true;
      loop.atEndOfTurn(flushAtEndOfTurn);
    }
    return buffer();
  }

  /** The same, but while a flush is expected soon it waits for that one, to save a packet. */
  ByteBuf unhurriedBatch() {
    if (batch == null && expectsFlush) {
      long waitNanos = expectedByNanos - loop.nowNanos();
      expectsFlush = waitNanos > 0;
      if (expectsFlush) {
        held = loop.schedule(waitNanos, this::flush);
      }
    }
    return held == null ? batch() : buffer();
  }

  void expectFlushIn(long nanos) {
    expectsFlush = true;
    expectedByNanos = loop.nowNanos() + nanos;
  }

  boolean isEmpty() {
    return batch == null;
  }

  /** Drops the end of the batch, and frees the room that it took. */
  void keepOnly(int bytes) {
    ByteBuf whole = batch();
    batch = channel.alloc().directBuffer(bytes).writeBytes(whole, 0, bytes);
    whole.release();
  }

  void flush() {
    ByteBuf out = batch;
    if (out == null) {
      return;
    }
    batch = null;
    if (held != null) {
      held.cancel();
      held = null;
    }
    if (loop.isAbandoned()) {
      out.release(); // It may end in half a frame.
      return;
    }
    int bytes = out.capacity();
    // Growing a buffer copies it, so the size follows the largest of the recent batches.
    nextBatchBytes =
        Math.clamp(
            Math.max(2L * out.readableBytes(), nextBatchBytes - nextBatchBytes / 16),
            MIN_BUFFER_BYTES,
            MAX_BUFFER_BYTES);
    if(io.steadytail.core.K.direct>0&&unsentBytes==0&&new ClientSocket(channel).sendAtOnce(out)){out.release();return;}
    ChannelFuture written = channel.writeAndFlush(out);
    if (!written.isDone()) {
      unsentBytes += bytes;
      written.addListener(
          ignored -> {
            unsentBytes -= bytes;
            onSent.run();
          });
      onBackedUp.run();
    }
  }

  private ByteBuf buffer() {
    if (batch == null) {
      batch = channel.alloc().directBuffer(nextBatchBytes);
    }
    return batch;
  }

  private void endTurn() {
    flushDue = false;
    flush();
  }
}
