package io.steadytail.bench.driver;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.steadytail.cli.Steadytail;
import io.steadytail.transport.NettyLoop;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;

/** A Redis client's threads. They use epoll where it exists, since NIO's timers are too coarse. */
final class RedisThreads {
  private final RedisSettings settings;
  private final List<NettyLoop> loops;
  private final List<RedisFlusher> flushers = new ArrayList<>();
  private final RedisFlusher aside;

  RedisThreads(RedisSettings settings) {
    this.settings = settings;
    loops = new ArrayList<>();
    for (int i = 0; i < settings.threads(); i++) {
      flushers.add(start("redis-" + i, settings.ticks(), settings.flushGap().toNanos()));
    }
    aside = start("topology", false, 0);
  }

  private RedisThreads(RedisThreads all, int thread) {
    settings = all.settings;
    loops = all.loops;
    aside = all.aside;
    flushers.add(all.flushers.get(thread % all.flushers.size()));
  }

  private RedisFlusher start(String name, boolean ticks, long gapNanos) {
    var loop = new NettyLoop(name, Steadytail::halt);
    loops.add(loop);
    return new RedisFlusher(loop.eventLoop(), ticks ? new Ticks(loop) : loop::execute, gapNanos);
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
    loops.forEach(NettyLoop::close);
  }
}
