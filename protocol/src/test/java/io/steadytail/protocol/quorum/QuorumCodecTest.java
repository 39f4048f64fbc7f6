package io.steadytail.protocol.quorum;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.steadytail.core.ClusterVersion;
import io.steadytail.core.Item;
import io.steadytail.core.Limits;
import io.steadytail.core.ValueType;
import io.steadytail.core.Version;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.KeptAnswers;
import io.steadytail.protocol.change.Life;
import io.steadytail.protocol.change.Watch;
import io.steadytail.protocol.net.Message;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class QuorumCodecTest {
  private static final byte[] KEY = {0, -1, 'k'};
  private static final Version VERSION = new Version(7, -3, 1);
  private static final Stamp STAMP = new Stamp(2, Long.MIN_VALUE, 5);
  private static final List<Command> COMMANDS =
      List.of(
          new Command.Look(true),
          new Command.Delete(null, true),
          new Command.Expire(Life.at(5), Command.Expire.IF_LATER, false),
          new Command.Add(-6),
          new Command.AddDecimal(new BigDecimal("-1.5e3")),
          new Command.Append(KEY),
          new Command.Put(KEY, Life.after(7), Command.When.PRESENT, new byte[0], true));

  private final QuorumCodec codec = new QuorumCodec().forLinkVersion(ClusterVersion.NEWEST);

  static List<Message> messages() {
    var load = new Load(16, 17, 200, true, true, true, 256);
    var held =
        new Reply.Held(
            6,
            STAMP,
            VERSION,
            13,
            2,
            new byte[] {1, 2},
            true,
            14,
            VERSION,
            new Time(15, true),
            load);
    var read = new Request.Read(7, KEY, Request.Want.VALUE, false, false, 8, 9);
    List<Message> messages =
        new ArrayList<>(
            List.of(
                new Request.Settle(1, KEY, VERSION, 9),
                new Request.Write(2, new Item(KEY, VERSION, 11, new byte[] {1, 2}), 3, -4, false),
                new Request.Write(3, new Item(new byte[0], VERSION, 0, new byte[0]), 3, 4, false),
                new Request.Write(4, Item.tombstone(KEY, VERSION), 3, 4, true),
                new Request.Reserve(4, KEY, VERSION, 5),
                new Request.Read(4, KEY, Request.Want.TO_DELETE, true, true, 5, 6, -7),
                new Request.Release(KEY, -7),
                new Reply.Reserved(4, STAMP),
                new Request.Scan(5, 2047, new ScanMark(12, KEY), 100, true),
                new Request.Latency(1234),
                new Request.Change(1, KEY, -2, 3, VERSION, 4, COMMANDS, 5),
                new Reply.Changed(1, KeptAnswers.of(KEY)),
                new Reply.Changed(1, KeptAnswers.of(new byte[256])),
                new Reply.Pending(1, -2, Reply.Pending.Stage.QUEUED, 0, Version.ABSENT, -1, null),
                new Reply.Pending(1, -2, Reply.Pending.Stage.ASKING, 3, VERSION, 4, KEY),
                new Request.Confirm(-2, 3),
                held,
                read,
                new Reply.Held(
                    7,
                    STAMP,
                    Version.ABSENT,
                    0,
                    -1,
                    null,
                    false,
                    0,
                    Version.ABSENT,
                    new Time(3, false),
                    Load.NONE),
                new Reply.Stored(-8, STAMP),
                new Reply.Keys(
                    9,
                    STAMP,
                    List.of(new Reply.Listed(KEY, 17, VERSION, Reply.Listed.State.UNSURE)),
                    ScanMark.startOf(Reply.Keys.END))));
    for (Request.Want want : Request.Want.values()) {
      messages.add(new Request.Read(10, KEY, want, true, false, 500));
      messages.add(new Request.Read(11, KEY, want, false, true, 500));
    }
    for (long step : new long[] {0, 254, 255, 256, 1L << 32, Long.MAX_VALUE, -1}) {
      messages.add(new Request.Settle(1, KEY, new Version(7, -3, step), 9));
    }
    for (Reply.Held.Role role : Reply.Held.Role.values()) {
      messages.add(
          new Reply.Held(
              1,
              STAMP,
              VERSION,
              0,
              -1,
              null,
              role,
              0,
              Version.ABSENT,
              Time.UNKNOWN,
              load,
              ValueType.STRING));
    }
    for (Reply.Reason reason : Reply.Reason.values()) {
      messages.add(new Reply.Declined(12, reason));
    }
    messages.add(heldUnder(STAMP.withLoss(-9)));
    messages.add(changeUnder(new Watch(VERSION, true, 3, List.of(-9L, 0L))));
    return messages;
  }

  private static Message heldUnder(Stamp stamp) {
    return new Reply.Held(
        1, stamp, VERSION, 0, -1, null, false, 0, VERSION, Time.UNKNOWN, Load.NONE);
  }

  private static Message changeUnder(Watch watch) {
    return changeOf(List.of(new Command.IfUnchanged(watch, 1), new Command.Add(1)));
  }

  private static Message changeOf(List<Command> commands) {
    return new Request.Change(1, KEY, -2, 3, VERSION, 4, commands, 5);
  }

  @Test
  void aShardsPlacesDoNotTravelOnALinkOfVersion4() {
    var load = new Load(1, 2, 3, false, false, true, 85);
    var held =
        new Reply.Held(1, STAMP, VERSION, 0, -1, null, false, 0, VERSION, Time.UNKNOWN, load);
    QuorumCodec older = codec.forLinkVersion(ClusterVersion.REVISED_RULES);
    ByteBuf bytes = Unpooled.buffer();
    older.encode(held, bytes);

    assertThat(bytes.readableBytes()).isEqualTo(encode(held).length - Short.BYTES);
    assertThat(((Reply.Held) older.decode(bytes.readUnsignedByte(), bytes)).load())
        .isEqualTo(new Load(1, 2, 3, false, false, true, Load.USUAL_PLACES));
  }

  @Test
  void aChainTravelsAsAnIdleWatchOnlyOnALinkOfVersion4() {
    List<Command> commands = List.of(new Command.AllOrNothing(1), new Command.Add(1));
    Message chain = changeOf(commands);
    Command idle = new Command.IfUnchanged(new Watch(Version.ABSENT, true, 1), 0);
    byte[] released = encode(changeOf(List.of(idle, new Command.Add(1))));
    ByteBuf older = Unpooled.buffer();
    codec.forLinkVersion(ClusterVersion.REVISED_RULES).encode(chain, older);

    assertThat(older).isEqualTo(Unpooled.wrappedBuffer(released));
    assertThat(encode(chain)).hasSizeLessThan(released.length);
    for (ByteBuf in : List.of(older, Unpooled.wrappedBuffer(encode(chain)))) {
      assertThat(codec.decode(in.readUnsignedByte(), in))
          .usingRecursiveComparison()
          .isEqualTo(chain);
    }
  }

  @ParameterizedTest
  @MethodSource("messages")
  void aMessageSurvivesItsBytes(Message message) {
    assertThat(codec.encodes(message)).isTrue();
    ByteBuf in = Unpooled.wrappedBuffer(encode(message));
    int type = in.readUnsignedByte();
    assertThat(codec.decodes(type)).isTrue();
    assertThat(codec.decode(type, in)).usingRecursiveComparison().isEqualTo(message);
    assertThat(in.isReadable()).isFalse();
  }

  @ParameterizedTest
  @MethodSource("messages")
  void noPrefixIsAMessage(Message message) {
    byte[] bytes = encode(message);
    for (int length = 1; length < bytes.length; length++) {
      byte[] prefix = Arrays.copyOf(bytes, length);
      assertThatThrownBy(() -> decode(prefix))
          .isInstanceOfAny(IllegalArgumentException.class, IndexOutOfBoundsException.class);
    }
  }

  @Test
  void theBytesOfAReadAreFixed() {
    assertThat(encode(new Request.Read(1, KEY, Request.Want.VALUE, true, false, 2, 3)))
        .asHexString()
        .isEqualTo("010000000000000001000300FF6B410000000200000003");
  }

  @Test
  void keysAndValuesPastTheLimitsAreMalformed() {
    decode(encode(write(Limits.MAX_KEY_BYTES, Limits.MAX_VALUE_BYTES)));
    assertThatThrownBy(() -> decode(encode(write(Limits.MAX_KEY_BYTES + 1, 0))))
        .hasMessageContaining("length");
    assertThatThrownBy(() -> decode(encode(write(0, Limits.MAX_VALUE_BYTES + 1))))
        .hasMessageContaining("length");
  }

  @Test
  void mutatedBytesAreMalformedOrAStableMessage() {
    var random = new SplittableRandom(1);
    List<byte[]> corpus = messages().stream().map(this::encode).toList();
    int accepted = 0;
    for (int round = 0; round < 200_000; round++) {
      byte[] original = corpus.get(random.nextInt(corpus.size()));
      byte[] bytes = Arrays.copyOf(original, original.length + random.nextInt(3));
      for (int changes = 1 + random.nextInt(4); changes > 0; changes--) {
        bytes[random.nextInt(bytes.length)] =
            (byte) (random.nextBoolean() ? random.nextInt() : random.nextInt(-1, 20));
      }
      Message message;
      try {
        message = decode(bytes);
      } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
        continue;
      }
      accepted++;
      assertThat(encode(decode(encode(message)))).isEqualTo(encode(message));
    }
    assertThat(accepted).isBetween(20_000, 180_000);
  }

  private static Message write(int keyBytes, int valueBytes) {
    return new Request.Write(
        1, new Item(new byte[keyBytes], VERSION, 0, new byte[valueBytes]), 0, 0, false);
  }

  private byte[] encode(Message message) {
    ByteBuf out = Unpooled.buffer();
    codec.encode(message, out);
    return ByteBufUtil.getBytes(out);
  }

  private Message decode(byte[] bytes) {
    ByteBuf in = Unpooled.wrappedBuffer(bytes);
    return codec.decode(in.readUnsignedByte(), in);
  }

  @Test
  void constantsKeepThePlacesThatTheyTravelAs() {
    assertThat(names(Reply.Reason.values()))
        .startsWith(
            "NOT_VOTER CATCHING_UP ABSTAINS BUSY DISK_FULL INDEX_FULL OLD_ERA BAD_VERSION FORBIDDEN"
                + " UNRESERVED TOO_OLD NOT_UPGRADED READ_ONLY RELEASED");
    assertThat(names(Reply.Pending.Stage.values())).startsWith("QUEUED WORKING ASKING");
    assertThat(names(Reply.Listed.State.values())).startsWith("GONE LIVE UNSURE");
    assertThat(names(Request.Want.values())).startsWith("VERSION VALUE TO_WRITE TO_DELETE");
    assertThat(names(Command.When.values())).startsWith("ALWAYS ABSENT PRESENT");
    assertThat(names(Life.Kind.values())).startsWith("KEEP ENDLESS AFTER AT");
  }

  private static String names(Enum<?>[] constants) {
    return String.join(" ", Stream.of(constants).map(Enum::name).toList());
  }
}
