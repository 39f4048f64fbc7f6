package io.steadytail.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Found;
import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.LocalMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.quorum.QuorumCodec;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.testkit.SimLoop;
import io.steadytail.testkit.SimNetwork;
import io.steadytail.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;

/** A coordinator and scripted replicas in virtual time. Nodes 1 to 3 vote, and node 4 is spare. */
final class Rig {
  static final long MILLI = 1_000_000;
  static final byte[] KEY = bytes("fare/7");
  static final Placement FIRST = Placement.stable(1, List.of(1, 2, 3));

  /** Asks node 1 for the value and node 2 for the version, so that a test knows who is who. */
  static final CoordinatorSettings IN_ORDER =
      CoordinatorSettings.defaults().withChoice(CoordinatorSettings.Choice.FIXED);

  final SimWorld world;
  final SimNetwork network;
  final LocalMap maps = new LocalMap(this::suspect);
  final SimLoop clientLoop;
  final Coordinator coordinator;
  final TreeMap<Integer, Member> members = new TreeMap<>();
  int suspicions;

  private final List<ScriptedReplica> replicas = new ArrayList<>();
  private final List<SimLoop> loops = new ArrayList<>();
  private long mapVersion;

  Rig(CoordinatorSettings settings) {
    this(settings, 1);
  }

  Rig(CoordinatorSettings settings, long seed) {
    this(settings, seed, 0);
  }

  /** The coordinator takes its link to node {@code own}, if there is one, for a local one. */
  Rig(CoordinatorSettings settings, long seed, int own) {
    world = new SimWorld(seed);
    network = new SimNetwork(world);
    network.useCodecs(List.of(new QuorumCodec()));
    for (int id = 1; id <= 4; id++) {
      loops.add(world.newLoop());
      replicas.add(new ScriptedReplica(loop(id), this::node));
      network.attach(loop(id), new Endpoint(host(id), 1, 0)).listen(node(id));
      members.put(id, new Member(id, host(id), "zone", host(id), 1, 1, Member.Status.ACTIVE));
    }
    place(FIRST);
    clientLoop = world.newLoop();
    var links = new OneLocalLink(network.attach(clientLoop, "client"), host(own));
    coordinator = new Coordinator(clientLoop, links, maps, settings);
    world.runFor(Duration.ofMillis(10));
  }

  static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }

  static String host(int id) {
    return "node-" + id;
  }

  ScriptedReplica node(int id) {
    return replicas.get(id - 1);
  }

  List<ScriptedReplica> voters() {
    return replicas.subList(0, 3);
  }

  SimLoop loop(int id) {
    return loops.get(id - 1);
  }

  void kill(int id) {
    loop(id).kill();
    network.reset(host(id));
    world.runFor(Duration.ofMillis(1));
  }

  void place(Placement placement) {
    maps.offer(
        new ClusterMap(
            new UUID(1, 1),
            ++mapVersion,
            new TreeMap<>(members),
            Collections.nCopies(ScriptedReplica.PARTITIONS, placement)));
  }

  /** Gives nodes 1, 2 and 3 these counters of {@link #KEY}. Counter n has the value "vn". */
  void hold(int... counters) {
    for (int i = 0; i < counters.length; i++) {
      node(i + 1)
          .store(
              new Item(KEY, new Version(counters[i], 0, 0), Item.NEVER, bytes("v" + counters[i])));
    }
  }

  long deadline() {
    return world.nowNanos() + 1000 * MILLI;
  }

  long count(Count count) {
    return coordinator.stats().get(count);
  }

  <T extends Request> List<T> heard(Class<T> type) {
    return replicas.stream().flatMap(replica -> replica.heard(type).stream()).toList();
  }

  Heard<Found> read() {
    return run(heard -> coordinator.read(KEY, true, deadline(), heard));
  }

  /** The value of {@link #KEY}, which must be readable. */
  String get() {
    Found found = read().success();
    return found == null ? null : new String(found.value(), UTF_8);
  }

  Heard<Boolean> put(String value, Expiry expiry) {
    return run(heard -> coordinator.put(KEY, bytes(value), expiry, deadline(), heard));
  }

  Heard<Boolean> put(String value) {
    return put(value, Expiry.NEVER);
  }

  Heard<Boolean> delete() {
    return run(heard -> coordinator.delete(KEY, deadline(), heard));
  }

  <T> Heard<T> run(Consumer<Heard<T>> operation) {
    Heard<T> heard = new Heard<>();
    operation.accept(heard);
    world.await(() -> heard.ended);
    return heard;
  }

  private void suspect() {
    suspicions++;
  }

  /** One operation's outcome. */
  final class Heard<T> implements Operations.Outcome<T> {
    final long startNanos = world.nowNanos();
    boolean ended;
    long tookNanos;
    T result;
    Failure failure;
    String reason;
    String account;
    boolean aheadOfReads;

    @Override
    public void succeeded(T value) {
      end();
      result = value;
    }

    @Override
    public void failed(Failure kind, String why) {
      end();
      failure = kind;
      reason = why;
    }

    @Override
    public void waited(String what) {
      account = what;
    }

    @Override
    public boolean holdsUpReads() {
      return aheadOfReads;
    }

    T success() {
      if (!ended || failure != null) {
        throw new AssertionError("no success: " + failure + ", " + reason);
      }
      return result;
    }

    private void end() {
      if (ended) {
        throw new AssertionError("a second outcome");
      }
      ended = true;
      tookNanos = world.nowNanos() - startNanos;
    }
  }
}
