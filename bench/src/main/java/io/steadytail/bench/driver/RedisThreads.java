package io.steadytail.bench.driver;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** A Redis client's threads. They use epoll where it exists, since NIO's timers are too coarse. */
final class RedisThreads {
  private final RedisSettings settings;
  private final EventLoopGroup group;
  private final List<RedisFlusher> flushers = new ArrayList<>();
  private final RedisFlusher aside;

  RedisThreads(RedisSettings settings) {
    this.settings = settings;
    AtomicInteger started = new AtomicInteger();
    ThreadFactory threads =
        task -> new FastThreadLocalThread(task, "redis-" + started.getAndIncrement());
    group = newGroup(settings.threads(), threads);
    for (int i = 0; i < settings.threads(); i++) {
      flushers.add(new RedisFlusher(group.next(), settings.flushGap().toNanos()));
    }
    aside =
        new RedisFlusher(
            newGroup(1, task -> new FastThreadLocalThread(task, "topology")).next(), 0);
  }

  private RedisThreads(RedisThreads all, int thread) {
    settings = all.settings;
    group = all.group;
    aside = all.aside;
    flushers.add(all.flushers.get(thread % all.flushers.size()));
  }

  private static EventLoopGroup newGroup(int size, ThreadFactory threads) {
    return new MultiThreadIoEventLoopGroup(
        size,
        threads,
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  /** Just one of them, for a client of a crowd. {@code thread} wraps around. */
  RedisThreads only(int thread) {
    return new RedisThreads(this, thread);
  }

  int count() {
    return flushers.size();
  }

  RedisSettings settings() {
    return settings;
  }

  /** Opens a connection to each address. {@code thread} wraps around. */
  RedisPool open(int thread, List<InetSocketAddress> addresses) {
    return open(flushers.get(thread % flushers.size()), addresses);
  }

  /**
   * A connection on a thread that carries no timed command. Parsing a topology takes milliseconds,
   * which would hold up every client that shares the thread.
   */
  RedisPool openAside(InetSocketAddress address) {
    return open(aside, List.of(address));
  }

  private RedisPool open(RedisFlusher flusher, List<InetSocketAddress> addresses) {
    EventLoop loop = flusher.loop();
    Bootstrap sockets =
        new Bootstrap()
            .group(loop)
            .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class);
    return new RedisPool(flusher, sockets, addresses, settings);
  }

  void close() {
    aside.loop().shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
