package io.steadytail.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.collection.Verb;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;

/** Requests that are small, but cost much, share a round only up to its limits (C15). */
class HeavyRoundScenariosTest extends RoundScene {
  @BothWays
  @RepeatedTest(4)
  void aRoundTakesNoMoreRequestsOnceItHasWorkedLong() {
    List<String> places =
        IntStream.range(0, 3500).boxed().flatMap(i -> Stream.of("0", "0", "m" + i)).toList();
    saved(client.change(KEY, List.of(typed(Verb.GEOADD, places)), PATIENT, NOTHING));
    String search = "BYPOLYGON 256 -1 -1 1 -1 1 1 " + "-1 1 ".repeat(253) + "COUNT 1";
    Command costly = typed(Verb.GEOSEARCH, List.of(search.split(" ", -1)));
    assertThat(roundsFor(20, i -> typed(Verb.ZADD, List.of("1", "own-" + i)), costly))
        .isGreaterThanOrEqualTo(5);
  }

  @BothWays
  @RepeatedTest(4)
  void aRoundTakesNoMoreRequestsOnceItsAnswersAreLong() {
    Command set = typed(Verb.HSET, List.of("long", "v".repeat(10_000)));
    saved(client.change(KEY, List.of(set), PATIENT, NOTHING));
    Command get = typed(Verb.HMGET, nCopies(110, "long"));
    assertThat(roundsFor(20, i -> typed(Verb.HSET, List.of("field-" + i, "1")), get))
        .isGreaterThanOrEqualTo(5);
  }

  @BothWays
  @RepeatedTest(4)
  void roundsOnManyKeysHoldOnlySoManyLongAnswersAtOnce() {
    Set<Long> asked = new HashSet<>();
    stop(
        message -> {
          if (message instanceof Reply.Pending question && question.value() != null) {
            asked.add(question.ticket());
          }
          return false;
        });
    stop(Request.Change.class).to(b, c);
    Gate confirmations = stop(Request.Confirm.class);
    List<Command> commands =
        List.of(
            typed(Verb.HSET, List.of("long", "v".repeat(4000))),
            typed(Verb.HMGET, nCopies(500, "long")));
    List<Operation> calls =
        IntStream.range(0, 20)
            .mapToObj(i -> newClient().change("{" + KEY + "}" + i, commands, PATIENT, NOTHING))
            .toList();
    pass(40); // Within an era, after which the rounds could not go on (C10).
    assertThat(asked).hasSizeBetween(8, 10);
    confirmations.deliver();
    calls.forEach(this::saved);
  }

  @BothWays
  @RepeatedTest(4)
  void aLongRequestWaitsForItsProposersTimeWhileShortOnesPass() {
    List<Runnable> releases = Stream.of(a, b, c).map(SimNode::holdComputations).toList();
    Operation heavy = client.change(KEY, manySets(), PATIENT, NOTHING);
    Command light = typed(Verb.HSET, List.of("field", "1"));
    saved(newClient().change("{" + KEY + "}1", List.of(light), PATIENT, NOTHING));
    pass(20); // Within an era.
    assertThat(heavy.hasEnded()).isFalse();

    releases.forEach(Runnable::run);
    saved(heavy);
  }

  @RepeatedTest(2)
  void aLongRequestWhoseTimeRanOutAtItsCoordinatorIsRefusedUnsent() {
    Runnable release = client.loop().holdComputations();
    Operation heavy = client.change(KEY, manySets(), Duration.ofMillis(500), NOTHING);
    pass(501);
    release.run();

    assertRefused(finish(heavy));
    assertThat(entryOn(a, KEY)).isNull();
  }

  /** Their coordinator reads the key first. */
  private static List<Command> manySets() {
    return nCopies(100, typed(Verb.HSETNX, List.of("field", "v".repeat(100))));
  }

  /** Each client makes a write of its own, and then looks. */
  private int roundsFor(int clients, IntFunction<Command> write, Command look) {
    AtomicInteger proposals = count(PROPOSAL.or(DECIDED), a, b);
    List<Operation> calls =
        IntStream.range(0, clients)
            .mapToObj(i -> List.of(write.apply(i), look))
            .map(commands -> newClient().change(KEY, commands, PATIENT, NOTHING))
            .toList();
    calls.forEach(this::saved);
    return proposals.get();
  }

  private static Command typed(Verb verb, List<String> words) {
    return new Command.Typed(verb, words.stream().map(word -> word.getBytes(UTF_8)).toList(), 0);
  }
}
