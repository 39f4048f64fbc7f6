package io.steadytail.transport;

import io.netty.channel.Channel;
import io.netty.channel.epoll.Epoll;
import io.steadytail.core.VersionRange;
import io.steadytail.protocol.net.Codec;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Network;
import io.steadytail.protocol.net.Receiver;
import io.steadytail.protocol.net.Rights;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One loop's links. A client's links to shards are {@link ShardLink}s, as are those that a node
 * opens {@linkplain #connectSparingly sparingly}, and all others are TCP streams. Closing the loop
 * closes them.
 */
public final class NettyNetwork implements Network {
  private static final Logger LOG = LoggerFactory.getLogger(NettyNetwork.class);
  private static final long LOG_GAP_NANOS = 10_000_000_000L;
  private static final int TICKS_PER_SAMPLE = 2;

  /** The replies to so many fit the buffer that Linux grants a socket by default. */
  private static final int DATAGRAM_REQUESTS_PER_TURN = 128;

  private final NettyLoop loop;
  private final List<Codec> codecList;
  private final Map<Integer, Codecs> codecsByVersion = new HashMap<>();
  private final ClusterId cluster;
  private final Access access;
  private final Set<DialledLink> dialled = new LinkedHashSet<>();

  private final Map<Trunk.Id, Trunk> trunks = new LinkedHashMap<>();
  private final Map<String, String> refusalsByAddress = new HashMap<>();
  private final Soundings soundings = new Soundings();
  private final HandOver handOver;
  private final Standings standings;

  private volatile @Nullable Receiver listener;
  private volatile @Nullable UdpSocket socket;
  private volatile @Nullable Headcount headcount;
  private long turn;
  private int askedInTurn;
  private volatile String name = Endpoint.ANYBODY;
  private volatile boolean staff;
  private volatile VersionRange versions = VersionRange.OF_THIS_RELEASE;
  private volatile Hosts hosts = Hosts.SYSTEM;
  private boolean ticking;
  private volatile @Nullable Gathering gathering;
  private long ticks;
  private long loggedNanos;
  private @Nullable Endpoint refusedBy;
  private volatile @Nullable String lastRefusal;
  private volatile Rights granted = Rights.READ;

  public NettyNetwork(NettyLoop loop, List<Codec> codecs, ClusterId cluster, Access access) {
    this.loop = loop;
    this.codecList = List.copyOf(codecs);
    this.cluster = cluster;
    this.access = access;
    handOver = new HandOver(loop);
    standings = new Standings(loop);
    loggedNanos = loop.nowNanos() - LOG_GAP_NANOS;
  }

  /**
   * A second link to one shard gets a stream, since its purpose is not to share the first's way.
   */
  @Override
  public Link connect(Endpoint to, Receiver receiver) {
    if (staff || to.lane() == Endpoint.CONTROL || to.lane() == Endpoint.BROKER) {
      return stream(to, receiver);
    }
    Link link = attach(to, receiver, 0);
    return link == null ? stream(to, receiver) : link;
  }

  /** A second link to one shard gets a second trunk, which the other shards' second links share. */
  @Override
  public Link connectSparingly(Endpoint to, Receiver receiver) {
    Link link = null;
    for (int number = 0; link == null; number++) {
      link = attach(to, receiver, number);
    }
    return link;
  }

  private @Nullable Link attach(Endpoint to, Receiver receiver, int number) {
    var id = new Trunk.Id(new Endpoint(to.host(), to.port(), Trunk.LANE, to.node()), number);
    return trunks.computeIfAbsent(id, ignored -> new Trunk(this, id)).attach(to, receiver);
  }

  DialledLink stream(Endpoint to, Receiver receiver) {
    var link = new DialledLink(this, to, receiver);
    dialled.add(link);
    link.dial();
    if (!ticking) {
      ticking = true;
      loop.schedule(DialledLink.TICK_NANOS, this::tick);
    }
    return link;
  }

  @Override
  public boolean isReceiving() {
    return dialled.stream().anyMatch(DialledLink::isReceiving);
  }

  @Override
  public Optional<String> refusalAt(Endpoint address) {
    return Optional.ofNullable(refusalsByAddress.get(address.address()));
  }

  @Override
  public void listen(Receiver receiver) {
    listener = receiver;
  }

  @Override
  public void answerTo(String node) {
    name = node;
    staff = true;
  }

  @Override
  public VersionRange versions() {
    return versions;
  }

  /** Has it stand in for another release. Call it before there is a link. */
  NettyNetwork speaking(VersionRange others) {
    versions = others;
    return this;
  }

  @Override
  public void settleOn(UUID id) {
    cluster.set(id);
  }

  @Override
  public Network anonymous() {
    var other = new NettyNetwork(loop, codecList, ClusterId.unknown(), access);
    other.staff = staff;
    other.versions = versions;
    return other;
  }

  /** A way out for another loop, as the same user of the same cluster. */
  public NettyNetwork alsoFor(NettyLoop other) {
    return new NettyNetwork(other, codecList, cluster, access);
  }

  /**
   * Why a peer last turned a link down (a wrong password, another cluster, a bad certificate),
   * unless it has accepted one since. Any thread may ask.
   */
  public @Nullable String lastRefusal() {
    return lastRefusal;
  }

  /** What the last node to let it in allows it. A node ends a link whose rights have changed. */
  public Rights grantedRights() {
    return granted;
  }

  /** Tells a client's gathering how its links fare, and the nodes when its batches are due. */
  public NettyNetwork gatheredBy(Gathering requests) {
    gathering = requests;
    return this;
  }

  /** Lets its links in at a node that takes no more clients, if they have an admin's rights. */
  public NettyNetwork forOperator() {
    staff = true;
    return this;
  }

  public NettyLoop loop() {
    return loop;
  }

  /** One for each link that is in use. */
  long[] queueingNanos() {
    return LongStream.concat(
            dialled.stream()
                .filter(link -> !link.isTrunk())
                .mapToLong(DialledLink::recentQueueingNanos),
            soundings.queueingNanos())
        .filter(nanos -> nanos > 0)
        .toArray();
  }

  long longGapNanos() {
    return gathering == null ? 0 : gathering.longGapNanos();
  }

  boolean isStaff() {
    return staff;
  }

  /** For a link that has these versions. Call it on the loop. */
  Codecs codecs(VersionRange shared) {
    return codecsByVersion.computeIfAbsent(
        shared.newest(),
        version ->
            new Codecs(codecList.stream().map(each -> each.forLinkVersion(version)).toList()));
  }

  ClusterId cluster() {
    return cluster;
  }

  Hosts hosts() {
    return hosts;
  }

  NettyNetwork lookingUpIn(Hosts others) {
    hosts = others;
    return this;
  }

  Access access() {
    return access;
  }

  @Nullable Receiver listener() {
    return listener;
  }

  /** Watches the links that this loop dialled. */
  Standings standings() {
    return standings;
  }

  HandOver handOver() {
    return handOver;
  }

  @Nullable UdpSocket socket() {
    return socket;
  }

  /** From now on, the sockets that it dials take places of this node's. */
  void countIn(Headcount places) {
    headcount = places;
  }

  void count(Channel dialling) {
    Headcount places = headcount;
    if (places != null) {
      places.dial(dialling);
    }
  }

  void serveOn(UdpSocket bound) {
    socket = bound;
  }

  /** Opened at its first use. Null where there is no epoll, or no descriptor to spare. */
  @Nullable UdpSocket clientSocket() {
    if (socket == null && Epoll.isAvailable()) {
      try {
        socket = UdpSocket.forClient(loop);
      } catch (IOException failure) {
        LOG.warn("No datagrams are used, since no socket can be opened: {}", failure.getMessage());
      }
    }
    return socket;
  }

  /**
   * A paced loop's turns are long, but it is idle while the replies come. And what overflowed to
   * the trunks would double the packets that it is short of.
   */
  boolean mayAskByDatagram() {
    if (turn != loop.turn()) {
      turn = loop.turn();
      askedInTurn = 0;
    }
    return ++askedInTurn <= DATAGRAM_REQUESTS_PER_TURN || longGapNanos() > 0;
  }

  /** Takes over a connection that has moved to this loop. One that comes too early dials again. */
  @SuppressWarnings("FutureReturnValueIgnored")
  void accept(
      Channel channel,
      Hello hello,
      Rights rights,
      @Nullable SignIn signIn,
      @Nullable Receiver receiver) {
    if (receiver == null) {
      channel.close();
    } else {
      new AcceptedLink(this, channel, receiver, rights).welcome(hello, name, signIn);
    }
  }

  void forgetTrunk(Trunk.Id id) {
    trunks.remove(id);
  }

  void forget(DialledLink link) {
    dialled.remove(link);
  }

  void refused(Endpoint by, String reason) {
    refusalsByAddress.put(by.address(), reason);
    refusedBy = by;
    lastRefusal = "can't talk to " + by.address() + ": " + reason;
    if (loop.nowNanos() - loggedNanos >= LOG_GAP_NANOS) {
      loggedNanos = loop.nowNanos();
      LOG.warn("{}", lastRefusal);
    }
  }

  /** Whatever turned a link down there no longer listens. */
  void unreachable(Endpoint at) {
    refusalsByAddress.remove(at.address());
  }

  void welcomed(Endpoint by, Rights rights) {
    refusalsByAddress.remove(by.address());
    granted = rights;
    if (by.equals(refusedBy)) {
      refusedBy = null;
      lastRefusal = null;
    }
  }

  private void tick() {
    dialled.forEach(DialledLink::tick);
    trunks.values().forEach(Trunk::tick);
    Tls tls = access.tls();
    if (tls != null && !dialled.isEmpty()) {
      tls.followIfClient();
    }
    if (gathering != null) {
      soundings.tick(trunks.values());
      if (++ticks % TICKS_PER_SAMPLE == 0) {
        gathering.onQueueing(queueingNanos());
      }
    }
    loop.schedule(DialledLink.TICK_NANOS, this::tick);
  }
}
