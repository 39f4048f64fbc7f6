package io.steadytail.replica.rounds;

import io.steadytail.core.Version;
import io.steadytail.protocol.change.Commands.Applied;
import io.steadytail.protocol.change.Interpreter;
import io.steadytail.protocol.change.KeptAnswers;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.change.Question;
import io.steadytail.replica.peer.Body;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** What a round does once it has two promises. */
sealed interface Plan {
  /**
   * Takes each step in turn, and only then answers.
   *
   * @param answers by place in the batch; empty for a request that is refused. One that is left out
   *     waits for the next round
   */
  record Steps(List<Body.Step> steps, SortedMap<Integer, Optional<KeptAnswers>> answers)
      implements Plan {}

  /**
   * Some requests would be applied, which their coordinators must confirm first (C3).
   *
   * @param trace is carried before they are asked, if the key is absent (C11)
   * @param marking gives an unread request the mark that its coordinator is to confirm (C12)
   * @param then takes the places of those that were confirmed
   */
  record Ask(
      Body.@Nullable Step trace,
      UnaryOperator<Request.Change> marking,
      List<Question> questions,
      Function<BitSet, Plan> then)
      implements Plan {
    long shownBytes() {
      return questions.stream().mapToLong(Question::shownBytes).sum();
    }
  }

  /** The plan goes on once the scripts of the request at a place have run (C13). */
  record Interpret(int place, Interpreter.Job job, Function<Applied, Plan> then) implements Plan {}

  /** The base is an expiry tombstone that was not known before the prepare (C8). */
  record PrepareAgain(Version tombstone) implements Plan {}

  /** The base's time may have come, which a later round will know (C8). */
  record AwaitExpiry() implements Plan {}

  /** Every request is unread, and needs its read after all (C12). */
  record SendBack() implements Plan {}

  /** Nothing can be proposed on this base. */
  record Refuse() implements Plan {}
}
