package io.steadytail.redis;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.steadytail.core.Loop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Notices a client that holds memory and hardly sends or reads. */
final class StallWatch {
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long RECHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MIN_MOVED_BYTES = 64 << 10;

  private final Loop loop;
  private final Runnable onStall;
  private Loop.@Nullable Timer timer;
  private long movedBytes;
  private long periodEndNanos;

  /** {@code onStall} runs after a period without progress, and then until there is some. */
  StallWatch(Loop loop, Runnable onStall) {
    this.loop = loop;
    this.onStall = onStall;
  }

  void moved(long bytes) {
    movedBytes += bytes;
    if (timer != null && movedBytes >= MIN_MOVED_BYTES) {
      startPeriod();
    }
  }

  /**
   * A large reply on a slow network is not a stall. It is written in parts, since TLS tells of a
   * write only once all of it has left.
   */
  ChannelFuture write(Channel channel, ByteBuf reply) {
    while (reply.readableBytes() > MIN_MOVED_BYTES) {
      var _ =
          channel
              .write(reply.readRetainedSlice(MIN_MOVED_BYTES))
              .addListener(_ -> moved(MIN_MOVED_BYTES));
    }
    return channel.write(reply);
  }

  /** Says whether it is the client that the connection is waiting for. */
  void watch(boolean on) {
    if (on && timer == null) {
      startPeriod();
      timer = loop.schedule(PERIOD_NANOS, this::check);
    } else if (!on && timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private void startPeriod() {
    movedBytes = 0;
    periodEndNanos = loop.nowNanos() + PERIOD_NANOS;
  }

  private void check() {
    long leftNanos = periodEndNanos - loop.nowNanos();
    timer = loop.schedule(Math.max(leftNanos, RECHECK_NANOS), this::check);
    if (leftNanos <= 0) {
      onStall.run();
    }
  }
}
