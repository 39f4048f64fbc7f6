package io.steadytail.transport;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ports of a node or a gateway. Handshakes, TLS included, run on a thread of its own, so a
 * storm of new connections does not delay reads. A {@link Doorway} then moves each connection to
 * the loop that serves it.
 */
public final class Listener implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Listener.class);
  private static final long REVIEW_NANOS = 1_000_000_000;

  /**
   * Serves Redis connections. {@code install} runs on the loop, and adds handlers to a channel.
   * They must close it once its input has ended.
   */
  public record Front(NettyLoop loop, Consumer<Channel> install) {}

  private final @Nullable Tls tls;
  private final Authenticator authenticator;
  private final Map<Integer, NettyNetwork> lanes;
  private final List<NettyNetwork> shards;
  private final List<Front> fronts;
  private final NettyLoop loop;
  private final Headcount headcount;
  private final Standings standings;
  private final Handshakes handshakes;
  private int lastFront;
  private int lastHome;
  private int port;

  private Listener(
      @Nullable Tls tls,
      Authenticator authenticator,
      Map<Integer, NettyNetwork> lanes,
      List<Front> fronts,
      Headcount headcount,
      NettyLoop loop) {
    this.headcount = headcount;
    this.tls = tls;
    this.authenticator = authenticator;
    this.lanes = Map.copyOf(lanes);
    shards = Stream.iterate(0, lanes::containsKey, lane -> lane + 1).map(lanes::get).toList();
    this.fronts = List.copyOf(fronts);
    this.loop = loop;
    standings = new Standings(loop);
    handshakes = new Handshakes(loop);
    lanes.values().forEach(lane -> lane.countIn(headcount));
  }

  /**
   * Starts listening. Native connections name one of {@code lanes}, and others share the fronts.
   */
  public static Listener open(
      InetSocketAddress address,
      @Nullable Tls tls,
      Authenticator authenticator,
      Map<Integer, NettyNetwork> lanes,
      List<Front> fronts,
      Consumer<Throwable> onFatal)
      throws IOException {
    return open(address, tls, authenticator, lanes, fronts, Headcount.USUAL_LIMIT, onFatal);
  }

  /** The same, with so many places in all. */
  public static Listener open(
      InetSocketAddress address,
      @Nullable Tls tls,
      Authenticator authenticator,
      Map<Integer, NettyNetwork> lanes,
      List<Front> fronts,
      int mostConnections,
      Consumer<Throwable> onFatal)
      throws IOException {
    var listener =
        new Listener(
            tls,
            authenticator,
            lanes,
            fronts,
            new Headcount(mostConnections),
            new NettyLoop("listener", onFatal));
    listener.loop.execute(listener::reviewPlaces);
    listener.port = listener.bind(address, listener::nextFront);
    listener.shards.forEach(shard -> shard.loop().spaceTurns());
    listener.bindDatagrams(new InetSocketAddress(address.getAddress(), listener.port));
    return listener;
  }

  /** Listens on one more port, whose Redis connections all go to one front. */
  public void alsoOn(InetSocketAddress address, Front front) throws IOException {
    bind(address, () -> front);
  }

  public int port() {
    return port;
  }

  public int connections() {
    return headcount.connections();
  }

  /** Stops accepting. Connections that have moved on last as long as their loops. */
  @Override
  public void close() {
    loop.close();
  }

  private int bind(InetSocketAddress address, Supplier<@Nullable Front> front) throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop.eventLoop())
            .channelFactory((ChannelFactory<ServerChannel>) Sockets::newServer)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    admit(channel, front);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      throw new IOException(
          "can't listen on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), bound.cause().getMessage()),
          bound.cause());
    }
    return ((InetSocketAddress) bound.channel().localAddress()).getPort();
  }

  private void bindDatagrams(InetSocketAddress address) {
    if (shards.isEmpty() || !Epoll.isAvailable()) {
      return;
    }
    try {
      var sockets = UdpSocket.forShards(address, shards.stream().map(NettyNetwork::loop).toList());
      for (int shard = 0; shard < sockets.size(); shard++) {
        shards.get(shard).serveOn(sockets.get(shard));
      }
    } catch (IOException failure) {
      LOG.warn(
          "Clients will use TCP alone, which costs more, since UDP port {} can't be opened: {}",
          address.getPort(),
          failure.getMessage());
    }
  }

  private void admit(Channel channel, Supplier<@Nullable Front> front) {
    Sockets.tune(channel);
    channel.pipeline().addLast(new Doorway(this, channel, front));
    headcount.arrive(channel);
  }

  private void reviewPlaces() {
    headcount.review();
    loop.schedule(REVIEW_NANOS, this::reviewPlaces);
  }

  Standings standings() {
    return standings;
  }

  Handshakes handshakes() {
    return handshakes;
  }

  Headcount headcount() {
    return headcount;
  }

  @Nullable Tls tls() {
    return tls;
  }

  Authenticator authenticator() {
    return authenticator;
  }

  NettyLoop loop() {
    return loop;
  }

  @Nullable NettyNetwork lane(int lane) {
    return lanes.get(lane);
  }

  List<NettyNetwork> shards() {
    return shards;
  }

  /** Deals trunks to the shards. One that listens knows its cluster, so those come first. */
  @Nullable NettyNetwork nextHome() {
    NettyNetwork home = null;
    for (int i = 0; i < shards.size() && (home == null || home.listener() == null); i++) {
      lastHome = (lastHome + 1) % shards.size();
      home = shards.get(lastHome);
    }
    return home;
  }

  private @Nullable Front nextFront() {
    if (fronts.isEmpty()) {
      return null;
    }
    lastFront = (lastFront + 1) % fronts.size();
    return fronts.get(lastFront);
  }
}
