package io.steadytail.cluster.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.steadytail.cluster.plan.FirstMap;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.net.Message;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ControlCodecTest {
  private final ControlCodec codec = new ControlCodec();
  private final List<Member> members =
      IntStream.rangeClosed(1, 3)
          .mapToObj(id -> new Member(id, "nö\"" + id, "z", "h", id, 1, Member.Status.ACTIVE))
          .toList();
  private final ClusterMap map = FirstMap.of(new UUID(1, 2), members, 4);
  private final Control charter =
      new Control.Charter(map, new TreeSet<>(List.of(-5L)), List.of(new Seat(1, -5)));

  @Test
  void aMessageSurvivesTheTrip() {
    ByteBuf bytes = encoded(charter);
    assertThat(codec.decode(bytes.readUnsignedByte(), bytes)).isEqualTo(charter);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "null",
        "{}",
        "{\"self\":null,\"token\":1,\"relayed\":false}",
        "{\"token\":1,\"relayed\":false,\"self\":{\"id\":0,\"name\":\"n\",\"zone\":\"z\","
            + "\"host\":\"h\",\"port\":1,\"shards\":0,\"status\":\"ACTIVE\"}}",
        "{\"token\":1,\"relayed\":false,\"self\":{\"id\":0,\"name\":\"n\",\"zone\":\"z\","
            + "\"host\":\"h\",\"port\":70000,\"shards\":1,\"status\":\"ACTIVE\"}}"
      })
  void aMalformedHelloIsRefused(String json) {
    int type = encoded(new Control.Hello(members.getFirst(), 1, false)).readUnsignedByte();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> codec.decode(type, Unpooled.copiedBuffer(json, UTF_8)));
  }

  @Test
  void damagedBytesAreRefusedOrDecodedButNeverCrash() {
    SplittableRandom random = new SplittableRandom(1);
    int refused = 0;
    for (int i = 0; i < 20_000; i++) {
      ByteBuf bytes = encoded(charter);
      bytes.setByte(random.nextInt(1, bytes.writerIndex()), random.nextInt(32, 127));
      try {
        codec.decode(bytes.readUnsignedByte(), bytes);
      } catch (IllegalArgumentException | IndexOutOfBoundsException expected) {
        refused++;
      }
    }
    assertThat(refused).isBetween(1, 19_999);
  }

  private ByteBuf encoded(Message message) {
    ByteBuf bytes = Unpooled.buffer();
    codec.encode(message, bytes);
    return bytes;
  }
}
