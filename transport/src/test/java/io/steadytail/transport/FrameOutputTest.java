package io.steadytail.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class FrameOutputTest {
  private final NettyLoop loop = new NettyLoop("test", Throwable::printStackTrace);
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final FrameOutput output = new FrameOutput(loop, channel, () -> {}, () -> {});

  @AfterEach
  void close() {
    loop.close();
  }

  @Test
  void anUnhurriedFrameLeavesAtOnceUnlessAFlushIsExpected() {
    assertThat(bytesSentAfter(() -> output.unhurriedBatch().writeByte(1))).isEqualTo(1);
  }

  @Test
  void anUnhurriedFrameLeavesWithTheNextHurriedOne() {
    assertThat(bytesSentAfter(() -> output.expectFlushIn(TimeUnit.MINUTES.toNanos(1)))).isZero();
    assertThat(bytesSentAfter(() -> output.unhurriedBatch().writeByte(1))).isZero();
    assertThat(bytesSentAfter(() -> output.unhurriedBatch().writeByte(2))).isZero();

    assertThat(bytesSentAfter(() -> output.batch().writeByte(3))).isEqualTo(3);
  }

  @Test
  void anUnhurriedFrameLeavesAloneIfTheExpectedFlushNeverComes() {
    int sent =
        bytesSentAfter(
            () -> {
              output.expectFlushIn(1_000_000);
              output.unhurriedBatch().writeByte(1);
            });

    assertThat(sent).isEqualTo(1);
  }

  /** Looks at the loop's first packet 5 ms after the turn, by a timer that follows earlier ones. */
  private int bytesSentAfter(Runnable turn) {
    var sent = new CompletableFuture<Integer>();
    loop.execute(
        () -> {
          turn.run();
          loop.schedule(5_000_000, () -> sent.complete(takePacket()));
        });
    return sent.join();
  }

  private int takePacket() {
    ByteBuf packet = channel.readOutbound();
    if (packet == null) {
      return 0;
    }
    int bytes = packet.readableBytes();
    packet.release();
    return bytes;
  }
}
