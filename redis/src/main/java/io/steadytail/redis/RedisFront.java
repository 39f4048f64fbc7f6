package io.steadytail.redis;

import io.netty.channel.Channel;
import io.steadytail.client.Operations;
import io.steadytail.core.Loop;
import io.steadytail.protocol.map.MapSource;
import io.steadytail.protocol.net.Rights;
import io.steadytail.redis.command.CommandTable;
import io.steadytail.redis.command.Host;
import io.steadytail.redis.command.Instance;
import io.steadytail.redis.command.Session;
import io.steadytail.redis.pipeline.Failures;
import io.steadytail.redis.pipeline.Pulse;
import io.steadytail.redis.pipeline.WalkPace;
import io.steadytail.redis.topology.Absences;
import io.steadytail.redis.topology.Deal;
import io.steadytail.redis.topology.DealByNode;
import io.steadytail.redis.topology.Health;
import io.steadytail.redis.topology.TopologySource;
import io.steadytail.transport.Authenticator;
import io.steadytail.transport.Visitor;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the Redis protocol on one loop, where all of its methods are called. */
public final class RedisFront {
  private static final Logger LOG = LoggerFactory.getLogger(RedisFront.class);

  private final Loop loop;
  private final Operations operations;
  private final Set<Connection> connections = new LinkedHashSet<>();
  private final Admission admission;
  private final InputPace pace;
  private final Pulse pulse;
  private final Function<Deal, Host> hosts;
  private final Host nodePort;
  private boolean leaving;

  /**
   * Makes a front, on any thread.
   *
   * @param ownRights those of this process in the cluster, which no client exceeds
   * @param selfId this node's id, or {@code Member.NONE} in a gateway
   * @param onFull sheds background work and hedges, before a limit refuses or closes a client
   */
  public RedisFront(
      Loop loop,
      Operations operations,
      MapSource maps,
      Authenticator authenticator,
      Supplier<Rights> ownRights,
      IntSupplier selfId,
      Instance.Part part,
      Runnable onFull) {
    this(
        loop,
        operations,
        maps,
        authenticator,
        ownRights,
        selfId,
        part,
        new Admission(loop, onFull),
        loop);
  }

  /** Standstills are measured on the boot clock of {@code clocks}, since a suspension is one. */
  RedisFront(
      Loop loop,
      Operations operations,
      MapSource maps,
      Authenticator authenticator,
      Supplier<Rights> ownRights,
      IntSupplier selfId,
      Instance.Part part,
      Admission admission,
      Loop clocks) {
    this.loop = loop;
    this.operations = operations;
    this.admission = admission;
    pace = new InputPace(clocks);
    pulse = new Pulse(clocks::bootNanos);
    var commands = new CommandTable();
    var health = new Health(loop, operations, maps);
    var absences = new Absences(loop, operations, maps, selfId);
    var walks = new WalkPace(loop);
    hosts =
        deal ->
            new Host(
                loop,
                commands,
                authenticator,
                ownRights,
                new TopologySource(loop, maps, selfId, absences, deal),
                health,
                maps,
                walks,
                part);
    nodePort = hosts.apply(new DealByNode());
    loop.execute(this::keepBeating);
  }

  /** Call it once, on any thread. A loop may be busy for seconds as its process starts. */
  public void beforePortOpens() {
    pulse.beforePortOpens();
  }

  private void keepBeating() {
    beat();
    loop.schedule(Pulse.BEAT_NANOS, this::keepBeating);
  }

  void beat() {
    pulse.beat(this::onStandstill);
  }

  /** A client that has closed hears of no refusal, so the log is its only trace. */
  private void onStandstill(long lengthNanos) {
    int cancelled = 0;
    for (Connection connection : connections) {
      cancelled += connection.onStandstill(lengthNanos) ? 1 : 0;
    }
    if (cancelled > 0) {
      LOG.warn(
          "This loop stood still for {} ms, so any writes that waited on {} Redis connections are refused",
          TimeUnit.NANOSECONDS.toMillis(lengthNanos),
          cancelled);
    }
  }

  /** Takes over a channel of this loop. Bytes that were already read are passed on afterwards. */
  public void install(Channel channel) {
    install(channel, nodePort);
  }

  /** The same for a port that advertises the slots in another way. Any thread may ask. */
  public Consumer<Channel> installerFor(Deal deal) {
    Host host = hosts.apply(deal);
    return channel -> install(channel, host);
  }

  private void install(Channel channel, Host host) {
    if (leaving) {
      var _ = channel.close();
      return;
    }
    var session =
        new Session(
            host,
            host.part().newClientId(),
            (InetSocketAddress) channel.localAddress(),
            Visitor.of(channel));
    var connection =
        new Connection(
            channel, loop, operations, host.maps(), session, admission, pace, pulse, this::beat);
    connection.onArrival();
    connections.add(connection);
    host.part().add(session, channel, connection);
    channel.closeFuture().addListener(_ -> connections.remove(connection));
    channel.pipeline().addLast(connection);
  }

  /** Takes no more connections, and closes each once its commands are answered. */
  void leave() {
    leave(loop.nowNanos());
  }

  private void leave(long sinceNanos) {
    leaving = true;
    connections.forEach(connection -> connection.leave(Failures.STOPPING, sinceNanos));
  }

  /**
   * Leaves, from any thread. It completes once no connection is left, or in seven seconds. Every
   * command has its reply within four, so the rest is for clients that are slow to read.
   */
  public CompletableFuture<Boolean> drain() {
    var drained = new CompletableFuture<Boolean>();
    long now = loop.nowNanos(); // A flooded loop may hear of it seconds later.
    loop.execute(() -> leave(now));
    loop.execute(() -> drainInto(drained));
    return drained.completeOnTimeout(false, 7, TimeUnit.SECONDS);
  }

  private void drainInto(CompletableFuture<Boolean> drained) {
    if (connections.isEmpty()) {
      drained.complete(true);
    } else if (!drained.isDone()) {
      loop.schedule(TimeUnit.MILLISECONDS.toNanos(5), () -> drainInto(drained));
    }
  }

  void setPatience(Duration patience) {
    admission.setPatience(patience);
  }

  long heldBytes() {
    return admission.heldBytes();
  }

  long workBytes() {
    return admission.workBytes();
  }

  public int connections() {
    return connections.size();
  }
}
