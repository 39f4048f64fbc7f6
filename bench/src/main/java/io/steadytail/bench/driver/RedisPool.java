package io.steadytail.bench.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.redis.ErrorRedisMessage;
import io.netty.handler.codec.redis.RedisArrayAggregator;
import io.netty.handler.codec.redis.RedisBulkStringAggregator;
import io.netty.handler.codec.redis.RedisDecoder;
import io.netty.handler.codec.redis.RedisMessage;
import io.steadytail.transport.Access;
import io.steadytail.transport.Credentials;
import io.steadytail.transport.Tls;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Redis connections of one thread. A command waits for one with room in its pipeline. The generator
 * bounds how many can wait.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Failures close the channel, which is watched.
final class RedisPool {
  private static final long SWEEP_MILLIS = 100;

  /** With no timeout of its own, it answers with an error or once both disks have the write. */
  private static final String WAITAOF = "*4\r\n$7\r\nWAITAOF\r\n$1\r\n1\r\n$1\r\n1\r\n$1\r\n0\r\n";

  record Call<T extends @Nullable Object>(
      List<byte[]> words,
      boolean waitsForAof,
      Function<RedisMessage, T> parse,
      Target.Answer<T> answer,
      long nanos) {
    private static final byte[] EVAL = {'E', 'V', 'A', 'L'};

    byte[] firstKey() {
      return words.get(Arrays.equals(words.getFirst(), EVAL) ? 3 : 1);
    }

    void complete(RedisMessage reply) {
      if (reply instanceof ErrorRedisMessage error) {
        answer.failed(error.content(), !error.content().contains("not applied"));
      } else {
        answer.succeeded(parse.apply(reply));
      }
    }
  }

  private final RedisFlusher flusher;
  private final Bootstrap sockets;
  private final EventLoop loop;
  private final Access access;
  private final int pipeline;
  private final long timeoutNanos;
  private final Queue<Call<?>> waiting = new ConcurrentLinkedQueue<>();
  private final List<Connection> open = new ArrayList<>();
  private final ArrayDeque<Connection> withRoom = new ArrayDeque<>();

  RedisPool(
      RedisFlusher flusher,
      Bootstrap sockets,
      List<InetSocketAddress> addresses,
      RedisSettings settings) {
    this.flusher = flusher;
    this.sockets = sockets;
    loop = flusher.loop();
    access = settings.access();
    pipeline = settings.pipeline();
    timeoutNanos = settings.timeout().toNanos();
    flusher.add(this);
    addresses.forEach(this::connect);
    loop.scheduleAtFixedRate(this::expire, SWEEP_MILLIS, SWEEP_MILLIS, TimeUnit.MILLISECONDS);
  }

  void submit(Call<?> call) {
    waiting.add(call);
    flusher.request();
  }

  boolean canSend() {
    return !waiting.isEmpty() && !withRoom.isEmpty();
  }

  void send() {
    while (canSend()) {
      withRoom.remove().fill();
    }
  }

  private void expire() {
    long oldest = System.nanoTime() - timeoutNanos;
    while (!waiting.isEmpty() && waiting.element().nanos() < oldest) {
      waiting.remove().answer().failed("timed out waiting for a connection", false);
    }
    for (Connection connection : List.copyOf(open)) {
      if (!connection.sent.isEmpty() && connection.sent.element().nanos() < oldest) {
        connection.channel.close();
      }
    }
  }

  private void connect(InetSocketAddress address) {
    ChannelFuture connecting =
        sockets
            .clone()
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    Tls tls = access.tls();
                    if (tls != null) {
                      channel
                          .pipeline()
                          .addLast(
                              tls.dial(
                                  channel.alloc(), address.getHostString(), address.getPort()));
                    }
                    channel
                        .pipeline()
                        .addLast(
                            new RedisDecoder(),
                            new RedisBulkStringAggregator(),
                            new RedisArrayAggregator(),
                            new Connection(channel));
                  }
                })
            .connect(address);
    connecting
        .channel()
        .closeFuture()
        .addListener(
            _ -> {
              if (!loop.isShuttingDown()) {
                loop.schedule(() -> connect(address), SWEEP_MILLIS, TimeUnit.MILLISECONDS);
              }
            });
  }

  private static ByteBuf encode(List<byte[]> words, ByteBuf out) {
    ByteBufUtil.writeAscii(out, "*" + words.size() + "\r\n");
    for (byte[] word : words) {
      ByteBufUtil.writeAscii(out, "$" + word.length + "\r\n");
      out.writeBytes(word).writeByte('\r').writeByte('\n');
    }
    return out;
  }

  private final class Connection extends SimpleChannelInboundHandler<RedisMessage> {
    private final Channel channel;
    private final ArrayDeque<Call<?>> sent = new ArrayDeque<>();

    /** The reply to the oldest call, while the one to its WAITAOF is still to come. */
    private @Nullable RedisMessage held;

    private boolean signsIn;

    Connection(Channel channel) {
      this.channel = channel;
    }

    void fill() {
      ByteBuf out = channel.alloc().ioBuffer(4096);
      while (sent.size() < pipeline && !waiting.isEmpty()) {
        Call<?> call = waiting.remove();
        sent.add(call);
        encode(call.words(), out);
        if (call.waitsForAof()) {
          ByteBufUtil.writeAscii(out, WAITAOF);
        }
      }
      if (sent.size() < pipeline) {
        withRoom.add(this);
      }
      channel.writeAndFlush(out);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      Credentials user = access.credentials();
      signsIn = user != null;
      if (user == null) {
        takeCalls();
      } else {
        var words = Stream.of("AUTH", user.user(), user.password()).map(w -> w.getBytes(UTF_8));
        channel.writeAndFlush(encode(words.toList(), channel.alloc().ioBuffer()));
      }
    }

    private void takeCalls() {
      open.add(this);
      withRoom.add(this);
      flusher.request();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, RedisMessage reply) {
      if (signsIn) {
        signsIn = false;
        if (reply instanceof ErrorRedisMessage) {
          channel.close();
        } else {
          takeCalls();
        }
        return;
      }
      RedisMessage first = held;
      if (first == null && sent.element().waitsForAof()) {
        held = reply; // A write's reply holds no buffer.
        return;
      }
      held = null;
      if (sent.size() == pipeline) {
        withRoom.add(this);
        flusher.request();
      }
      sent.remove().complete(first instanceof ErrorRedisMessage ? first : reply);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      open.remove(this);
      withRoom.remove(this);
      sent.forEach(call -> call.answer().failed("the connection closed or timed out", true));
      sent.clear();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      channel.close();
    }
  }
}
