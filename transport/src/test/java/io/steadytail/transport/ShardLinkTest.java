package io.steadytail.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.Limits;
import io.steadytail.core.Version;
import io.steadytail.core.VersionRange;
import io.steadytail.linux.PacketVector;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.transport.ShardedNode.Caller;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ShardLinkTest {
  private static final byte[] SMALL = new byte[1000];

  /** Where a datagram has its first note's number. */
  private static final int NUMBER_AT =
      Flow.HEADER_BYTES + Short.BYTES + VersionRange.OF_THIS_RELEASE.newest();

  @AutoClose
  private final ShardedNode node = new ShardedNode(4, null, Authenticator.OPEN, Access.PLAIN);

  ShardLinkTest() throws IOException {
    IntStream.range(0, 3).forEach(node::serve);
  }

  @Test
  void oneConnectionServesAllShardsAndEachGetsItsOwnDatagrams() throws Exception {
    for (int shard = 0; shard < 3; shard++) {
      assertThat(node.call(shard).await("up").echoByDatagram(SMALL).shard()).isEqualTo(shard);
    }
    assertThat(node.box.connections).hasValue(1);
  }

  @Test
  void manyClientsTakeOneConnectionEach() throws Exception {
    List<Caller> callers = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      var own =
          new NettyNetwork(
              node.client.loop(), List.of(Note.CODEC), ClusterId.unknown(), Access.PLAIN);
      for (int shard = 0; shard < 3; shard++) {
        callers.add(node.call(own, node.listener.port(), shard, "n1"));
      }
    }
    for (Caller caller : callers) {
      caller.await("up").echo(SMALL);
    }
    assertThat(node.listener.connections()).isEqualTo(100);
  }

  @Test
  void aShardIsDownUntilItListens() throws Exception {
    Caller caller = node.call(3);
    assertThat(caller.events.take()).isEqualTo("down");
    node.serve(3);
    assertThat(caller.await("up").echoByDatagram(SMALL).shard()).isEqualTo(3);
  }

  @Test
  void anotherNodeAtTheAddressNeverComesUp() throws Exception {
    Caller caller = node.call(node.client, node.box.port(), 0, "n2");
    assertThat(caller.events.take()).isEqualTo("down");
    assertThat(node.client.lastRefusal()).contains("leads to n1, not to n2");
  }

  @Test
  void messagesOfEverySizeArriveWhole() throws Exception {
    Caller caller = node.call(1).await("up");
    caller.echoByDatagram(SMALL);
    var random = new Random(1);
    int edge = PacketVector.PACKET_BYTES;
    for (int size :
        IntStream.concat(
                IntStream.range(edge - 40, edge), IntStream.of(0, 60_000, Limits.MAX_VALUE_BYTES))
            .toArray()) {
      byte[] body = new byte[size];
      random.nextBytes(body);
      assertThat(caller.echo(body).note().body()).hasSize(size);
    }
  }

  @Test
  void aFirewallOrASmallerMtuCostsOnlyTimeAndDatagramsAreUsedAgainAfterIt() throws Exception {
    node.box.passes = _ -> false;
    Caller caller = node.call(2).await("up");
    assertThat(caller.echo(SMALL).shard()).isEqualTo(2);
    for (int mtu : new int[] {0, 500}) {
      node.box.passes = _ -> true;
      caller.echoByDatagram(SMALL);
      node.box.passes = datagram -> datagram.length < mtu;
      assertThat(caller.echo(SMALL).shard()).isEqualTo(2);
    }
    assertThat(caller.events).doesNotContain("down");
  }

  @Test
  void aMessageWhoseLossNobodyWouldNoticeGoesInNoDatagram() throws Exception {
    assertThat(new Request.Release(SMALL, 1).needsStream()).isTrue();
    var last = new Request.Reserve(1, SMALL, Version.ABSENT, Request.Reserve.LAST_BUDGET_MICROS);
    assertThat(last.needsStream()).isTrue();
    Caller caller = node.call(2).await("up");
    caller.echoByDatagram(SMALL);
    node.box.passes = _ -> false;
    var note = new Note(Note.UNANSWERED, SMALL);

    Rig.on(node.client.loop(), () -> caller.link.send(note));

    assertThat(shardsReached(note, 1)).containsExactly(2);
  }

  /** A coordinator that is closed sends its last releases so. */
  @Test
  void aMessageThatIsSentJustBeforeTheLinkIsClosedArrives() throws Exception {
    Caller caller = node.call(2).await("up");
    var note = new Note(Note.UNANSWERED, SMALL);

    Rig.on(
        node.client.loop(),
        () -> {
          boolean sent = caller.link.send(note);
          caller.link.close();
          return sent;
        });

    assertThat(shardsReached(note, 1)).containsExactly(2);
  }

  @Test
  void denseTrafficGetsAStreamAndLeavesItAgain() throws Exception {
    Caller caller = node.call(0).await("up");
    var note = new Note(0, new byte[1]);
    while (!(caller.echo(SMALL).link() instanceof AcceptedLink)) {
      Rig.on(
          node.client.loop(), () -> IntStream.range(0, 200).allMatch(_ -> caller.link.send(note)));
      Thread.sleep(20);
    }
    assertThat(caller.echoByDatagram(SMALL).link()).isInstanceOf(SessionLink.class);
    assertThat(caller.events).isEmpty();
  }

  /** On a network that is short of packets, a client paces itself by these two. */
  @Test
  void datagramsCountAsPacketsAndABusyTrunkTellsTheirRoundTrip() throws Exception {
    List<Caller> callers = List.of(node.call(0), node.call(1), node.call(2));
    for (Caller caller : callers) {
      caller.await("up").echoByDatagram(SMALL);
    }
    NettyLoop loop = node.client.loop();
    var mostPackets = new AtomicInteger();
    node.client.gatheredBy(Gathering.on(loop, 1));
    loop.execute(
        () -> loop.gateFlushes(packets -> mostPackets.accumulateAndGet(packets, Math::max) > 0));
    Thread.sleep(400); // The trunk falls silent.
    var note = new Note(0, new byte[1]);
    while (Rig.on(loop, node.client::queueingNanos).length < callers.size()) {
      Rig.on(loop, () -> callers.stream().allMatch(caller -> caller.link.send(note)));
      Thread.sleep(1);
    }
    Rig.on(loop, () -> callers.stream().allMatch(caller -> caller.link.send(note)));
    callers.getFirst().echo(SMALL);
    assertThat(mostPackets.get()).isGreaterThanOrEqualTo(callers.size());
  }

  @Test
  void aHurriedMessageLeavesWhileAPacedLoopHoldsTheOthers() throws Exception {
    List<Caller> callers = List.of(node.call(0), node.call(1), node.call(2));
    for (Caller caller : callers) {
      caller.await("up").echoByDatagram(SMALL);
    }
    NettyLoop loop = node.client.loop();
    Gathering gathering = Gathering.on(loop, 1);
    var note = new Note(777, new byte[1]);
    loop.execute(
        () -> {
          node.client.gatheredBy(gathering);
          gathering.onQueueing(LongStream.generate(() -> 20_000_000).limit(60).toArray());
          gathering.opens(60);
          loop.gateFlushes(_ -> false);
          callers.forEach(caller -> caller.link.send(note));
          callers.get(1).link.hurry();
        });
    assertThat(shardsReached(note, 1)).containsExactly(1);

    loop.execute(() -> loop.gateFlushes(_ -> true));
    assertThat(shardsReached(note, 3)).containsExactlyInAnyOrder(0, 1, 2);
  }

  @Test
  void aSessionEndsWithItsTrunk() throws Exception {
    Caller caller = node.call(1).await("up");
    caller.echoByDatagram(SMALL);
    byte[] old = lastRequest();
    node.box.cutConnections();
    caller.await("down").await("up").echoByDatagram(SMALL);
    while (node.linksDown.get() == 0) {
      Thread.sleep(5);
    }

    node.box.sendToNode(ByteBuffer.wrap(old).putLong(10, 1000).putInt(NUMBER_AT, 777).array());
    caller.echoByDatagram(SMALL);
    assertThat(node.arrivals).noneMatch(arrival -> arrival.note().number() == 777);
  }

  @Test
  void onlyTheHostThatHoldsTheTrunkIsHeard() throws Exception {
    Caller caller = node.call(1).await("up");
    caller.echoByDatagram(SMALL);
    ByteBuffer copy = ByteBuffer.wrap(lastRequest());
    copy.putLong(10, copy.getLong(10) + 20);
    try (var elsewhere = new DatagramSocket(0, InetAddress.ofLiteral("127.0.0.2"))) {
      byte[] bytes = copy.putInt(NUMBER_AT, 777).array();
      var to = InetAddress.getLoopbackAddress();
      elsewhere.send(new DatagramPacket(bytes, bytes.length, to, node.listener.port()));
    }
    node.box.sendToNode(copy.putInt(NUMBER_AT, 778).array());
    caller.echoByDatagram(SMALL);

    assertThat(node.arrivals)
        .map(arrival -> arrival.note().number())
        .contains(778)
        .doesNotContain(777);
  }

  @Test
  void garbledDatagramsHarmNobodyElse() throws Exception {
    Caller victim = node.call(1).await("up");
    victim.echoByDatagram(new byte[8]);
    byte[] valid = lastRequest();
    var random = new Random(1);
    for (int round = 0; round < 2000; round++) {
      byte[] bytes = ByteBuffer.wrap(valid.clone()).putLong(10, 100 + round).array();
      bytes[random.nextInt(Flow.HEADER_BYTES, bytes.length)] = (byte) random.nextInt(240);
      node.box.sendToNode(Arrays.copyOf(bytes, random.nextInt(bytes.length + 8)));
    }
    assertThat(node.call(2).await("up").echo(SMALL).note()).isNotNull();
  }

  private List<Integer> shardsReached(Note note, int atLeast) throws InterruptedException {
    while (true) {
      List<Integer> shards =
          node.arrivals.stream()
              .filter(arrival -> arrival.note().number() == note.number())
              .map(ShardedNode.Arrival::shard)
              .toList();
      if (shards.size() >= atLeast) {
        return shards;
      }
      Thread.sleep(5);
    }
  }

  private byte[] lastRequest() {
    return node.box.toNode.stream().filter(ShardedNode::isNoProbe).toList().getLast().clone();
  }
}
