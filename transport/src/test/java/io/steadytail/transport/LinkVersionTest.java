package io.steadytail.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.steadytail.core.VersionRange;
import io.steadytail.transport.ShardedNode.Arrival;
import io.steadytail.transport.ShardedNode.Caller;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A {@link Note} has another layout in each version, so an echo shows that both ends use one. */
@Timeout(60)
class LinkVersionTest {
  private static final VersionRange OF_NODE = new VersionRange(2, 4);

  @AutoClose
  private final ShardedNode node = new ShardedNode(2, null, Authenticator.OPEN, Access.PLAIN);

  LinkVersionTest() throws IOException {
    node.shards.forEach(shard -> shard.speaking(OF_NODE));
    node.serve(0);
    node.serve(1);
  }

  @ParameterizedTest
  @CsvSource({"1, 2, 2, 2", "1, 3, 2, 3", "3, 5, 3, 4"})
  void datagramsTrunksAndStreamsRunAtTheNewestVersionOfBothEnds(
      int oldest, int newest, int oldestShared, int newestShared) throws Exception {
    var shared = new VersionRange(oldestShared, newestShared);
    node.client.speaking(new VersionRange(oldest, newest));
    Caller onTrunk = node.call(1).await("up");
    Caller onStream = node.call(1).await("up");

    Arrival inDatagram = onTrunk.echoByDatagram(new byte[100]);
    node.box.passes = _ -> false;
    List<Arrival> arrivals =
        List.of(
            inDatagram,
            onTrunk.echo(new byte[100]),
            onTrunk.echo(new byte[1 << 20]),
            onStream.echo(new byte[100]),
            onStream.echo(new byte[1 << 20]));

    assertThat(inDatagram.link()).isInstanceOf(SessionLink.class);
    assertThat(arrivals.getLast().link()).isInstanceOf(AcceptedLink.class);
    assertThat(arrivals).allMatch(arrival -> arrival.link().versions().equals(shared));
    assertThat(Rig.on(node.client.loop(), onTrunk.link::versions)).isEqualTo(shared);
    assertThat(Rig.on(node.client.loop(), onStream.link::versions)).isEqualTo(shared);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 1, 'this program has version 1: upgrade this program'",
    "5, 6, 'this program has versions 5 to 6: upgrade the cluster first'"
  })
  void aReleaseThatSharesNoVersionIsToldWhichEndToUpgrade(int oldest, int newest, String advice)
      throws Exception {
    node.client.speaking(new VersionRange(oldest, newest));
    assertThat(node.call(0).events.take()).isEqualTo("down");
    assertThat(node.client.lastRefusal()).contains("cluster versions 2 to 4", advice);
  }

  @Test
  void theHelloOfRelease030IsRefusedByName() throws IOException {
    ByteBuf hello = Unpooled.buffer().writeByte(Hello.MAGIC).writeShort(29).writeShort(3);
    assertThat(answerTo(hello.writeZero(27))).contains("0.3.0 or earlier: upgrade this program");
  }

  @Test
  void aHelloMayHaveFieldsOfALaterRelease() {
    byte[] field1000IsOne = {(byte) 0xc0, 0x3e, 1};
    var hello = new Hello(OF_NODE, null, Trunk.LANE, "n1", true, new Credentials("u", "p"));
    ByteBuf bytes = hello.write(Unpooled.buffer()).writeBytes(field1000IsOne);
    bytes.setShort(1, bytes.getShort(1) + field1000IsOne.length);
    bytes.setInt(5, bytes.getInt(5) + field1000IsOne.length);
    assertThat(Hello.read(bytes)).isEqualTo(hello);
  }

  private String answerTo(ByteBuf bytes) throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), node.listener.port())) {
      socket.getOutputStream().write(ByteBufUtil.getBytes(bytes));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
