package io.steadytail.redis;

import io.netty.channel.Channel;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.SslHandler;
import io.steadytail.core.Loop;
import java.util.concurrent.TimeUnit;

/**
 * Closes a channel without losing the replies that are still in the sockets. Input that reaches a
 * closed socket resets the connection, and the client then sends again what was already applied. So
 * only the output ends, and the client has time to read up to there and close.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Whatever fails, the channel closes.
final class Linger {
  private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long MOST_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Channel channel;
  private final Loop loop;
  private long quietAtNanos;

  Linger(Channel channel, Loop loop) {
    this.channel = channel;
    this.loop = loop;
    quietAtNanos = loop.nowNanos();
  }

  /** Bytes have moved, in either direction. */
  void onTraffic() {
    quietAtNanos = loop.nowNanos() + QUIET_NANOS;
  }

  /** The caller goes on discarding input, and closes the channel if that ends. */
  void start() {
    channel.config().setAutoRead(true);
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    (tls == null ? channel.newSucceededFuture() : tls.closeOutbound())
        .addListener(_ -> ((DuplexChannel) channel).shutdownOutput());
    closeWhenQuiet(loop.nowNanos() + MOST_NANOS);
  }

  private void closeWhenQuiet(long latestNanos) {
    long now = loop.nowNanos();
    long leftNanos = Math.min(quietAtNanos - now, latestNanos - now);
    if (leftNanos > 0) {
      loop.schedule(leftNanos, () -> closeWhenQuiet(latestNanos));
    } else {
      channel.close();
    }
  }
}
