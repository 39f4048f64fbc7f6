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
 * Serves a transaction whose values together fit in no message. Its request asks for the value that
 * it found, and the replies of its reads are worked out here. That gives what the round did, since
 * commands other than scripts are pure functions of the key and the time.
 */
final class Replay {
  private Replay() {}

  static boolean mayHelp(List<Atom> atoms) {
    List<Command> request = request(atoms);
    return atoms.stream().anyMatch(Replay::isLeftOut)
        && !Commands.haveScript(request)
        && Commands.fit(request);
  }

  /** A look at the value, and then commands with the atoms' effects. */
  static List<Command> request(List<Atom> atoms) {
    return Stream.concat(
            Stream.of(new Command.Look(true)),
            atoms.stream().map(atom -> isLeftOut(atom) ? new Command.Look(false) : atom.command()))
        .toList();
  }

  /** The atoms' answers, given those of their {@link #request}. */
  static List<Answer> answers(List<Atom> atoms, List<Answer> heard) {
    long nowMillis = heard.getFirst().nowMillis();
    Sequence sequence = startingFrom(heard.getFirst().before(), nowMillis);
    List<Answer> answers = new ArrayList<>();
    for (Atom atom : atoms) {
      Answer answer = heard.get(1 + answers.size());
      boolean shows = isLeftOut(atom) && answer.status() != Answer.Status.ABORTED;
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

  /**
   * A command that may write is sent as it is. Asking for the old value is part of its effect,
   * since it then spares a collection.
   */
  private static boolean isLeftOut(Atom atom) {
    return atom.showsValue() && atom.command().onlyLooks();
  }
}
