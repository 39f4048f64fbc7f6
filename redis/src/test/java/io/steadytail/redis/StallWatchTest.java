package io.steadytail.redis;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.steadytail.core.Loop;
import io.steadytail.testkit.SimWorld;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StallWatchTest {
  private final SimWorld world = new SimWorld(1);
  private final Loop loop = world.newLoop();

  @ParameterizedTest
  @CsvSource({"100000, false", "10000, true"})
  void aSlowReaderIsJudgedByItsRateThoughTlsReportsOnlyWholeWrites(
      int bytesASecond, boolean stalls) {
    var channel =
        new EmbeddedChannel(
            new ChannelOutboundHandlerAdapter() {
              private long writtenBytes;

              @Override
              public void write(ChannelHandlerContext context, Object bytes, ChannelPromise sent) {
                writtenBytes += ((ByteBuf) bytes).readableBytes();
                loop.schedule(writtenBytes * 1_000_000_000 / bytesASecond, sent::trySuccess);
              }
            });
    var stalled = new AtomicBoolean();
    var watch = new StallWatch(loop, () -> stalled.set(true));
    loop.execute(
        () -> {
          var _ = watch.write(channel, Unpooled.wrappedBuffer(new byte[2 << 20]));
          watch.watch(true);
        });
    world.runFor(Duration.ofSeconds(10));
    assertThat(stalled.get()).isEqualTo(stalls);
  }
}
