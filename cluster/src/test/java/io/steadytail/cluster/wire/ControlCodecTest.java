package io.steadytail.cluster.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.steadytail.cluster.join.ClusterName;
import io.steadytail.cluster.plan.FirstMap;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.MapDelta;
import io.steadytail.protocol.map.MapHeader;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.MemberTraits;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Protobuf;
import io.steadytail.protocol.proto.MapProto;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @Test
  void fieldsOfALaterReleaseArePassedOver() {
    Control hello = new Control.Hello(members.getFirst(), ClusterName.NONE, 1, false);
    ByteBuf bytes = encoded(hello);
    int type = bytes.readUnsignedByte();
    String later = bytes.toString(UTF_8).replace("{", "{\"later\":[1,{}],");
    assertThat(codec.decode(type, Unpooled.copiedBuffer(later, UTF_8))).isEqualTo(hello);
  }

  @Test
  void fieldsOfTheMapThatOnlyALaterReleaseKnowsAreKept() {
    byte[] field1000IsOne = {(byte) 0xc0, 0x3e, 1};
    var traits = new MemberTraits(Protobuf.parse(field1000IsOne, MapProto.MemberTraits.parser()));
    var header = new MapHeader(Protobuf.parse(field1000IsOne, MapProto.MapHeader.parser()));
    Member first = members.getFirst().withTraits(traits);
    ClusterMap later =
        MapDelta.next(map, List.of(first), new TreeMap<>()).withHeader(header).applyTo(map);

    ClusterMap held = Json.read(Json.write(later), ClusterMap.class);
    Member leaving = held.member(1).placedLike(members.getLast()).withStatus(Member.Status.LEAVING);
    ClusterMap changed = MapDelta.next(held, List.of(leaving), new TreeMap<>()).applyTo(held);
    ClusterMap passedOn = Json.read(Json.write(changed), ClusterMap.class);

    assertThat(held.digest()).isEqualTo(later.digest());
    assertThat(held.digest()).isNotEqualTo(held.withHeader(MapHeader.EMPTY).digest());
    assertThat(passedOn.header().fields().toByteArray()).isEqualTo(field1000IsOne);
    assertThat(passedOn.member(1).traits().fields().toByteArray()).isEqualTo(field1000IsOne);
    assertThat(Json.read(Json.write(first), Member.class)).isEqualTo(first);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "(?s).*|''",
        "(?s).+|null",
        "(?s).+|{}",
        "\"self\":\\{[^}]*}|\"self\":null",
        "\"shards\":\\d+|\"shards\":0",
        "\"port\":\\d+|\"port\":70000"
      })
  void aMalformedHelloIsRefused(String part, String replacement) {
    var hello = new Control.Hello(members.getFirst(), ClusterName.NONE, 1, false);
    ByteBuf sound = encoded(hello);
    int type = sound.readUnsignedByte();
    String json = sound.toString(UTF_8).replaceFirst(part, replacement);

    assertThat(codec.decode(type, sound)).isEqualTo(hello);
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
