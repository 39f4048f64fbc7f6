package io.steadytail.protocol.change;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gathers a sequence's answers, and undoes each {@link Command.AllOrNothing} chain that fails. */
final class Chains {
  final List<Answer> answers = new ArrayList<>();

  private final Sequence sequence;

  /** Null outside a chain, and once it has failed. */
  private @Nullable Supplier<Content> undo;

  /** The place of the present chain's first command. */
  private int first;

  /** How many of its commands are still to come. */
  private int left;

  Chains(Sequence sequence) {
    this.sequence = sequence;
  }

  Answer run(Command command) {
    Answer answer = sequence.run(command);
    left = Math.max(0, left - 1);
    if (command instanceof Command.AllOrNothing(int commands)) {
      left = Math.max(left, commands);
      if (undo == null) {
        undo = sequence.savepoint();
        first = answers.size() + 1;
      }
    } else if (undo != null && answer.hasFailed(command)) {
      answer =
          new Answer(
              answer.status(), answer.before(), undo.get(), answer.nowMillis(), answer.reply());
      answers.subList(first, answers.size()).replaceAll(Answer::undone);
      sequence.abortNext(left);
      left = 0;
    }
    undo = left == 0 ? null : undo;
    answers.add(answer);
    return answer;
  }
}
