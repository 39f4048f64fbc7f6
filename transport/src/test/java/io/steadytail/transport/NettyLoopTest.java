package io.steadytail.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.steadytail.core.Loop;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NettyLoopTest {
  private final CompletableFuture<Throwable> fatal = new CompletableFuture<>();

  @Test
  void flushesFollowTasksAndACancelledTimerNeverRuns() throws Exception {
    try (var loop = new NettyLoop("test", fatal::complete)) {
      var order = new ArrayList<String>();
      var done = new CompletableFuture<List<String>>();
      loop.execute(
          () -> {
            loop.atEndOfTurn(() -> order.add("flush"));
            loop.schedule(0, () -> order.add("cancelled")).cancel();
            loop.schedule(1_000_000, () -> done.complete(order));
            order.add("task");
          });
      assertThat(done.get()).containsExactly("task", "flush");
    }
  }

  @Test
  void oneLoopsEndMayCloseAnother() throws Exception {
    var second = new NettyLoop("second", fatal::complete);
    var thrown = new CompletableFuture<Optional<Throwable>>();
    try (var first = new NettyLoop("first", fatal::complete)) {
      second.execute(thrown::join); // So that it has yet to end.
      first
          .eventLoop()
          .terminationFuture()
          .addListener(_ -> thrown.complete(Optional.ofNullable(catchThrowable(second::close))));
    }
    assertThat(thrown.get()).isEmpty();
    second.eventLoop().terminationFuture().sync();
  }

  @Test
  void aBusyShardFlushesItsAnswersBeforeItsOtherWorkAndThenWhatThatWorkSaid() throws Exception {
    try (var loop = new NettyLoop("test", fatal::complete);
        var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var order = new LinkedBlockingQueue<String>();
      loop.spaceTurns();
      loop.execute(() -> seemBusy(loop));
      var reader =
          new SimpleChannelInboundHandler<ByteBuf>() {
            @Override
            protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
              loop.execute(() -> say(loop, "commit", order));
              loop.afterInput(() -> say(loop, "answer", order));
            }
          };
      new Bootstrap()
          .group(loop.eventLoop())
          .channelFactory(Sockets::newClient)
          .handler(reader)
          .connect(server.getLocalSocketAddress())
          .sync();
      try (var peer = server.accept()) {
        List<String> turn;
        do { // It counts as busy from the end of a window.
          peer.getOutputStream().write(1);
          turn = List.of(order.take(), order.take(), order.take(), order.take());
        } while (turn.getFirst().equals("commit"));
        assertThat(turn).containsExactly("answer", "answer sent", "commit", "commit sent");
      }
    }
  }

  private static void say(NettyLoop loop, String word, Queue<String> order) {
    order.add(word);
    loop.atEndOfTurn(() -> order.add(word + " sent"));
  }

  private static void seemBusy(NettyLoop loop) {
    for (int i = 0; i < 1000; i++) {
      loop.countMessage();
    }
    loop.schedule(1_000_000, () -> seemBusy(loop));
  }

  @Test
  void aTaskThatDefersItselfForEverLetsTimersRun() throws Exception {
    try (var loop = new NettyLoop("test", fatal::complete)) {
      var fired = new CompletableFuture<Boolean>();
      loop.execute(
          new Runnable() {
            @Override
            public void run() {
              if (!fired.isDone()) {
                loop.execute(this);
              }
            }
          });
      loop.schedule(5_000_000, () -> fired.complete(true));
      assertThat(fired.get()).isTrue();
    }
  }

  @Test
  void itKeepsUpOnlyWhileItSoonFindsItsSocketsEmpty() throws Exception {
    try (var loop = new NettyLoop("test", fatal::complete);
        var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      while (!keepsUpAtATimer(loop)) {
        assertThat(fatal).isNotDone();
      }

      // Each turn is short, and reads one byte of the many that wait.
      var keptUp = new CompletableFuture<Boolean>();
      int bytes = (int) (2 * Loop.KEEPS_UP_NANOS / 1_000_000);
      new Bootstrap()
          .group(loop.eventLoop())
          .channelFactory(Sockets::newClient)
          .option(
              ChannelOption.RECVBUF_ALLOCATOR,
              new FixedRecvByteBufAllocator(1).maxMessagesPerRead(1))
          .handler(
              new SimpleChannelInboundHandler<ByteBuf>() {
                @Override
                protected void channelRead0(ChannelHandlerContext context, ByteBuf one)
                    throws InterruptedException {
                  Thread.sleep(1);
                  if (one.readByte() == 1) {
                    keptUp.complete(loop.keepsUp());
                  }
                }
              })
          .connect(server.getLocalSocketAddress())
          .sync();
      try (var peer = server.accept()) {
        byte[] backlog = new byte[bytes];
        backlog[bytes - 1] = 1;
        peer.getOutputStream().write(backlog);
        assertThat(keptUp.get()).isFalse();
      }
    }
  }

  /** It comes later than a loop that has just started could claim to keep up. */
  private static boolean keepsUpAtATimer(NettyLoop loop) throws Exception {
    var keptUp = new CompletableFuture<Boolean>();
    loop.schedule(2 * Loop.KEEPS_UP_NANOS, () -> keptUp.complete(loop.keepsUp()));
    return keptUp.get();
  }

  @Test
  void whatATimerThrowsIsFatal() throws Exception {
    try (var loop = new NettyLoop("test", fatal::complete)) {
      loop.schedule(
          0,
          () -> {
            throw new AssertionError("broken");
          });
      assertThat(fatal.get()).hasMessage("broken");
    }
  }
}
