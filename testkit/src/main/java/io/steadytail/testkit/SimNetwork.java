package io.steadytail.testkit;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.steadytail.core.Invariant;
import io.steadytail.core.VersionRange;
import io.steadytail.protocol.net.Codec;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Network;
import io.steadytail.protocol.net.Receiver;
import io.steadytail.protocol.net.Rights;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The wires of a {@link SimWorld}. Faults and counters go by host, so give each node its own. */
public final class SimNetwork {
  /** Sees each message as it is sent. */
  public interface Filter {
    /**
     * Returns false to keep the message off the wire.
     *
     * @param release puts it on the wire after all, whenever it is run
     */
    boolean passes(Endpoint from, Endpoint to, Message message, Runnable release);
  }

  /** One host's settings and counters. */
  static final class Host {
    final Set<String> cannotReach = new HashSet<>();
    final Set<SimConnection> connections = new LinkedHashSet<>();
    final Map<String, String> misroutes = new HashMap<>();
    Rights rights = Rights.NODE;
    VersionRange versions;
    long sent;
    long nanosPerKibibyteIn;
    long slowKibibytesIn;

    Host(VersionRange versions) {
      this.versions = versions;
    }
  }

  /** A loop's place on the network. */
  final class Station implements Network {
    final SimLoop loop;
    final Endpoint endpoint;
    final Host host;
    private final VersionRange versions;
    @Nullable Receiver listener;
    long receivingUntilNanos;

    /** A test double that has none answers to any. */
    private @Nullable String name;

    Station(SimLoop loop, Endpoint endpoint) {
      this.loop = loop;
      this.endpoint = endpoint;
      this.host = host(endpoint.host());
      versions = host.versions;
    }

    @Override
    public Link connect(Endpoint to, Receiver receiver) {
      return SimLink.dialing(SimNetwork.this, this, to, receiver);
    }

    @Override
    public void listen(Receiver receiver) {
      listener = receiver;
      listening.put(endpoint, this);
    }

    @Override
    public boolean isReceiving() {
      return loop.nowNanos() < receivingUntilNanos;
    }

    @Override
    public void answerTo(String node) {
      name = node;
    }

    @Override
    public VersionRange versions() {
      return versions;
    }

    /** Who would accept a link that this station dials now. */
    @Nullable Station find(Endpoint to) {
      String at = host.misroutes.getOrDefault(to.host(), to.host());
      Station found = listening.get(new Endpoint(at, to.port(), to.lane()));
      return found != null && (found.name == null || Endpoint.mayAnswer(found.name, to.node()))
          ? found
          : null;
    }

    boolean reaches(String other) {
      return !host.cannotReach.contains(other);
    }
  }

  final RandomGenerator random;
  final Map<Endpoint, Station> listening = new HashMap<>();
  final List<Filter> filters = new ArrayList<>();
  Weather weather = Weather.CALM;

  private final Map<String, Host> hosts = new HashMap<>();
  private final Map<Class<?>, long[]> sentByType = new HashMap<>();
  private final ByteBuf scratch = Unpooled.buffer();
  private List<Codec> codecs = List.of();
  private VersionRange usualVersions = VersionRange.OF_THIS_RELEASE;

  public SimNetwork(SimWorld world) {
    random = world.newRandom();
  }

  /** Gives a loop its way to reach others. Once it listens, it takes over the endpoint. */
  public Network attach(SimLoop loop, Endpoint self) {
    return new Station(loop, self.ofAnybody());
  }

  /** The same for a loop that only connects. */
  public Network attach(SimLoop loop, String host) {
    return attach(loop, new Endpoint(host, 0, 0));
  }

  public void setWeather(Weather weather) {
    this.weather = weather;
  }

  /**
   * Makes each message of a kibibyte or more take time to reach a host, and hold up those behind it
   * on its link. It needs {@link #useCodecs}, which gives messages a size.
   */
  public void slowDownLargeMessages(String to, long nanosPerKibibyte) {
    host(to).nanosPerKibibyteIn = nanosPerKibibyte;
  }

  /** How much was sent to a host while it was {@linkplain #slowDownLargeMessages slowed down}. */
  public long slowKibibytesTo(String host) {
    return host(host).slowKibibytesIn;
  }

  /** What {@link Link#rights} says of this host at the other end of its links. */
  public void setRights(String host, Rights rights) {
    host(host).rights = rights;
  }

  /** Makes the loops that are attached to a host from now on stand in for another release. */
  public void setVersions(String host, VersionRange versions) {
    host(host).versions = versions;
  }

  /** Those of the hosts that are first named from now on. */
  public void setUsualVersions(VersionRange versions) {
    usualVersions = versions;
  }

  /** Passes every message through its bytes. */
  public void useCodecs(List<Codec> codecs) {
    this.codecs = List.copyOf(codecs);
  }

  public void addFilter(Filter filter) {
    filters.add(filter);
  }

  public void removeFilter(Filter filter) {
    filters.remove(filter);
  }

  /** Silently loses what one host sends to another, but not the other way. */
  public void cut(String from, String to) {
    host(from).cannotReach.add(to);
  }

  /** Undoes one {@link #cut}. */
  public void mend(String from, String to) {
    host(from).cannotReach.remove(to);
  }

  /** Cuts a host from all that are attached so far, both ways. */
  public void isolate(String host) {
    for (String other : List.copyOf(hosts.keySet())) {
      if (!other.equals(host)) {
        cut(host, other);
        cut(other, host);
      }
    }
  }

  /**
   * Makes the links that {@code from} dials for one host reach another, as when an address is
   * reused. Naming the same host twice undoes it. Open connections stay as they are.
   */
  public void misroute(String from, String wanted, String reached) {
    host(from).misroutes.put(wanted, reached);
  }

  /** Undoes every cut and every wrong route. */
  public void heal() {
    hosts.values().forEach(host -> host.misroutes.clear());
    hosts.values().forEach(host -> host.cannotReach.clear());
  }

  /** Ends all of a host's connections, as when its process dies. Both ends hear of it. */
  public void reset(String host) {
    List.copyOf(host(host).connections).forEach(SimConnection::reset);
  }

  /** Ends only the connections between two hosts. */
  public void reset(String host, String other) {
    List.copyOf(host(host).connections).stream()
        .filter(host(other).connections::contains)
        .forEach(SimConnection::reset);
  }

  public long messagesSent() {
    return hosts.values().stream().mapToLong(host -> host.sent).sum();
  }

  /** Counts the messages of a class, or of a whole family. */
  public long messagesSent(Class<? extends Message> type) {
    return sentByType.entrySet().stream()
        .filter(entry -> type.isAssignableFrom(entry.getKey()))
        .mapToLong(entry -> entry.getValue()[0])
        .sum();
  }

  /** How many connections a host has open, in both directions. */
  public int connections(String host) {
    return host(host).connections.size();
  }

  long delayNanos() {
    return random.nextLong(weather.minDelayNanos(), weather.maxDelayNanos() + 1);
  }

  long transferNanos(Station to, Message message) {
    if (to.host.nanosPerKibibyteIn == 0) {
      return 0;
    }
    scratch.clear();
    codecs.stream().filter(each -> each.encodes(message)).forEach(c -> c.encode(message, scratch));
    int kibibytes = scratch.readableBytes() / 1024;
    to.host.slowKibibytesIn += kibibytes;
    return kibibytes * to.host.nanosPerKibibyteIn;
  }

  boolean happens(double chance) {
    return chance > 0 && random.nextDouble() < chance;
  }

  /** Counts a message, and returns it as the other end will see it. */
  Message sent(Station from, Message message, int linkVersion) {
    from.host.sent++;
    sentByType.computeIfAbsent(message.getClass(), _ -> new long[1])[0]++;
    for (Codec family : codecs) {
      if (family.encodes(message)) {
        Codec codec = family.forLinkVersion(linkVersion);
        codec.encode(message, scratch.clear());
        int type = scratch.readUnsignedByte();
        Invariant.check(codec.decodes(type), "a codec decodes the types that it encodes");
        Message decoded = codec.decode(type, scratch);
        Invariant.check(!scratch.isReadable(), "a codec reads all that it wrote");
        return decoded;
      }
    }
    if (!codecs.isEmpty()) {
      throw new AssertionError("no codec for " + message.getClass());
    }
    return message;
  }

  private Host host(String name) {
    return hosts.computeIfAbsent(name, _ -> new Host(usualVersions));
  }
}
