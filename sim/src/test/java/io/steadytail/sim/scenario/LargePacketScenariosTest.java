package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.steadytail.client.Expiry;
import io.steadytail.protocol.net.Message;
import io.steadytail.server.node.Node;
import io.steadytail.sim.history.Operation;
import io.steadytail.sim.history.Operation.Result;
import io.steadytail.testkit.KnownBug;
import java.time.Duration;

/** An open bug: see journal/bugs/node-without-large-packets-counts-as-sound.md. */
class LargePacketScenariosTest extends Scene {
  private static final int PACKET_BYTES = 1450;
  private static final int VALUE_BYTES = 3000;

  @Scenario
  void noPeerIsSafeToStopBesideANodeThatLargeMessagesMiss() throws Exception {
    Gate link = stop(LargePacketScenariosTest::needsAFullPacket).across(c);
    for (int key = 0; key < 10; key++) {
      saved(putLarge("key" + key));
      pass(500);
    }
    assertThat(link.catches()).isPositive();
    assertThat(entryOn(c, "key0")).isNull();

    boolean isCleared = objectionsToStopping(b).isEmpty();
    b.stop();
    await(() -> !b.isRunning());
    boolean fails = finish(putLarge(KEY)).result() != Result.OK;

    KnownBug.expectFailure(
        "a cleared stop",
        () -> assertThat(isCleared && fails).as("a cleared stop fails a write").isFalse());
    b.start();
  }

  private Operation putLarge(String key) {
    return client.put(key, VALUE_BYTES, Expiry.NEVER, Duration.ofSeconds(1), NOTHING);
  }

  private static boolean needsAFullPacket(Message message) {
    ByteBuf bytes = Unpooled.buffer();
    Node.codecs().stream()
        .filter(codec -> codec.encodes(message))
        .forEach(codec -> codec.encode(message, bytes));
    return bytes.readableBytes() > PACKET_BYTES;
  }
}
