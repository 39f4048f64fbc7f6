package io.steadytail.standby;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.steadytail.client.Coordinator;
import io.steadytail.protocol.change.Answer;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.collection.Result;
import io.steadytail.protocol.collection.Verb;
import io.steadytail.protocol.feed.WriteGate;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The openings of its source that a standby has been told of, and that may yet arrive there (R16).
 * They are a set of generations, in a key of the standby.
 *
 * <p>Invariant: a switch that gives up adds its opening, and then looks for a promotion's claim. A
 * promotion claims, and then reads the set. So at least one of them sees the other, and stands
 * back.
 */
final class Reopenings {
  private final Site standby;
  private final UUID source;

  Reopenings(Site standby, UUID source) {
    this.standby = standby;
    this.source = source;
  }

  static byte[] keyOf(UUID source) {
    return ("steadytail:reopening:" + source).getBytes(UTF_8);
  }

  /** Whether the standby has neither been promoted, nor claimed for that. */
  CompletableFuture<Boolean> areAllowed() {
    return standby.gates.look().thenApply(now -> areAllowedBy(now.gate()));
  }

  private boolean areAllowedBy(WriteGate gate) {
    return gate.follows(source) && !gate.isClaimedToOpen();
  }

  /** Returns whether the opening may be sent, which is so only if every promotion will see it. */
  CompletableFuture<Boolean> add(WriteGate opening) {
    return write(Verb.SADD, opening)
        .thenCompose(added -> added ? areAllowed() : completedFuture(false));
  }

  /** Call it once the opening has reached every partition. */
  CompletableFuture<?> remove(WriteGate opening) {
    return write(Verb.SREM, opening);
  }

  CompletableFuture<Boolean> areNone() {
    return read().thenApply(List::isEmpty);
  }

  /** Removes what killed switches have left, once it can no longer change the source's role. */
  CompletableFuture<?> removePassed(Site ofSource, Coordinator writer) {
    return read()
        .thenCompose(
            all ->
                all.isEmpty()
                    ? completedFuture(true)
                    : ofSource.gates.look().thenCompose(now -> removePassed(all, now, writer)));
  }

  private CompletableFuture<Boolean> removePassed(
      List<Long> all, Survey ofSource, Coordinator writer) {
    List<Long> passed = all.stream().filter(each -> each <= ofSource.leastGeneration()).toList();
    return passed.isEmpty()
        ? completedFuture(true)
        : standby.insist(attempt(writer, commandOf(Verb.SREM, passed))).thenApply(answers -> true);
  }

  private CompletableFuture<List<Long>> read() {
    return standby
        .insist(attempt(standby.client, commandOf(Verb.SMEMBERS, List.of())))
        .thenApply(
            answers ->
                answers.getFirst().status() != Answer.Status.WRONG_TYPE
                        && answers.getFirst().result() instanceof Result.Many set
                    ? set.items().stream().flatMap(Reopenings::generationIn).toList()
                    : List.of());
  }

  /** An application may have written the key, while this cluster was a primary. */
  private static Stream<Long> generationIn(Result member) {
    try {
      return Stream.of(Long.parseLong(new String(((Result.Bytes) member).value(), UTF_8)));
    } catch (NumberFormatException foreign) {
      return Stream.empty();
    }
  }

  /** It borrows the mirror's term, since a claim would end the mirror. Another may start. */
  private CompletableFuture<Boolean> write(Verb verb, WriteGate opening) {
    return standby
        .gates
        .look()
        .thenApply(Survey::gate)
        .thenCompose(
            gate -> {
              if (!areAllowedBy(gate)) {
                return completedFuture(false);
              }
              Coordinator writer = standby.holderOf(gate);
              Command command = commandOf(verb, List.of(opening.generation()));
              return standby
                  .tryOnce(attempt(writer, command))
                  .whenComplete((answers, failure) -> standby.loop.execute(writer::close))
                  .thenAccept(
                      answers ->
                          Roles.require(
                              !answers.getFirst().hasFailed(command), "the key holds no set"))
                  .thenApply(written -> true)
                  .exceptionallyCompose(
                      failure ->
                          standby
                              .pause(standby.interval)
                              // A mirror may have died before its claim reached every partition.
                              .thenCompose(over -> standby.gates.raise(gate))
                              .thenCompose(spread -> write(verb, opening)));
            });
  }

  private static Command commandOf(Verb verb, List<Long> members) {
    List<byte[]> words = members.stream().map(each -> each.toString().getBytes(UTF_8)).toList();
    return new Command.Typed(verb, words, 0);
  }

  private Site.Attempt<List<Answer>> attempt(Coordinator through, Command command) {
    return (deadline, outcome) ->
        through.change(keyOf(source), List.of(command), deadline, outcome);
  }
}
