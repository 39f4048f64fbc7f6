package io.steadytail.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.Item;
import io.steadytail.core.Loop;
import io.steadytail.core.Version;
import io.steadytail.core.disk.Completion;
import io.steadytail.engine.EngineSettings;
import io.steadytail.engine.LsmStore;
import io.steadytail.engine.WritableStore;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.DiskNumber;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.net.Endpoint;
import io.steadytail.protocol.net.Link;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Network;
import io.steadytail.protocol.quorum.QuorumCodec;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.protocol.quorum.Stamp;
import io.steadytail.replica.peer.Lease;
import io.steadytail.replica.peer.PeerCodec;
import io.steadytail.testkit.SimDisk;
import io.steadytail.testkit.SimLoop;
import io.steadytail.testkit.SimNetwork;
import io.steadytail.testkit.SimWorld;
import io.steadytail.testkit.UnlimitedPacer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** One partition on three real shards, a spare fourth, and a probe that speaks to each directly. */
final class Rig {
  static final ReplicaSettings FAST =
      new ReplicaSettings(
          Duration.ofMillis(20),
          Duration.ofMillis(100),
          Duration.ofMillis(100),
          Duration.ofMillis(300),
          Duration.ofMillis(500),
          Duration.ofHours(1),
          4,
          100,
          0.9,
          4);

  final SimWorld world = new SimWorld(1);
  final SimNetwork network = new SimNetwork(world);
  final Host a = new Host(1);
  final Host b = new Host(2);
  final Host c = new Host(3);
  final Host spare = new Host(4);
  final List<String> moveReports = new ArrayList<>();

  private final Network probe = network.attach(world.newLoop(), "probe");
  private final ReplicaSettings settings;
  private final Parts parts;
  private ClusterMap map;

  /** What each shard is built from. */
  interface Parts {
    default UnlimitedPacer pacer(Loop loop) {
      return new UnlimitedPacer(loop);
    }

    default EngineSettings engine() {
      return EngineSettings.tiny();
    }

    default Duration rescanInterval() {
      return FAST.rescanInterval();
    }

    default Loop loop(Loop real) {
      return real;
    }

    default WritableStore store(WritableStore real) {
      return real;
    }
  }

  /** What a shard makes of each call that it gets. */
  UnaryOperator<Message> received = message -> message;

  Rig() {
    this(1);
  }

  Rig(int partitions) {
    this(partitions, FAST.pageEntries());
  }

  Rig(int partitions, int pageEntries) {
    this(partitions, pageEntries, new Parts() {});
  }

  Rig(int partitions, int pageEntries, Parts parts) {
    this.parts = parts;
    settings =
        new ReplicaSettings(
            FAST.pingInterval(),
            FAST.retryInterval(),
            FAST.repairInterval(),
            FAST.sealAfter(),
            FAST.eraInterval(),
            parts.rescanInterval(),
            pageEntries,
            FAST.missingKeysBudget(),
            FAST.pairPurgesAt(),
            FAST.receipts());
    network.useCodecs(List.of(new QuorumCodec(), new PeerCodec()));
    TreeMap<Integer, Member> members = new TreeMap<>();
    hosts().forEach(host -> members.put(host.id, host.member(Member.Status.ACTIVE)));
    map =
        new ClusterMap(
            new UUID(1, 1),
            1,
            members,
            Collections.nCopies(partitions, Placement.stable(1, List.of(1, 2, 3))));
    hosts().forEach(host -> host.start(true));
    awaitWhole(a, b, c);
  }

  int partitionOf(Item item) {
    return map.partitionOf(item.key());
  }

  Placement placement() {
    return map.placements().getFirst();
  }

  void publish(Placement placement) {
    publish(new ClusterMap(map.clusterId(), map.version() + 1, map.members(), List.of(placement)));
  }

  void remove(Host host) {
    TreeMap<Integer, Member> members = new TreeMap<>(map.members());
    members.put(host.id, host.member(Member.Status.REMOVED));
    publish(new ClusterMap(map.clusterId(), map.version() + 1, members, map.placements()));
  }

  void await(BooleanSupplier condition) {
    assertThat(world.runUntil(condition, Duration.ofSeconds(30)))
        .as("the awaited condition")
        .isTrue();
  }

  void awaitWhole(Host... hosts) {
    await(
        () -> Stream.of(hosts).allMatch(host -> host.status().whole() == map.placements().size()));
  }

  void idle() {
    world.runFor(Duration.ofSeconds(3));
  }

  static Item item(String key, long counter, String value) {
    return new Item(
        key.getBytes(UTF_8),
        new Version(counter, 7, 0),
        Item.NEVER,
        value == null ? null : value.getBytes(UTF_8));
  }

  private Stream<Host> hosts() {
    return Stream.of(a, b, c, spare);
  }

  private void publish(ClusterMap next) {
    map = next;
    hosts()
        .filter(host -> host.loop.isAlive())
        .forEach(host -> host.loop.execute(() -> host.shard.onMap(next)));
  }

  final class Host implements ShardReplicas.MoveListener, Completion<LsmStore> {
    final int id;
    final String name;
    final SimDisk disk;
    SimLoop loop;
    LsmStore store;
    Shard shard;

    Host(int id) {
      this.id = id;
      this.name = "node-" + id;
      this.disk = new SimDisk(id);
    }

    void start() {
      start(false);
    }

    void crash() {
      loop.kill();
      network.reset(name);
      disk.powerLoss();
    }

    ShardStatus status() {
      return shard.status();
    }

    ShardStatus.Behind behind() {
      return status().behind().getFirst();
    }

    Reply write(Item item, int era) {
      Reply reserved = ask(new Request.Reserve(1, item.key(), item.version(), 1_000_000));
      return reserved instanceof Reply.Reserved(_, Stamp stamp)
          ? ask(new Request.Write(1, item, era, stamp.fence(), false))
          : reserved;
    }

    Reply.Stored write(Item item) {
      return (Reply.Stored) write(item, held("era").stamp().era());
    }

    Reply read(String key) {
      return ask(
          new Request.Read(1, key.getBytes(UTF_8), Request.Want.VALUE, false, false, 1_000_000));
    }

    Reply.Held held(String key) {
      return (Reply.Held) read(key);
    }

    String value(String key) {
      byte[] value = held(key).value();
      return value == null ? null : new String(value, UTF_8);
    }

    Reply ask(Request request) {
      List<Reply> replies = new ArrayList<>();
      Link link =
          probe.connect(new Endpoint(name, 1, 0), (from, reply) -> replies.add((Reply) reply));
      await(link::isUp);
      link.send(request);
      await(() -> !replies.isEmpty());
      link.close();
      return replies.getFirst();
    }

    @Override
    public void copied(int partition, int epoch) {
      moveReports.add("copied " + epoch);
    }

    @Override
    public void ready(int partition, int epoch) {
      moveReports.add("ready " + epoch);
    }

    @Override
    public void superseded(long disk) {
      throw new AssertionError(name + " has only one process");
    }

    @Override
    public void succeeded(LsmStore opened) {
      store = opened;
    }

    @Override
    public void failed(IOException cause) {
      throw new UncheckedIOException(cause);
    }

    private void start(boolean founding) {
      loop = world.newLoop();
      store = null;
      UnlimitedPacer pacer = parts.pacer(loop);
      LsmStore.open(loop, disk.mount(loop), pacer, parts.engine(), map.clusterId(), this);
      await(() -> store != null);
      Network attached = network.attach(loop, new Endpoint(name, 1, 0));
      shard =
          new Shard(
              id,
              DiskNumber.FIRST,
              0,
              parts.loop(loop),
              attached,
              parts.store(store),
              pacer,
              settings,
              this);
      attached.listen((link, message) -> shard.onMessage(link, received.apply(message)));
      if (founding) {
        shard.found(map, () -> {});
      }
      grantLease();
      shard.onMap(map);
    }

    private void grantLease() {
      shard.onLease(
          Lease.endingNow(loop).longerBy(Duration.ofDays(1000).toMillis()).withMapConfirmed(),
          loop.bootNanos());
      loop.schedule(settings.pingInterval().toNanos(), this::grantLease);
    }

    private Member member(Member.Status status) {
      return new Member(id, name, name, name, 1, 1, status);
    }
  }
}
