package io.steadytail.protocol.change;

import io.steadytail.core.Loop;
import io.steadytail.protocol.change.Commands.Applied;
import io.steadytail.protocol.collection.Work;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Works out the commands of a request that has {@linkplain Command.Script scripts}, away from the
 * loop. That has no effect, so it may be repeated, or its outcome dropped. Two runs may differ.
 */
public interface Interpreter {
  Interpreter NONE =
      (job, loop, then) -> loop.execute(() -> then.accept(job.refused("no scripts are run here")));

  /** Tells {@code then} once, later, on the loop. That comes within a bounded time. */
  void run(Job job, Loop loop, Consumer<Applied> then);

  /** Whether it is known that no script can run for now. Any thread may ask. */
  default boolean isBroken() {
    return false;
  }

  /**
   * The arguments of {@link Commands#apply}, in a form that any thread may read.
   *
   * @param unchanged the commands' watches that found the base
   */
  record Job(
      byte[] key, List<Command> commands, Content base, long nowMillis, Set<Watch> unchanged) {
    public static Job of(
        byte[] key, List<Command> commands, Content base, long nowMillis, Predicate<Watch> holds) {
      Set<Watch> unchanged =
          commands.stream()
              .filter(Command.IfUnchanged.class::isInstance)
              .map(guard -> ((Command.IfUnchanged) guard).watch())
              .filter(holds)
              .collect(Collectors.toSet());
      return new Job(key, commands, base, nowMillis, unchanged);
    }

    /** The outcome is {@linkplain Answers#fitting fitting}. */
    public Applied apply(Sequence.Scripts scripts) {
      var sequence = new Sequence(base, nowMillis, unchanged::contains, scripts, Work.ofARequest());
      return Answers.fitting(commands, base, Commands.apply(commands, sequence));
    }

    /** The outcome if no script can run. The other commands still do. */
    public Applied refused(String reason) {
      return apply((script, before, now) -> Answer.refusal(reason, before, now));
    }
  }
}
