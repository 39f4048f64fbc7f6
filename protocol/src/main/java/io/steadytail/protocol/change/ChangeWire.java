package io.steadytail.protocol.change;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.steadytail.core.ValueType;
import io.steadytail.core.Version;
import io.steadytail.protocol.change.Command.Add;
import io.steadytail.protocol.change.Command.AddDecimal;
import io.steadytail.protocol.change.Command.Append;
import io.steadytail.protocol.change.Command.Delete;
import io.steadytail.protocol.change.Command.Expire;
import io.steadytail.protocol.change.Command.Look;
import io.steadytail.protocol.change.Command.Put;
import io.steadytail.protocol.change.Command.When;
import io.steadytail.protocol.collection.KeysVerb;
import io.steadytail.protocol.collection.Verb;
import io.steadytail.protocol.net.Wire;
import java.math.BigDecimal;
import java.util.List;

/** The bytes of commands. */
public final class ChangeWire {
  private static final int LOOK = 0;
  private static final int PUT = 1;
  private static final int DELETE = 2;
  private static final int EXPIRE = 3;
  private static final int ADD = 4;
  private static final int ADD_DECIMAL = 5;
  private static final int APPEND = 6;
  private static final int IF_UNCHANGED = 7;
  private static final int TYPED = 8;
  private static final int RESTORE = 9;
  private static final int SCRIPT = 10;
  private static final int IF_UNCHANGED_WITH_LOSSES = 11;
  private static final int ALL_OR_NOTHING = 12;
  private static final int ATOMICALLY = 13;
  private static final int ON = 14;
  private static final int ACROSS = 15;

  private static final When[] WHENS = When.values();
  private static final Command.Atomically.Mode[] MODES = Command.Atomically.Mode.values();
  private static final Life.Kind[] LIVES = Life.Kind.values();

  private ChangeWire() {}

  public static void writeCommands(ByteBuf out, List<Command> commands) {
    Wire.writeList(out, commands, ChangeWire::write);
  }

  /** For a link of version 4, which has no type for {@link Command.AllOrNothing}. */
  public static void writeCommandsAtVersion4(ByteBuf out, List<Command> commands) {
    Wire.writeList(
        out,
        commands,
        (to, each) ->
            write(to, each instanceof Command.AllOrNothing(int count) ? idleWatch(count) : each));
  }

  public static List<Command> readCommands(ByteBuf in) {
    List<Command> commands = Wire.readList(in, ChangeWire::read);
    if (commands.isEmpty() || !Commands.fit(commands)) {
      throw new IllegalArgumentException("a request can't hold these commands");
    }
    return commands;
  }

  private static void write(ByteBuf out, Command command) {
    switch (command) {
      case Look look -> out.writeByte(LOOK).writeBoolean(look.readsValue());
      case Put put -> {
        Wire.writeValue(out.writeByte(PUT), put.value());
        writeLife(out, put.life());
        Wire.writeValue(out.writeByte(put.when().ordinal()), put.expected());
        out.writeBoolean(put.returnsOld());
      }
      case Delete delete -> {
        Wire.writeValue(out.writeByte(DELETE), delete.expected());
        out.writeBoolean(delete.returnsOld());
      }
      case Expire expire -> {
        writeLife(out.writeByte(EXPIRE), expire.life());
        out.writeByte(expire.conditions()).writeBoolean(expire.returnsOld());
      }
      case Add add -> out.writeByte(ADD).writeLong(add.amount()).writeBoolean(add.creates());
      case AddDecimal add -> writeDecimal(out.writeByte(ADD_DECIMAL), add.amount());
      case Append append -> Wire.writeValue(out.writeByte(APPEND), append.suffix());
      case Command.Typed typed ->
          Wire.writeList(
              out.writeByte(TYPED).writeByte(typed.verb().number()).writeLong(typed.seed()),
              typed.words(),
              Wire::writeValue);
      case Command.Restore restore -> {
        Wire.writeValue(out.writeByte(RESTORE).writeByte(restore.type().number()), restore.value());
        writeLife(out, restore.life());
      }
      case Command.Script script -> {
        out.writeByte(SCRIPT).writeInt(script.replyBytes()).writeBoolean(script.inTransaction());
        Wire.writeValue(out.writeLong(script.passedMillis()), script.call());
      }
      case Command.Atomically terms ->
          out.writeByte(ATOMICALLY).writeByte(terms.mode().ordinal()).writeInt(terms.answerBytes());
      case Command.On on -> Wire.writeList(out.writeByte(ON), on.keys(), Wire::writeKey);
      case Command.Across across ->
          Wire.writeList(
              out.writeByte(ACROSS).writeByte(across.verb().number()),
              across.words(),
              Wire::writeValue);
      case Command.AllOrNothing(int commands) -> out.writeByte(ALL_OR_NOTHING).writeInt(commands);
      case Command.IfUnchanged(Watch watch, int commands) -> {
        if (watch.losses().isEmpty()) {
          out.writeByte(IF_UNCHANGED);
        } else {
          Wire.writeList(
              out.writeByte(IF_UNCHANGED_WITH_LOSSES), watch.losses(), ByteBuf::writeLong);
        }
        Wire.writeVersion(out, watch.version());
        out.writeBoolean(watch.exists()).writeInt(watch.era()).writeInt(commands);
      }
    }
  }

  private static Command read(ByteBuf in) {
    int type = in.readUnsignedByte();
    return switch (type) {
      case LOOK -> new Look(in.readBoolean());
      case PUT ->
          new Put(
              readOperand(in),
              readLife(in),
              WHENS[in.readUnsignedByte()],
              Wire.readValue(in),
              in.readBoolean());
      case DELETE -> new Delete(Wire.readValue(in), in.readBoolean());
      case EXPIRE -> new Expire(readLife(in), in.readUnsignedByte(), in.readBoolean());
      case ADD -> new Add(in.readLong(), in.readBoolean());
      case ADD_DECIMAL -> new AddDecimal(readDecimal(in));
      case APPEND -> new Append(readOperand(in));
      case TYPED -> {
        Verb verb = Verb.ofNumber(in.readUnsignedByte());
        long seed = in.readLong();
        yield new Command.Typed(verb, Wire.readList(in, ChangeWire::readOperand), seed);
      }
      case RESTORE ->
          new Command.Restore(
              ValueType.ofNumber(in.readUnsignedByte()), readOperand(in), readLife(in));
      case SCRIPT -> {
        int replyBytes = in.readInt();
        boolean inTransaction = in.readBoolean();
        long passedMillis = in.readLong();
        yield new Command.Script(readOperand(in), replyBytes, inTransaction, passedMillis);
      }
      case IF_UNCHANGED -> readGuard(in, List.of());
      case IF_UNCHANGED_WITH_LOSSES -> readGuard(in, Wire.readList(in, ByteBuf::readLong));
      case ALL_OR_NOTHING -> new Command.AllOrNothing(in.readInt());
      case ATOMICALLY -> new Command.Atomically(MODES[in.readUnsignedByte()], in.readInt());
      case ON -> new Command.On(Wire.readList(in, Wire::readKey));
      case ACROSS ->
          new Command.Across(
              KeysVerb.ofNumber(in.readUnsignedByte()), Wire.readList(in, ChangeWire::readOperand));
      default -> throw new IllegalArgumentException("unknown command " + type);
    };
  }

  /**
   * How {@link Command.AllOrNothing} travels at version 4: as a watch that never holds and guards
   * nothing, with the count for its era. It can go with that version.
   */
  private static Command idleWatch(int count) {
    return new Command.IfUnchanged(new Watch(Version.ABSENT, true, count), 0);
  }

  private static Command readGuard(ByteBuf in, List<Long> losses) {
    var watch = new Watch(Wire.readVersion(in), in.readBoolean(), in.readInt(), losses);
    Command guard = new Command.IfUnchanged(watch, in.readInt());
    return watch.era() > 0 && guard.equals(idleWatch(watch.era()))
        ? new Command.AllOrNothing(watch.era())
        : guard;
  }

  private static void writeLife(ByteBuf out, Life life) {
    out.writeByte(life.kind().ordinal()).writeLong(life.millis());
  }

  private static Life readLife(ByteBuf in) {
    return new Life(LIVES[in.readUnsignedByte()], in.readLong());
  }

  /** All amounts that are out of range have one effect, so their digits are left out. */
  private static void writeDecimal(ByteBuf out, BigDecimal amount) {
    Wire.writeValue(out, Numbers.isInRange(amount) ? amount.toString().getBytes(ISO_8859_1) : null);
  }

  private static BigDecimal readDecimal(ByteBuf in) {
    byte[] digits = Wire.readValue(in);
    BigDecimal number = digits == null ? Numbers.OUT_OF_RANGE : Numbers.decimal(digits);
    if (number == null) {
      throw new IllegalArgumentException("an amount is no number in range");
    }
    return number;
  }

  private static byte[] readOperand(ByteBuf in) {
    byte[] bytes = Wire.readValue(in);
    if (bytes == null) {
      throw new IllegalArgumentException("a command lacks its operand");
    }
    return bytes;
  }
}
