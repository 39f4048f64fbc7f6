package io.steadytail.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.core.pace.Work;
import io.steadytail.engine.Digest;
import io.steadytail.engine.Entry;
import io.steadytail.engine.Position;
import io.steadytail.engine.Pulse;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.quorum.Stamp;
import io.steadytail.protocol.quorum.Time;
import io.steadytail.replica.peer.Acceptance;
import io.steadytail.replica.peer.AcceptedLoss;
import io.steadytail.replica.peer.Ballot;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.ChainEntry;
import io.steadytail.replica.peer.ChainMessage;
import io.steadytail.replica.peer.Cursor;
import io.steadytail.replica.peer.Eras;
import io.steadytail.replica.peer.Escrow;
import io.steadytail.replica.peer.Fence;
import io.steadytail.replica.peer.FenceCount;
import io.steadytail.replica.peer.Fitness;
import io.steadytail.replica.peer.Incarnation;
import io.steadytail.replica.peer.Incarnations;
import io.steadytail.replica.peer.Intent;
import io.steadytail.replica.peer.KeyCopy;
import io.steadytail.replica.peer.Level;
import io.steadytail.replica.peer.Participation;
import io.steadytail.replica.peer.PeerCodec;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.replica.peer.Presence;
import io.steadytail.replica.peer.Receipt;
import io.steadytail.replica.peer.SlotListing;
import io.steadytail.replica.peer.SlotMark;
import io.steadytail.replica.peer.Stability;
import io.steadytail.replica.peer.Standing;
import io.steadytail.replica.peer.Stranded;
import io.steadytail.replica.peer.Tenure;
import io.steadytail.replica.peer.Watermarks;
import io.steadytail.replica.proto.PeerProto;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** With {@code JAZZER_FUZZ=1} it searches for new inputs. Otherwise it runs fixed ones. */
class PeerCodecFuzzTest {
  private static final PeerCodec CODEC = new PeerCodec();

  static Stream<byte[]> frames() {
    return Stream.concat(messages(), chainMessages()).map(PeerCodecFuzzTest::encode);
  }

  private static Stream<Message> chainMessages() {
    byte[] key = {'k'};
    var version = new Version(3, 4, 2);
    var ballot = new Ballot(1, 2, 3);
    var entry =
        new ChainEntry(
            9,
            6,
            3,
            List.of(key),
            List.of(Item.tombstone(key, version)),
            List.of(new Receipt(-1, 2, key)));
    var intent = new Intent(ballot, entry);
    var base = new ChainMessage.Base(key, version, true, false, 5, 6, version);
    Stream<ChainMessage.Call> calls =
        Stream.of(
            new ChainMessage.Offer(
                intent, ballot, 1, 2, 3, 4, 5, new ChainMessage.Pulled(6, 7), List.of(base)),
            new ChainMessage.Decided(9, List.of(entry), ballot, 6, 1),
            new ChainMessage.GiveWay(9, List.of(new byte[] {1}), List.of(7L)),
            new ChainMessage.AskTurn(9, 1, 2));
    Stream<ChainMessage> answers =
        Stream.of(
            new ChainMessage.Seconded(),
            new ChainMessage.Abstains(),
            new ChainMessage.OtherRecords(),
            new ChainMessage.Holds(3, 2, 1),
            new ChainMessage.Outbid(4),
            new ChainMessage.Flushed(5),
            new ChainMessage.Unfinished(intent),
            new ChainMessage.Objection(
                List.of(new ChainMessage.Known(version, version)), new Time(7, true)));
    return Stream.concat(
        calls.map(call -> new PeerMessage.ToChain(1, 2, 3, call)),
        answers.map(answer -> new PeerMessage.FromChain(3, answer)));
  }

  private static Stream<Message> messages() {
    byte[] key = {'k'};
    Version version = new Version(3, 4, 0);
    Item record = new Item(key, new Ballot(1, 2, 3).rank(Ballot.Stage.PIN), 1, key);
    KeyCopy copy = new KeyCopy(Item.tombstone(key, version), record);
    var receipt = new Receipt(-1, 2, key);
    var claim = new SlotListing.OpenClaim(9, 6, 3, true, true);
    List<Item> results = List.of(record, Item.tombstone(new byte[0], version));
    var entry = new ChainEntry(9, 6, 3, List.of(key), results, List.of(receipt));
    Stamp stamp = new Stamp(1, 2, 3);
    Placement moving = Placement.stable(1, List.of(1, 2, 3)).copying(3, 4);
    Standing standing =
        new Standing(
            moving,
            new Fence(2, 1, 3),
            2,
            Eras.FIRST,
            new Watermarks(8, 7),
            false,
            true,
            true,
            true,
            new Escrow(5, 6, true),
            Cursor.START,
            Incarnations.NONE.with(1, new Incarnation(7, 8, new FenceCount(9, 10))),
            new Presence(
                8,
                true,
                true,
                false,
                true,
                11,
                new Acceptance(12, true, List.of(3), List.of(1, 4)),
                13,
                true),
            new Stability(new Level(9, 3, 7), new Level(8, 2, 6), 5),
            new Fence(1, 0, 3),
            14,
            15,
            new Participation(new Participation.Vote(16, 17, 3), 18, 19));
    Stream<Message> exchanges =
        Stream.of(
                new Body.Hello(),
                new Body.News(),
                new Body.Farewell(),
                new Body.Noted(),
                new Body.ListChanges(new Position(5, 6), Work.REPAIR, Body.Purpose.VOTE),
                new Body.ListChanges(
                    Position.START,
                    Work.REPAIR,
                    Body.Purpose.FETCH,
                    new Digest(3, new long[] {4, -5}, new Digest.Range(6, 7))),
                new Body.Fetch(List.of(key, key), Work.FOREGROUND),
                new Body.ListToShip(-3, new Position(5, 6), 70, 8),
                new Body.Ticketed(
                    new Body.Listing(
                        List.of(new Entry(key, version, 9, 2)),
                        List.of(),
                        Stranded.NONE,
                        new Position(5, 7),
                        false),
                    11),
                new Body.Ship(-3),
                new Body.Shipment(new long[] {12, 11}, List.of(key, new byte[0]), false),
                new Body.ListVersions(List.of(key, key)),
                new Body.Versions(List.of(new Entry(key, version, 9, 2)), 7),
                new Body.Listing(
                    List.of(new Entry(key, version, 9, 2)),
                    List.of(new Entry(key, version, 1, 7)),
                    new Stranded(List.of(new Stranded.Write(key, version, true)), version),
                    Position.START,
                    true),
                new Body.Listing(
                    List.of(),
                    List.of(),
                    Stranded.NONE,
                    new SlotListing(
                        List.of(
                            new SlotListing.Head(
                                9,
                                new SlotMark(5, true),
                                4,
                                List.of(new Receipt.Kept(receipt, 5)))),
                        List.of(claim)),
                    Position.START,
                    true),
                new Body.FetchIntent(claim),
                new Body.FoundIntent(new Intent(new Ballot(1, 2, 3), entry)),
                new Body.CloseClaims(List.of(claim)),
                new Body.AskPositions(List.of(9)),
                new Body.Positions(List.of(6L)),
                new Body.Bundle(9, 6, results),
                new Body.FetchRecords(List.of(key), Work.REPAIR),
                new Body.Copies(List.of(copy, new KeyCopy(null, record)), true),
                new Body.Prepare(key, new Ballot(1, 2, 3)),
                new Body.Accept(record, 4, 5),
                new Body.Commit(copy, 4, 5),
                new Body.Promise(stamp, new Eras(5, 4, 3, 2, 1, 1), copy, new Time(9, true)),
                new Body.Voted(stamp),
                new Body.Outbid(7),
                new Body.Items(
                    List.of(new Item(key, version, 9, key), Item.tombstone(key, version)), true))
            .map(body -> new PeerMessage.Exchange(1, 7, 8, standing, body));
    Stream<Message> others =
        Stream.of(
            new PeerMessage.Ping(1, 2),
            new PeerMessage.Pong(2, 5, 9, List.of(3, 4), Fitness.FULL, 6, new Pulse(7, 8), 10),
            new PeerMessage.Claim(1, 7, 8, 6, 2),
            new PeerMessage.Verdict(8, true),
            new PeerMessage.AskSums(8, List.of(7, 9)),
            new PeerMessage.Sums(8, List.of(-3L, 0L)),
            new PeerMessage.Displaced(6, "host:7000"),
            new PeerMessage.Inquire(1, 7, 8, true),
            new PeerMessage.Moved(
                7,
                8,
                new Tenure(moving, 1, false),
                true,
                false,
                true,
                new AcceptedLoss(9, List.of(new Position(1, 4)))
                    .next(10, List.of(new Position(2, 5)))
                    .namedAt(7, true),
                new Acceptance(12, false, List.of(1, 2, 3), List.of(4))));
    return Stream.concat(exchanges, others);
  }

  @MethodSource("frames")
  @FuzzTest(maxDuration = "60s")
  void anyFrameIsRejectedOrDecodesToLittleMoreThanItself(byte[] frame) {
    Message message = decode(frame);
    if (message != null) {
      byte[] canonical = encode(message);
      // Parts that were left out come back as empty ones, and a negative number takes ten bytes.
      assertThat(canonical.length).isLessThanOrEqualTo(2 * frame.length + 32);
      assertThat(encode(decode(canonical))).isEqualTo(canonical);
    }
  }

  @Test
  void everyFieldSurvives() {
    Stream.concat(messages(), chainMessages())
        .forEach(
            message ->
                assertThat(decode(encode(message))).usingRecursiveComparison().isEqualTo(message));
  }

  @Test
  void fieldsOfALaterReleaseArePassedOver() {
    byte[] field1000IsOne = {(byte) 0xc0, 0x3e, 1};
    for (byte[] frame : messages().map(PeerCodecFuzzTest::encode).toList()) {
      ByteBuf in = Unpooled.wrappedBuffer(frame);
      ByteBuf later = Unpooled.buffer().writeByte(in.readByte());
      int length = in.readInt();
      later.writeInt(length + field1000IsOne.length).writeBytes(in, length);
      later.writeBytes(field1000IsOne).writeBytes(in);
      assertThat(encode(decode(ByteBufUtil.getBytes(later)))).isEqualTo(frame);
    }
  }

  @Test
  void everyConstantHasANumberInTheSchema() {
    assertThat(names(PeerProto.Fitness.values())).containsAll(names(Fitness.values()));
    assertThat(names(PeerProto.Work.values())).containsAll(names(Work.values()));
    assertThat(names(PeerProto.ListChanges.Purpose.values()))
        .containsAll(names(Body.Purpose.values()));
  }

  private static List<String> names(Enum<?>[] constants) {
    return Stream.of(constants).map(Enum::name).toList();
  }

  @Test
  void wholeFramesSurviveAndCutOnesAreRejected() {
    frames()
        .forEach(
            frame -> {
              assertThat(encode(decode(frame))).isEqualTo(frame);
              for (int length = 0; length < frame.length; length++) {
                assertThat(decode(Arrays.copyOf(frame, length))).isNull();
              }
            });
  }

  @Test
  void mangledFramesDoNoHarm() {
    SplittableRandom random = new SplittableRandom(1);
    List<byte[]> frames = frames().toList();
    for (int i = 0; i < 50_000; i++) {
      byte[] frame = frames.get(i % frames.size()).clone();
      for (int flips = random.nextInt(1, 4); flips > 0; flips--) {
        frame[random.nextInt(frame.length)] = (byte) random.nextInt();
      }
      anyFrameIsRejectedOrDecodesToLittleMoreThanItself(frame);
    }
  }

  /** Null if the codec rejects it in one of the two ways that the transport expects. */
  private static Message decode(byte[] frame) {
    ByteBuf in = Unpooled.wrappedBuffer(frame);
    try {
      return CODEC.decode(in.readUnsignedByte(), in);
    } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
      return null;
    }
  }

  private static byte[] encode(Message message) {
    ByteBuf out = Unpooled.buffer();
    CODEC.encode(message, out);
    return ByteBufUtil.getBytes(out);
  }
}
