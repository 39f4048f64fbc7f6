package io.steadytail.redis.pipeline;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.steadytail.core.Limits;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.collection.Verb;
import io.steadytail.redis.resp.Resp;
import io.steadytail.redis.script.Publications;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * A Redis command on one key, as a step of a conditional write.
 *
 * @param format sees only answers that are done or skipped, or that bring their own reply
 */
public record Atom(Command command, Function<Answer, Resp> format) {
  public static final String TOO_LARGE = "ERR " + Answer.TOO_LARGE;

  public static final Resp WRONG_TYPE = Resp.error(Verb.WRONG_TYPE);

  private static final int WORD_BYTES = 24;

  /** One whose reply is an integer. */
  public static Atom counting(Command command, ToLongFunction<Answer> count) {
    return new Atom(command, answer -> Resp.of(count.applyAsLong(answer)));
  }

  public static Atom of(Command.Script script) {
    return new Atom(script, Atom::replyOfScript);
  }

  private static Resp replyOfScript(Answer answer) {
    byte[] reply = Objects.requireNonNull(answer.reply());
    if (answer.status() == Answer.Status.ABORTED) {
      return Resp.error(Failures.refused(new String(reply, UTF_8)));
    }
    return Publications.detach(reply, own -> ownReply(own, answer));
  }

  private static Resp ownReply(byte[] reply, Answer answer) {
    // Whatever a script says once it has changed its key, nobody here may take it for a refusal.
    return reply[0] == '-' && !answer.isDone()
        ? Resp.error(new String(reply, 1, reply.length - 3, ISO_8859_1))
        : new Resp.Encoded(reply);
  }

  /** The same, for a caller that has set aside room for a script's longest reply. */
  public Atom withRoom() {
    return command instanceof Command.Script script
        ? of(
            new Command.Script(
                script.call(), Command.Script.MAX_REPLY_BYTES, script.inTransaction(), 0))
        : this;
  }

  /** The same, for a transaction, which must not run without it. */
  public Atom inTransaction() {
    return command instanceof Command.Script script
        ? of(new Command.Script(script.call(), script.replyBytes(), true, 0))
        : this;
  }

  public Resp reply(Answer answer) {
    if (answer.reply() != null) {
      return format.apply(answer);
    }
    return switch (answer.status()) {
      case DONE, SKIPPED, STOPPED -> format.apply(answer);
      case NOT_AN_INTEGER -> Resp.error("ERR value is not an integer or out of range");
      case NOT_A_NUMBER -> Resp.error("ERR value is not a valid float");
      case OVERFLOW ->
          Resp.error(
              command instanceof Command.Add
                  ? "ERR increment or decrement would overflow"
                  : "ERR increment would produce NaN or Infinity");
      case TOO_LARGE -> Resp.error(TOO_LARGE);
      case TOO_MUCH_WORK -> Resp.error("ERR " + Answer.TOO_MUCH_WORK);
      case FAILED -> Resp.error("ERR " + Answer.FAILED);
      case WRONG_TYPE -> WRONG_TYPE;
      case ABORTED -> Resp.NIL;
    };
  }

  /** Whether what it would store is over the limit, whatever the key holds. */
  public boolean isTooLarge() {
    int bytes =
        switch (command) {
          case Command.Put put -> put.value().length;
          case Command.Append append -> append.suffix().length;
          default -> 0;
        };
    return bytes > Limits.MAX_CHANGED_VALUE_BYTES;
  }

  public boolean isScript() {
    return command instanceof Command.Script;
  }

  /** The memory of its operands. */
  int heldBytes() {
    return command.bytes()
        + (command instanceof Command.Typed typed ? WORD_BYTES * typed.words().size() : 0)
        + (command instanceof Command.Across across ? WORD_BYTES * across.words().size() : 0);
  }

  /** Whether the reply may hold the key's value. */
  public boolean showsValue() {
    return switch (command) {
      case Command.Look look -> look.readsValue();
      case Command.Put put -> put.returnsOld();
      case Command.Delete delete -> delete.returnsOld();
      case Command.Expire expire -> expire.returnsOld();
      case Command.Add _,
          Command.AddDecimal _,
          Command.Append _,
          Command.Guard _,
          Command.OfSeveralKeys _,
          Command.Restore _,
          Command.Script _ ->
          false;
      case Command.Typed typed -> typed.verb().showsRows();
    };
  }
}
