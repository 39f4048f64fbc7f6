package io.steadytail.protocol.change;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;

/**
 * Splits reads of one collection between a replica, which has its pages, and the coordinator, which
 * knows the time and judges watches. Both go by the one version that the read found.
 */
public final class Queries {
  private static final Command GLANCE = new Command.Look(false);

  private Queries() {}

  /** What a read takes to a replica. It is empty if some command needs the whole value. */
  public static List<Command> of(List<Command> commands) {
    if (Commands.areQuery(commands)) {
      return commands;
    }
    List<Command> typed = commands.stream().filter(Command.Typed.class::isInstance).toList();
    return Commands.areQuery(typed) && commands.stream().allMatch(Queries::maySplit)
        ? typed
        : List.of();
  }

  private static boolean maySplit(Command command) {
    return command instanceof Command.Typed
        || command instanceof Command.IfUnchanged
        || command instanceof Command.Atomically
        || command instanceof Command.On
        || command.equals(GLANCE);
  }

  /**
   * All the commands' answers.
   *
   * @param reply what the replica sent in place of the value
   * @param run works out commands that need no value, on what the key holds
   */
  public static List<Answer> answers(
      List<Command> commands, Content reply, BiFunction<List<Command>, Content, List<Answer>> run) {
    List<Answer> given = Answers.decode(Objects.requireNonNull(reply.value()));
    if (Commands.areQuery(commands)) {
      return given;
    }
    List<Command> outline =
        commands.stream().map(each -> each instanceof Command.Typed ? GLANCE : each).toList();
    List<Answer> answers = new ArrayList<>(run.apply(outline, given.getFirst().before()));
    Iterator<Answer> next = given.iterator();
    for (int i = 0; i < commands.size(); i++) {
      if (commands.get(i) instanceof Command.Typed) {
        Answer real = next.next();
        if (answers.get(i).status() == Answer.Status.SKIPPED) {
          answers.set(i, real);
        }
      }
    }
    return answers;
  }
}
