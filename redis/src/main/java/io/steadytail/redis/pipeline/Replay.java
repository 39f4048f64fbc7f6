package io.steadytail.redis.pipeline;

import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Commands;
import io.steadytail.protocol.change.Content;
import io.steadytail.protocol.change.Sequence;
import io.steadytail.protocol.change.Watch;
import io.steadytail.protocol.collection.Work;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;

/**
 * Serves a transaction whose values together fit in no message. Its request asks for the value that
 * it found, and the replies of its reads are worked out here. That gives what the round did, since
 * commands other than scripts are pure functions of the key and the time. So it asks again for the
 * value that a script has left. A replica voids the request if the value outgrows an array.
 */
final class Replay {
  private Replay() {}

  static boolean mayHelp(List<Atom> atoms) {
    return atoms.stream().anyMatch(Replay::isLeftOut) && Commands.fit(request(atoms));
  }

  /** Commands with the atoms' effects, and a look at the value before each stretch. */
  static List<Command> request(List<Atom> atoms) {
    List<Command> commands = new ArrayList<>();
    BitSet starts = startsOfStretches(atoms);
    for (int i = 0; i < atoms.size(); i++) {
      if (starts.get(i)) {
        commands.add(new Command.Look(true));
      }
      Atom atom = atoms.get(i);
      if (atom.command() instanceof Command.IfUnchanged(Watch watch, int guarded)) {
        int looks = starts.get(i + 1, i + 1 + guarded).cardinality();
        commands.add(new Command.IfUnchanged(watch, guarded + looks));
      } else {
        commands.add(isLeftOut(atom) ? new Command.Look(false) : atom.command());
      }
    }
    return commands;
  }

  /** The atoms' answers, given those of their {@link #request}. */
  static List<Answer> answers(List<Atom> atoms, List<Answer> heard) {
    long nowMillis = heard.getFirst().nowMillis();
    BitSet starts = startsOfStretches(atoms);
    Iterator<Answer> next = heard.iterator();
    Sequence sequence = null; // While the value is not known.
    List<Answer> answers = new ArrayList<>();
    for (Atom atom : atoms) {
      if (starts.get(answers.size())) {
        sequence = startingFrom(next.next().before(), nowMillis);
      }
      Answer answer = next.next();
      if (sequence == null || atom.isScript()) {
        sequence = null;
        answers.add(answer);
        continue;
      }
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

  /** A stretch lies between scripts. Only one with a read that is left out needs its value. */
  private static BitSet startsOfStretches(List<Atom> atoms) {
    var starts = new BitSet();
    int start = 0;
    for (int i = 0; i < atoms.size(); i++) {
      if (atoms.get(i).isScript()) {
        start = i + 1;
      } else if (isLeftOut(atoms.get(i))) {
        starts.set(start);
      }
    }
    return starts;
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
