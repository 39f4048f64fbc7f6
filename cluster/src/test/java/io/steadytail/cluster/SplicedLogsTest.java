package io.steadytail.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.plan.FirstMap;
import io.steadytail.cluster.raft.MapLog;
import io.steadytail.cluster.raft.SeatHolder;
import io.steadytail.cluster.wire.Control;
import io.steadytail.cluster.wire.Seat;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.MapDelta;
import io.steadytail.protocol.map.Member;
import io.steadytail.testkit.SimDisk;
import io.steadytail.testkit.SimLoop;
import io.steadytail.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Old copies of the seats' files splice the map's log. That may fork it, but stops no node. */
class SplicedLogsTest {
  private final List<Member> members =
      IntStream.rangeClosed(1, 5)
          .mapToObj(id -> new Member(id, "n" + id, "z", "h", id, 1, Member.Status.ACTIVE))
          .toList();
  private final ClusterMap first = FirstMap.of(new UUID(1, 2), members, 4);
  private final List<Node> nodes = new ArrayList<>();

  /** A leader plans from its map unchecked, so a mix of two could stop it. */
  private final Set<ClusterMap> proposed = new HashSet<>(List.of(first));

  private SimWorld world;
  private int commits;

  static IntStream seeds() {
    return IntStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void seatsThatAreRolledBackAgainAndAgainThrowNothing(int seed) {
    world = new SimWorld(seed);
    members.forEach(member -> nodes.add(new Node(member.id())));
    nodes.forEach(Node::start);
    List<Seat> seats =
        nodes.stream().limit(3).map(node -> new Seat(node.id, node.seat.token())).toList();
    var tokens = new TreeSet<>(nodes.stream().map(node -> node.seat.token()).toList());
    nodes.forEach(node -> node.seat.onCharter(new Control.Charter(first, tokens, seats)));
    world.runFor(Duration.ofSeconds(3));

    for (int step = 0; step < 400; step++) {
      nodes.forEach(Node::propose);
      Node node = nodes.get(world.random().nextInt(nodes.size()));
      if (node.copies.isEmpty() || world.random().nextInt(4) > 0) {
        node.copies.add(node.disk.snapshot());
      } else {
        node.rollBack();
      }
      world.runFor(Duration.ofMillis(world.random().nextInt(600)));
    }

    assertThat(commits).isGreaterThan(20);
  }

  private final class Node implements SeatHolder.Host {
    final int id;
    final SimDisk disk = new SimDisk(1);
    final List<SimDisk.Snapshot> copies = new ArrayList<>();
    SimLoop loop;
    SeatHolder seat;
    MapLog led;

    Node(int id) {
      this.id = id;
    }

    void start() {
      loop = world.newLoop();
      led = null;
      seat = new SeatHolder(loop, disk.mount(loop), this);
      boolean[] loaded = {false};
      seat.load(() -> loaded[0] = true);
      world.await(() -> loaded[0]);
      seat.onMap(id, first);
    }

    void rollBack() {
      loop.kill();
      disk.killProcess();
      disk.rollBack(copies.get(world.random().nextInt(copies.size())));
      start();
    }

    void propose() {
      if (led == null || !led.isLeading() || !led.isIdle()) {
        return;
      }
      if (world.random().nextInt(4) == 0) {
        changeSeats();
      } else {
        String zone = "z" + world.random().nextInt();
        var moved = new Member(id, "n" + id, zone, "h", id, 1, Member.Status.ACTIVE);
        MapDelta change = MapDelta.next(led.map(), List.of(moved), new TreeMap<>());
        proposed.add(change.applyTo(led.map()));
        led.propose(change);
      }
    }

    /** To remove its own seat, a leader hands over: the one task that MicroRaft doesn't guard. */
    void changeSeats() {
      List<Seat> seats = led.seats();
      Node other = nodes.get(world.random().nextInt(nodes.size()));
      Seat listed = seats.stream().filter(each -> each.node() == other.id).findAny().orElse(null);
      if (listed == null) {
        MapLog log = led;
        Seat offered = new Seat(other.id, other.seat.token());
        log.shareImage(
            image -> {
              other.seat.onInvite(new Control.Invite(offered, image));
              log.addSeat(offered);
            });
      } else if (other == this || seats.size() > 3 || !listed.equals(other.seat.seat())) {
        led.removeSeat(listed, seats.get(world.random().nextInt(seats.size())));
      }
    }

    @Override
    public void send(int node, Control message) {
      Node to = nodes.get(node - 1);
      to.loop.schedule(
          world.random().nextLong(20_000_000),
          () -> to.seat.onEnvelope((Control.Envelope) message));
    }

    @Override
    public void committed(ClusterMap map) {
      assertThat(proposed.contains(map)).as("a leader has made this very map").isTrue();
      commits++;
    }

    @Override
    public void elected(MapLog log) {
      led = log;
    }
  }
}
