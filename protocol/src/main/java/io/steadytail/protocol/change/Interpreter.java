package io.steadytail.protocol.change;

import io.steadytail.core.Loop;
import io.steadytail.protocol.change.Commands.Applied;
import io.steadytail.protocol.collection.Work;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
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
   * @param bases in place of those two, for a request on several keys whose watches hold
   */
  record Job(
      byte[] key,
      List<Command> commands,
      Content base,
      long nowMillis,
      Set<Watch> unchanged,
      Map<ByteBuffer, Content> bases) {
    public Job(
        byte[] key, List<Command> commands, Content base, long nowMillis, Set<Watch> unchanged) {
      this(key, commands, base, nowMillis, unchanged, Map.of());
    }

    public static Job of(
        byte[] first, List<Command> commands, Map<ByteBuffer, Content> bases, long nowMillis) {
      return new Job(first, commands, Content.ABSENT, nowMillis, Set.of(), bases);
    }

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

    public long valueBytes() {
      return base.valueBytes() + bases.values().stream().mapToLong(Content::valueBytes).sum();
    }

    /** The outcome is {@linkplain Answers#fitting fitting}. */
    public Applied apply(Sequence.Scripts scripts) {
      if (Transactions.isOne(commands)) {
        // A script is timed, and a run that it makes a trial must reach the keys that it lacks.
        Work work = Commands.haveScript(commands) ? Work.unlimited() : Work.ofARequest();
        var keys = new Keyspace(key, bases, nowMillis, work);
        return Transactions.apply(commands, keys, scripts);
      }
      var sequence = new Sequence(base, nowMillis, unchanged::contains, scripts, Work.ofARequest());
      return Answers.fitting(commands, base, Commands.apply(commands, sequence));
    }

    /** The outcome if no script can run. The other commands still do. */
    public Applied refused(String reason) {
      return apply((script, before, now) -> Answer.refusal(reason, before, now));
    }
  }
}
