package io.steadytail.protocol.feed;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.steadytail.protocol.feed.FeedMessage.Answer;
import io.steadytail.protocol.feed.FeedMessage.Answers;
import io.steadytail.protocol.feed.FeedMessage.Ask;
import io.steadytail.protocol.feed.FeedMessage.Check;
import io.steadytail.protocol.feed.FeedMessage.End;
import io.steadytail.protocol.feed.FeedMessage.GateState;
import io.steadytail.protocol.feed.FeedMessage.GateStates;
import io.steadytail.protocol.feed.FeedMessage.Held;
import io.steadytail.protocol.feed.FeedMessage.Hold;
import io.steadytail.protocol.feed.FeedMessage.Listed;
import io.steadytail.protocol.feed.FeedMessage.Page;
import io.steadytail.protocol.feed.FeedMessage.Question;
import io.steadytail.protocol.feed.FeedMessage.RaiseGates;
import io.steadytail.protocol.feed.FeedMessage.Reached;
import io.steadytail.protocol.feed.FeedMessage.Reason;
import io.steadytail.protocol.feed.FeedMessage.Refused;
import io.steadytail.protocol.feed.FeedMessage.Verdict;
import io.steadytail.protocol.map.Slots;
import io.steadytail.protocol.net.Codec;
import io.steadytail.protocol.net.Message;
import io.steadytail.protocol.net.Wire;
import io.steadytail.protocol.quorum.Reply.Listed.State;
import io.steadytail.protocol.quorum.Stamp;
import java.util.List;
import java.util.function.Function;

/** The bytes of a {@link FeedMessage}: big-endian fields, and constants by their places. */
public final class FeedCodec implements Codec {
  private static final int ASK = 144;
  private static final int ANSWERS = 145;
  private static final int HOLD = 146;
  private static final int HELD = 147;
  private static final int REFUSED = 148;
  private static final int RAISE_GATES = 149;
  private static final int GATE_STATES = 150;

  private static final Verdict[] VERDICTS = Verdict.values();
  private static final State[] STATES = State.values();
  private static final End[] ENDS = End.values();

  @Override
  public boolean encodes(Message message) {
    return message instanceof FeedMessage;
  }

  @Override
  public boolean decodes(int type) {
    return type >= ASK && type <= GATE_STATES;
  }

  @Override
  public void encode(Message message, ByteBuf out) {
    switch ((FeedMessage) message) {
      case Ask ask -> {
        Wire.writeKey(out.writeByte(ASK).writeLong(ask.id()), ask.prefix());
        out.writeBoolean(ask.withValues()).writeInt(ask.bytes());
        Wire.writeList(out, ask.questions(), FeedCodec::writeQuestion);
      }
      case Answers all ->
          Wire.writeList(
              out.writeByte(ANSWERS).writeLong(all.id()), all.answers(), FeedCodec::writeAnswer);
      case Hold hold -> {
        Wire.writeKey(out.writeByte(HOLD).writeLong(hold.id()), hold.name().getBytes(US_ASCII));
        Wire.writeList(
            out.writeLong(hold.keepMillis()), hold.partitions(), FeedCodec::writeReached);
      }
      case Held held ->
          Wire.writeList(
              out.writeByte(HELD).writeLong(held.id()), held.partitions(), ByteBuf::writeInt);
      case RaiseGates raise -> {
        raise.gate().write(out.writeByte(RAISE_GATES).writeLong(raise.id()));
        Wire.writeList(out, raise.partitions(), ByteBuf::writeInt);
      }
      case GateStates all ->
          Wire.writeList(
              out.writeByte(GATE_STATES).writeLong(all.id()),
              all.states(),
              FeedCodec::writeGateState);
      case Refused refused ->
          out.writeByte(REFUSED).writeLong(refused.id()).writeByte(refused.reason().ordinal());
    }
  }

  @Override
  public Message decode(int type, ByteBuf in) {
    long id = in.readLong();
    return switch (type) {
      case ASK ->
          new Ask(
              id,
              Wire.readKey(in),
              in.readBoolean(),
              (int) atMost(Ask.MAX_BYTES, in.readInt(), "size"),
              readList(in, Slots.COUNT, FeedCodec::readQuestion));
      case ANSWERS -> new Answers(id, Wire.readList(in, FeedCodec::readAnswer));
      case HOLD ->
          new Hold(
              id,
              Hold.checkName(new String(Wire.readKey(in), US_ASCII)),
              atMost(Hold.MAX_KEEP.toMillis(), in.readLong(), "time to keep"),
              readList(in, Slots.COUNT, FeedCodec::readReached));
      case HELD -> new Held(id, Wire.readList(in, FeedCodec::readPartition));
      case RAISE_GATES ->
          new RaiseGates(
              id, WriteGate.read(in), readList(in, Slots.COUNT, FeedCodec::readPartition));
      case GATE_STATES -> new GateStates(id, Wire.readList(in, FeedCodec::readGateState));
      case REFUSED -> new Refused(id, readOneOf(Reason.values(), in));
      default -> throw new IllegalArgumentException("unknown message type " + type);
    };
  }

  private static void writeQuestion(ByteBuf out, Question question) {
    Place after = question.after();
    out.writeInt(question.partition()).writeBoolean(after != null);
    if (after != null) {
      after.write(out);
    }
    Wire.writeList(out.writeLong(question.upTo()), question.checks(), FeedCodec::writeCheck);
  }

  private static Question readQuestion(ByteBuf in) {
    return new Question(
        readPartition(in),
        in.readBoolean() ? Place.read(in) : null,
        in.readLong(),
        readList(in, Question.MAX_CHECKS, FeedCodec::readCheck));
  }

  private static void writeCheck(ByteBuf out, Check check) {
    Wire.writeKey(out, check.key());
    Wire.writeVersion(out, check.version());
    out.writeBoolean(check.deleted());
  }

  private static Check readCheck(ByteBuf in) {
    return new Check(Wire.readKey(in), Wire.readVersion(in), in.readBoolean());
  }

  private static void writeAnswer(ByteBuf out, Answer answer) {
    writeStamp(out.writeInt(answer.partition()), answer.stamp());
    out.writeInt(answer.purged()).writeLong(answer.loss()).writeLong(answer.nowMillis());
    Wire.writeList(out, answer.verdicts(), (to, verdict) -> to.writeByte(verdict.ordinal()));
    Page page = answer.page();
    out.writeBoolean(page != null);
    if (page != null) {
      Wire.writeList(out, page.entries(), FeedCodec::writeListed);
      page.next().write(out);
      out.writeByte(page.end().ordinal()).writeBoolean(page.restarted());
      Place.writeAll(out, page.pulled());
    }
  }

  private static Answer readAnswer(ByteBuf in) {
    return new Answer(
        readPartition(in),
        readStamp(in),
        in.readInt(),
        in.readLong(),
        in.readLong(),
        Wire.readList(in, from -> readOneOf(VERDICTS, from)),
        in.readBoolean() ? readPage(in) : null);
  }

  private static Page readPage(ByteBuf in) {
    return new Page(
        Wire.readList(in, from -> new Listed(Wire.readItem(from), readOneOf(STATES, from))),
        Place.read(in),
        readOneOf(ENDS, in),
        in.readBoolean(),
        Place.readAll(in));
  }

  private static void writeListed(ByteBuf out, Listed listed) {
    Wire.writeItem(out, listed.item());
    out.writeByte(listed.state().ordinal());
  }

  private static void writeReached(ByteBuf out, Reached reached) {
    out.writeInt(reached.partition()).writeInt(reached.era()).writeLong(reached.asOfMillis());
  }

  private static Reached readReached(ByteBuf in) {
    return new Reached(
        readPartition(in), in.readInt(), atMost(Long.MAX_VALUE, in.readLong(), "time"));
  }

  private static void writeGateState(ByteBuf out, GateState state) {
    writeStamp(out.writeInt(state.partition()), state.stamp());
    state.gate().write(out);
    out.writeLong(state.loss()).writeLong(state.nowMillis());
    out.writeBoolean(state.quiet()).writeBoolean(state.sealed());
  }

  private static GateState readGateState(ByteBuf in) {
    return new GateState(
        readPartition(in),
        readStamp(in),
        WriteGate.read(in),
        in.readLong(),
        in.readLong(),
        in.readBoolean(),
        in.readBoolean());
  }

  private static void writeStamp(ByteBuf out, Stamp stamp) {
    out.writeInt(stamp.epoch()).writeLong(stamp.fence()).writeInt(stamp.era());
  }

  private static Stamp readStamp(ByteBuf in) {
    return new Stamp(in.readInt(), in.readLong(), in.readInt());
  }

  private static int readPartition(ByteBuf in) {
    return (int) atMost(Slots.COUNT - 1, in.readInt(), "partition");
  }

  private static <T> T readOneOf(T[] constants, ByteBuf in) {
    return constants[(int) atMost(constants.length - 1, in.readUnsignedByte(), "constant")];
  }

  private static <T> List<T> readList(ByteBuf in, int most, Function<ByteBuf, T> element) {
    atMost(most, in.getInt(in.readerIndex()), "count");
    return Wire.readList(in, element);
  }

  private static long atMost(long most, long number, String name) {
    if (number < 0 || number > most) {
      throw new IllegalArgumentException("impossible " + name + " " + number);
    }
    return number;
  }
}
