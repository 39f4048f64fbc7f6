package io.steadytail.redis.pipeline;

import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.change.Sequence;
import io.steadytail.protocol.collection.Work;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Serves a transaction whose values together fit in no message. Its request asks only for the value
 * that it found, and the rest is worked out here. That gives what the round did, since commands
 * other than scripts are pure functions of the key and the time.
 */
final class Replay {
  private Replay() {}

  static boolean mayHelp(List<Atom> atoms) {
    List<Command> request = request(atoms);
    return atoms.stream().filter(Atom::showsValue).count() > 1
        && !Commands.haveScript(request)
        && Commands.fit(request);
  }

  /** A look at the value, and then commands with the atoms' effects. */
  static List<Command> request(List<Atom> atoms) {
    return Stream.concat(
            Stream.of(new Command.Look(true)), atoms.stream().map(Atom::command).map(Replay::quiet))
        .toList();
  }

  /** The atoms' answers, given those of their {@link #request}. */
  static List<Answer> answers(List<Atom> atoms, List<Answer> heard) {
    long nowMillis = heard.getFirst().nowMillis();
    Sequence sequence = startingFrom(heard.getFirst().before(), nowMillis);
    List<Answer> answers = new ArrayList<>();
    for (Atom atom : atoms) {
      Answer answer = heard.get(1 + answers.size());
      boolean shows = atom.showsValue() && answer.status() != Answer.Status.ABORTED;
      Answer replayed = shows || answer.isDone() ? sequence.run(atom.command()) : answer;
      answers.add(shows ? replayed : answer);
      if (!answer.after().exists()) {
        // Only the round knew whether a fixed expiry time had passed.
        sequence = startingFrom(Content.ABSENT, nowMillis);
      }
    }
    return answers;
  }

  private static Sequence startingFrom(Content content, long nowMillis) {
    return new Sequence(content, nowMillis, _ -> false, Sequence.Scripts.NONE, Work.unlimited());
  }

  private static Command quiet(Command command) {
    return switch (command) {
      case Command.Put put ->
          new Command.Put(put.value(), put.life(), put.when(), put.expected(), false);
      case Command.Delete delete -> new Command.Delete(delete.expected(), false);
      case Command.Expire expire -> new Command.Expire(expire.life(), expire.conditions(), false);
      case Command.Look _ -> new Command.Look(false);
      case Command.Typed typed when typed.onlyLooks() && typed.verb().showsRows() ->
          new Command.Look(false);
      default -> command;
    };
  }
}
