package io.steadytail.protocol.change;

import io.steadytail.core.Limits;
import io.steadytail.protocol.change.Command.Expire;
import io.steadytail.protocol.change.Command.Put;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * What commands do to a key. It is a pure function: the proposer runs it for the result and the
 * answers, and a coordinator to learn whether what it has read would change at all.
 */
public final class Commands {
  /** Of the commands in one request. Most weigh one. */
  public static final int MAX_WEIGHT = 1024;

  /** Of the operands in one request. */
  public static final int MAX_BYTES = Limits.MAX_VALUE_BYTES;

  /**
   * The outcome of a list of commands.
   *
   * @param result the very same object as the base, unless some command is done
   */
  public record Applied(List<Answer> answers, Content result) {
    public boolean changes() {
      return answers.stream().anyMatch(Answer::isDone);
    }
  }

  private Commands() {}

  public static boolean readValue(List<Command> commands) {
    return commands.stream().anyMatch(Command::readsValue);
  }

  /** Whether only an {@link Interpreter} can work them out. */
  public static boolean haveScript(List<Command> commands) {
    for (Command command : commands) {
      if (command instanceof Command.Script) {
        return true;
      }
    }
    return false;
  }

  public static boolean onlyLook(List<Command> commands) {
    return commands.stream().allMatch(Command::onlyLooks);
  }

  /** Whether some life is given as a duration, so that they can't run without the time. */
  public static boolean countFromNow(List<Command> commands) {
    return commands.stream()
        .map(Command::life)
        .anyMatch(life -> life.kind() == Life.Kind.AFTER && !life.isOver());
  }

  /**
   * The command, given a time that has surely come. A life that had ended by then ends at once, so
   * that the commands after it find no key.
   */
  public static Command asOf(long passedMillis, Command command) {
    Life life = command.life();
    boolean ended = life.kind() == Life.Kind.AT && life.millis() <= passedMillis;
    return switch (command) {
      case Put put when ended ->
          new Put(put.value(), Life.at(0), put.when(), put.expected(), put.returnsOld());
      case Expire expire when ended ->
          new Expire(Life.at(0), expire.conditions(), expire.returnsOld());
      case Command.Script script ->
          new Command.Script(
              script.call(), script.replyBytes(), script.inTransaction(), passedMillis);
      default -> command;
    };
  }

  public static int weight(List<Command> commands) {
    return commands.stream().mapToInt(Command::weight).sum();
  }

  /** Whether one request can hold them. */
  public static boolean fit(List<Command> commands) {
    return weight(commands) <= MAX_WEIGHT && bytes(commands) <= MAX_BYTES;
  }

  public static long bytes(List<Command> commands) {
    long bytes = 0;
    for (Command command : commands) {
      bytes += command.bytes();
    }
    return bytes;
  }

  /** Runs commands as a {@link Sequence}. None may be a script. */
  public static Applied apply(
      List<Command> commands, Content base, long nowMillis, Predicate<Watch> unchanged) {
    return apply(commands, new Sequence(base, nowMillis, unchanged, Sequence.Scripts.NONE));
  }

  static Applied apply(List<Command> commands, Sequence sequence) {
    List<Answer> answers = new ArrayList<>(commands.size());
    for (Command command : commands) {
      answers.add(sequence.run(command));
    }
    return new Applied(answers, sequence.result());
  }

  /** Runs them on a base whose version is not known, so that every watch aborts. */
  public static Applied apply(List<Command> commands, Content base, long nowMillis) {
    return apply(commands, base, nowMillis, watch -> false);
  }
}
