package io.steadytail.protocol.change;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.steadytail.core.Limits;
import io.steadytail.core.ValueType;
import io.steadytail.protocol.change.Answer.Status;
import io.steadytail.protocol.change.Commands.Applied;
import io.steadytail.protocol.collection.Result;
import io.steadytail.protocol.net.Wire;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of one request's answers, which travel to its coordinator and are kept in its receipt
 * (C6). They hold a value only where a command returns it, and say only what each command changed.
 */
public final class Answers {
  public static final int MAX_BYTES = Limits.MAX_VALUE_BYTES;

  private static final int NEW_LENGTH = 1;
  private static final int NEW_EXPIRY = 2;
  private static final int VALUE_BEFORE = 4;
  private static final int VALUE_AFTER = 8;
  private static final int REPLY = 16;

  /** The value before is the last one that was given. */
  private static final int SAME_VALUE = 32;

  /** These travel as {@link Status#TOO_LARGE} with a bit of their own, as was released. */
  private static final int TOO_MUCH_WORK = 64;

  private static final int FAILED = 128;

  /** The same, with {@link Status#SKIPPED}. */
  private static final int STOPPED = TOO_MUCH_WORK | FAILED;

  private static final Status[] STATUSES = Status.values();

  private Answers() {}

  /**
   * If the answers would fit in no message, or a script's not in its caller's room, nothing is
   * applied, and each says "too large". Callers that shared the request then go alone. The same
   * goes if a transaction's script was refused or stopped, and then each has the reason for its
   * reply, or if the request would {@linkplain #halvingLimit apply in part}.
   */
  public static Applied fitting(List<Command> commands, Content base, Applied applied) {
    Answer unrun = unrunInATransaction(commands, applied.answers());
    byte[] reason = unrun == null ? null : unrun.reply();
    byte[] error =
        unrun != null && reason != null && unrun.status() == Status.STOPPED
            ? errorIn(reason)
            : halvingLimit(commands, applied.answers());
    if (unrun == null
        && error == null
        && !overflowACaller(commands, applied.answers())
        && encode(commands, applied.answers()).length <= MAX_BYTES) {
      return applied;
    }
    long nowMillis = applied.answers().getFirst().nowMillis();
    return Applied.voided(
        commands,
        error == null
            ? new Answer(Status.TOO_LARGE, base, base, nowMillis, reason)
            : new Answer(Status.FAILED, base, base, nowMillis, error));
  }

  /**
   * The error of a command that passed a limit, if another has changed something. Redis has no such
   * limits, so no caller expects the rest to apply without it.
   */
  static byte @Nullable [] halvingLimit(List<Command> commands, List<Answer> answers) {
    for (int i = 0; i < answers.size(); i++) {
      Answer answer = answers.get(i);
      if (answer.status() == Status.TOO_LARGE
          && !(commands.get(i) instanceof Command.Script)
          && answers.stream().anyMatch(Answer::isDone)) {
        String error =
            answer.reply() != null && answer.result() instanceof Result.Problem(String limit)
                ? limit
                : "ERR " + Answer.TOO_LARGE;
        return error.getBytes(UTF_8);
      }
    }
    return null;
  }

  /** The words of a stopped script's reply. */
  static byte[] errorIn(byte[] reply) {
    return Arrays.copyOfRange(reply, "-".length(), reply.length - "\r\n".length());
  }

  /** Whether nothing was applied, for a cause that may lie with any one of the commands. */
  public static boolean areVoided(List<Answer> answers) {
    return answers.stream().allMatch(answer -> sentAs(answer.status()) == Status.TOO_LARGE);
  }

  private static @Nullable Answer unrunInATransaction(
      List<Command> commands, List<Answer> answers) {
    for (int i = 0; i < answers.size(); i++) {
      if (commands.get(i) instanceof Command.Script script
          && script.inTransaction()
          && answers.get(i).hasFailed(script)
          && answers.get(i).reply() != null) {
        return answers.get(i);
      }
    }
    return null;
  }

  /** Whether a script's reply found no room. */
  public static boolean overflowACaller(List<Command> commands, List<Answer> answers) {
    for (int i = 0; i < answers.size(); i++) {
      if (answers.get(i).status() == Status.TOO_LARGE
          && commands.get(i) instanceof Command.Script) {
        return true;
      }
    }
    return false;
  }

  /** It stops short if they are not {@link #fitting}. */
  public static byte[] encode(List<Command> commands, List<Answer> answers) {
    Answer first = answers.getFirst();
    ByteBuf out = Unpooled.buffer(64).writeLong(first.nowMillis());
    out.writeInt(lengthOf(first.before())).writeLong(first.before().expiresAtMillis());
    byte[] given = null;
    for (int i = 0; i < answers.size() && out.writerIndex() <= MAX_BYTES; i++) {
      given = write(out, commands.get(i), answers.get(i), given);
    }
    return ByteBufUtil.getBytes(out);
  }

  public static List<Answer> decode(byte[] bytes) {
    ByteBuf in = Unpooled.wrappedBuffer(bytes);
    long nowMillis = in.readLong();
    int length = in.readInt();
    long expiry = in.readLong();
    byte[] given = null;
    List<Answer> answers = new ArrayList<>();
    while (in.isReadable()) {
      Status sent = STATUSES[in.readUnsignedByte()];
      int parts = in.readUnsignedByte();
      given = has(parts, VALUE_BEFORE) ? Wire.readValue(in) : given;
      Content before =
          content(has(parts, VALUE_BEFORE | SAME_VALUE) ? given : null, length, expiry);
      length = has(parts, NEW_LENGTH) ? in.readInt() : length;
      expiry = has(parts, NEW_EXPIRY) ? in.readLong() : expiry;
      given = has(parts, VALUE_AFTER) ? Wire.readValue(in) : given;
      Content after = content(has(parts, VALUE_AFTER) ? given : null, length, expiry);
      byte[] reply = has(parts, REPLY) ? Wire.readValue(in) : null;
      answers.add(new Answer(statusOf(sent, parts), before, after, nowMillis, reply));
    }
    return answers;
  }

  /** Takes and returns the last value that was given. */
  private static byte @Nullable [] write(
      ByteBuf out, Command command, Answer answer, byte @Nullable [] given) {
    Content before = answer.before();
    Content after = answer.after();
    int partsAt = out.writeByte(sentAs(answer.status()).ordinal()).writerIndex();
    out.writeByte(0);
    int parts = bitOf(answer.status());
    byte[] last = given;
    if (returnsValueBefore(command) && before.value() != null) {
      last = before.value();
      parts |= Arrays.equals(last, given) ? SAME_VALUE : VALUE_BEFORE;
    }
    if (has(parts, VALUE_BEFORE)) {
      Wire.writeValue(out, last);
    }
    if (lengthOf(after) != lengthOf(before)) {
      parts |= NEW_LENGTH;
      out.writeInt(lengthOf(after));
    }
    if (after.expiresAtMillis() != before.expiresAtMillis()) {
      parts |= NEW_EXPIRY;
      out.writeLong(after.expiresAtMillis());
    }
    if (answer.isDone()
        && (command instanceof Command.Add || command instanceof Command.AddDecimal)) {
      parts |= VALUE_AFTER;
      last = after.value();
      Wire.writeValue(out, last);
    }
    if (answer.reply() != null) {
      parts |= REPLY;
      Wire.writeValue(out, answer.reply());
    }
    out.setByte(partsAt, parts);
    return last;
  }

  private static int bitOf(Status status) {
    return switch (status) {
      case TOO_MUCH_WORK -> TOO_MUCH_WORK;
      case FAILED -> FAILED;
      case STOPPED -> STOPPED;
      default -> 0;
    };
  }

  private static Status sentAs(Status status) {
    return switch (status) {
      case TOO_MUCH_WORK, FAILED -> Status.TOO_LARGE;
      case STOPPED -> Status.SKIPPED;
      default -> status;
    };
  }

  private static Status statusOf(Status sent, int parts) {
    return switch (parts & STOPPED) {
      case TOO_MUCH_WORK -> Status.TOO_MUCH_WORK;
      case FAILED -> Status.FAILED;
      case STOPPED -> Status.STOPPED;
      default -> sent;
    };
  }

  /** The answers with only the values that their commands return, as a round gives them. */
  public static List<Answer> returned(List<Command> commands, List<Answer> answers) {
    return IntStream.range(0, answers.size())
        .mapToObj(
            i -> returnsAValue(commands.get(i)) ? answers.get(i) : answers.get(i).withoutValues())
        .toList();
  }

  /** What answers that changed nothing keep alive, at most. */
  public static long heldBytes(List<Answer> answers) {
    return answers.stream()
        .flatMap(answer -> Stream.of(answer.before().value(), answer.reply()))
        .filter(Objects::nonNull)
        .mapToLong(bytes -> bytes.length)
        .sum();
  }

  static boolean returnsAValue(Command command) {
    return returnsValueBefore(command)
        || command instanceof Command.Add
        || command instanceof Command.AddDecimal;
  }

  private static boolean returnsValueBefore(Command command) {
    return switch (command) {
      case Command.Look look -> look.readsValue();
      case Command.Put put -> put.returnsOld();
      case Command.Delete delete -> delete.returnsOld();
      case Command.Expire expire -> expire.returnsOld();
      default -> false;
    };
  }

  private static boolean has(int parts, int any) {
    return (parts & any) != 0;
  }

  /** With its type. */
  private static int lengthOf(Content content) {
    return content.type().pack(content.valueBytes());
  }

  private static Content content(byte @Nullable [] value, int length, long expiry) {
    return new Content(value, ValueType.lengthOf(length), expiry, ValueType.of(length));
  }
}
