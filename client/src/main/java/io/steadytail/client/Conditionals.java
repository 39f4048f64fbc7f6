package io.steadytail.client;

import io.steadytail.core.ValueType;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Command.When;
import io.steadytail.protocol.change.Life;
import io.steadytail.protocol.change.Numbers;
import io.steadytail.protocol.collection.Result;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Turns the client's conditional calls into commands, and answers into results. Arrays are copied
 * both ways, because callers who share a request share its arrays, and it may outlive some of them.
 */
final class Conditionals {
  private Conditionals() {}

  static Command put(byte[] value, Life life, When when, boolean returnsOld) {
    return new Command.Put(Sizes.checkValue(value).clone(), life, when, null, returnsOld);
  }

  static Command swap(byte @Nullable [] expected, byte[] value, Life life) {
    return expected == null
        ? put(value, life, When.ABSENT, false)
        : new Command.Put(value.clone(), life, When.ALWAYS, expected.clone(), false);
  }

  static Answer checked(Command command, Answer answer) {
    if (answer.hasFailed(command)) {
      throw new WrongValueException(reasonOf(answer));
    }
    return answer;
  }

  static String reasonOf(Answer failed) {
    if (failed.status() != Answer.Status.WRONG_TYPE
        && failed.reply() != null
        && failed.result() instanceof Result.Problem(String message)) {
      return message.substring(message.indexOf(' ') + 1);
    }
    return switch (failed.status()) {
      case DONE, SKIPPED, ABORTED -> throw new IllegalArgumentException("it has not failed");
      case NOT_AN_INTEGER -> "the value is not a 64-bit integer";
      case NOT_A_NUMBER -> "the value is not a number";
      case OVERFLOW -> "the sum is out of range";
      case TOO_LARGE -> Answer.TOO_LARGE;
      case TOO_MUCH_WORK -> Answer.TOO_MUCH_WORK;
      case FAILED, STOPPED -> Answer.FAILED;
      case WRONG_TYPE -> holding(failed.before().type());
    };
  }

  private static String holding(ValueType type) {
    return "the key holds a " + type.redisName();
  }

  static byte @Nullable [] stringOf(Operations.@Nullable Found found) {
    if (found != null && found.type() != ValueType.STRING) {
      throw new WrongValueException(holding(found.type()));
    }
    return found == null ? null : found.value();
  }

  static byte @Nullable [] stringIn(Answer look) {
    if (!look.before().suits(ValueType.STRING)) {
      throw new WrongValueException(holding(look.before().type()));
    }
    return oldValue(look);
  }

  static byte @Nullable [] oldValue(Answer answer) {
    byte[] value = answer.before().value();
    return value == null ? null : value.clone();
  }

  static long sum(Answer answer) {
    return Objects.requireNonNull(Numbers.integer(Objects.requireNonNull(answer.after().value())));
  }
}
