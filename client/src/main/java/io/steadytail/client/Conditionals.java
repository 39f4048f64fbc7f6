package io.steadytail.client;

import io.steadytail.core.ValueType;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Command.When;
import io.steadytail.protocol.change.Life;
import io.steadytail.protocol.change.Numbers;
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

  static Answer checked(Answer answer) {
    return switch (answer.status()) {
      case DONE, SKIPPED, ABORTED -> answer;
      case NOT_AN_INTEGER -> throw new WrongValueException("the value is not a 64-bit integer");
      case NOT_A_NUMBER -> throw new WrongValueException("the value is not a number");
      case OVERFLOW -> throw new WrongValueException("the sum is out of range");
      case TOO_LARGE ->
          throw new WrongValueException("a conditional write takes values of at most 1 MiB");
      case TOO_MUCH_WORK -> throw new WrongValueException(Answer.TOO_MUCH_WORK);
      case FAILED -> throw new WrongValueException(Answer.FAILED);
      case WRONG_TYPE -> throw WrongValueException.holding(answer.before().type());
    };
  }

  static byte @Nullable [] stringOf(Operations.@Nullable Found found) {
    if (found != null && found.type() != ValueType.STRING) {
      throw WrongValueException.holding(found.type());
    }
    return found == null ? null : found.value();
  }

  static byte @Nullable [] oldValue(Answer answer) {
    byte[] value = answer.before().value();
    return value == null ? null : value.clone();
  }

  static long sum(Answer answer) {
    return Objects.requireNonNull(Numbers.integer(Objects.requireNonNull(answer.after().value())));
  }
}
