package io.steadytail.bench.echo;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.steadytail.bench.driver.Target;
import io.steadytail.transport.Gathering;
import io.steadytail.transport.NettyLoop;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends echo servers the messages that the Java client would send three replicas, in about the same
 * sizes. It never hedges, and has no timeout, so it is for healthy networks only.
 */
public final class EchoTarget implements Target {
  private static final int REQUEST_BYTES = 40;
  private static final int REPLY_BYTES = 64;
  private static final int VALUE_BYTES = 1024;
  private static final int CONNECT_MILLIS = 3000;

  private final List<Gathering> loops = new ArrayList<>();
  private final List<List<Caller>> callers = new ArrayList<>();

  public EchoTarget(List<InetSocketAddress> servers, int threads) {
    for (int i = 0; i < threads; i++) {
      NettyLoop loop = new NettyLoop("echo-" + i, Throwable::printStackTrace);
      Gathering gathering = Gathering.on(loop, threads);
      loops.add(gathering);
      List<Caller> ofLoop = servers.stream().map(server -> connect(loop, server)).toList();
      callers.add(ofLoop);
      var _ =
          loop.eventLoop()
              .scheduleAtFixedRate(
                  () ->
                      gathering.onQueueing(
                          ofLoop.stream().mapToLong(Caller::queueingNanos).toArray()),
                  200,
                  200,
                  TimeUnit.MILLISECONDS);
    }
  }

  @Override
  public void get(byte[] key, Answer<byte @Nullable []> answer) {
    withReplicas(
        key,
        three -> {
          Runnable both = second(() -> answer.succeeded(null));
          three.get(0).call(REQUEST_BYTES, REPLY_BYTES + VALUE_BYTES, both);
          three.get(1).call(REQUEST_BYTES, REPLY_BYTES, both);
        });
  }

  @Override
  public void put(byte[] key, byte[] value, long ttlMillis, Answer<@Nullable Object> answer) {
    withReplicas(
        key,
        three -> {
          Runnable stored = second(() -> answer.succeeded(null));
          Runnable asked =
              second(
                  () ->
                      three.forEach(
                          each -> each.call(REPLY_BYTES + value.length, REQUEST_BYTES, stored)));
          three.get(0).call(REQUEST_BYTES, REPLY_BYTES, asked);
          three.get(1).call(REQUEST_BYTES, REPLY_BYTES, asked);
        });
  }

  @Override
  public void delete(byte[] key, Answer<@Nullable Object> answer) {
    put(key, new byte[0], 0, answer);
  }

  @Override
  public void getAll(List<byte[]> keys, Answer<List<byte @Nullable []>> answer) {
    answer.failed("an echo has no multi-key lookups", false);
  }

  @Override
  public boolean keepsData() {
    return false;
  }

  @Override
  public void close() {
    loops.forEach(each -> each.loop().close());
  }

  private void withReplicas(byte[] key, Consumer<List<Caller>> action) {
    int hash = (Arrays.hashCode(key) * 0x9E3779B9) >>> 1;
    int lane = hash % loops.size();
    List<Caller> all = callers.get(lane);
    int first = hash / loops.size();
    Gathering gathering = loops.get(lane);
    gathering.submit(
        () -> {
          gathering.countCall(false);
          action.accept(
              List.of(
                  all.get(first % all.size()),
                  all.get((first + 1) % all.size()),
                  all.get((first + 2) % all.size())));
        },
        false);
  }

  /** A task that acts the second time that it runs, as a quorum does. */
  private static Runnable second(Runnable then) {
    int[] runs = {0};
    return () -> {
      if (++runs[0] == 2) {
        then.run();
      }
    };
  }

  private Caller connect(NettyLoop loop, InetSocketAddress server) {
    Channel channel = new EpollSocketChannel();
    Caller caller = new Caller(loop, channel);
    channel.pipeline().addLast(caller);
    loop.eventLoop().register(channel).syncUninterruptibly();
    channel.config().setConnectTimeoutMillis(CONNECT_MILLIS);
    Throwable failure = channel.connect(server).awaitUninterruptibly().cause();
    if (failure != null) {
      close();
      throw new IllegalStateException(
          "no echo server answers at " + server.getHostString() + ":" + server.getPort(), failure);
    }
    return caller;
  }

  /** Replies come in the order of the requests. */
  private static final class Caller extends EchoWire {
    private final Queue<Runnable> waiting = new ArrayDeque<>();

    Caller(NettyLoop loop, Channel channel) {
      super(loop, channel);
    }

    void call(int bytes, int replyBytes, Runnable answered) {
      waiting.add(answered);
      send(bytes, replyBytes);
    }

    @Override
    void onFrame(int replyBytes) {
      waiting.remove().run();
    }
  }
}
