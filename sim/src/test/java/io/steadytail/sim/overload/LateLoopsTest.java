package io.steadytail.sim.overload;

import static io.steadytail.sim.overload.StarvedCluster.NOTHING;
import static io.steadytail.sim.overload.StarvedCluster.failures;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import io.steadytail.sim.history.Operation.Result;
import io.steadytail.testkit.Weather;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every message is tens of milliseconds late, as while nodes start on the cores of busy ones. */
class LateLoopsTest {
  private static final long MILLI = 1_000_000;

  /** That of the Java client. */
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** See journal/bugs/late-confirmations-miss-rounds.md. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCoordinatorThatIsLateByAStepGetsIntoABusyKeysRounds(boolean inRounds) {
    StarvedCluster late = StarvedCluster.changing(inRounds);
    List<SimClient> clients = Stream.generate(late::newClient).limit(4).toList();
    String slow = clients.getFirst().name();
    late.cluster.network().setWeather(Weather.CALM.withDelay(25 * MILLI, 30 * MILLI));
    late.cluster
        .network()
        .addFilter(
            (from, _, message, release) -> {
              boolean held = message instanceof Request.Confirm && from.host().equals(slow);
              if (held) {
                late.cluster.world().schedule(60 * MILLI, release);
              }
              return !held;
            });
    // Reads teach the clients how late replies now are.
    late.offer(100, 4, () -> clients.forEach(client -> late.get(client, NOTHING)));
    List<Operation> calls = new ArrayList<>();
    clients.stream().skip(1).forEach(client -> keepCounting(client, calls));
    late.pass(2);
    keepCounting(clients.getFirst(), calls);
    late.pass(10);

    assertThat(failures(calls)).as("failed increments").isZero();
    assertThat(calls).hasSizeGreaterThan(80);
  }

  /** See journal/bugs/late-replica-gets-a-rival.md. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aProposerThatIsLateByLessThanARoundGetsNoRival(boolean inRounds) {
    StarvedCluster late = StarvedCluster.changing(inRounds);
    SimClient client = late.newClient();
    Set<String> proposers = new HashSet<>();
    late.cluster
        .network()
        .addFilter(
            (_, to, message, _) -> {
              if (message instanceof Request.Change) {
                proposers.add(to.host());
              }
              return true;
            });
    late.cluster.members().stream()
        .flatMap(node -> node.disks().stream())
        .forEach(disk -> disk.latency(10 * MILLI, 10 * MILLI));
    late.offer(4, 5, () -> count(client, NOTHING));
    SimNode first = late.cluster.named(proposers.iterator().next()).orElseThrow();

    first.pause();
    for (int i = 0; i < 20; i++) {
      late.get(client, NOTHING);
    }
    late.cluster.world().runFor(Duration.ofMillis(20));
    Operation increment = count(client, NOTHING);
    late.cluster.world().runFor(Duration.ofMillis(10));
    first.resume();
    late.pass(1);

    assertThat(increment.result()).isEqualTo(Result.OK);
    assertThat(proposers).containsExactly(first.name());
  }

  /** See journal/bugs/one-late-store-refuses-writes.md. */
  @Test
  void aSurvivorsHiccupGetsNoPutRefused() {
    List<Operation> puts =
        throughAHiccup(false, (client, key) -> client.put(key, 20, Expiry.NEVER, TIMEOUT, NOTHING));
    assertThat(failures(puts)).as("failed puts").isZero();
  }

  /** One late reply is not the time of each step that is to come. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSurvivorsHiccupGetsNoIncrementRefused(boolean inRounds) {
    List<Command> add = List.of(new Command.Add(1));
    assertThat(
            throughAHiccup(
                inRounds,
                (client, key) -> client.change(key, add, TIMEOUT.multipliedBy(10), NOTHING)))
        .allMatch(call -> call.result() == Result.OK)
        .allMatch(call -> call.endNanos() - call.startNanos() < TIMEOUT.toNanos());

    var calls =
        throughAHiccup(inRounds, (client, key) -> client.change(key, add, TIMEOUT, NOTHING));
    assertThat(calls).noneMatch(call -> call.result() == Result.UNCERTAIN);

    assertThat(failures(calls)).as("failed increments").isZero();
  }

  /** See journal/bugs/awaited-catch-up-is-paced.md. */
  @Test
  void nodesThatAllRestartDoNotCatchUpAtTheBackgroundsPace() {
    StarvedCluster late = new StarvedCluster(256);
    SimClient client = late.newClient();
    late.cluster.network().setWeather(Weather.CALM.withDelay(50 * MILLI, 51 * MILLI));
    late.cluster.members().forEach(SimNode::crash);
    late.cluster.members().forEach(SimNode::start);
    late.pass(4);

    List<Operation> reads = new ArrayList<>();
    late.offer(100, 1, () -> reads.add(late.get(client, NOTHING)));
    late.pass(2);
    assertThat(reads).extracting(Operation::result).containsOnly(Result.OK);
  }

  /** A light load, while one node is stopped and another stands still for 300 ms. */
  private static List<Operation> throughAHiccup(
      boolean inRounds, BiFunction<SimClient, String, Operation> write) {
    StarvedCluster late = StarvedCluster.changing(inRounds);
    SimClient client = late.newClient();
    late.cluster.members().getFirst().stop();
    late.pass(5);
    late.cluster.network().setWeather(Weather.CALM.withDelay(45 * MILLI, 50 * MILLI));
    SimNode survivor = late.cluster.members().getLast();
    late.cluster.world().schedule(3_000 * MILLI, survivor::pause);
    late.cluster.world().schedule(3_300 * MILLI, survivor::resume);
    List<Operation> calls = new ArrayList<>();
    late.offer(20, 6, () -> calls.add(write.apply(client, "count" + calls.size())));
    late.pass(2);
    // In the first two seconds, everyone is still learning how long a step takes.
    return calls.subList(40, calls.size());
  }

  private static Operation count(SimClient client, Runnable then) {
    return client.change("count", List.of(new Command.Add(1)), TIMEOUT, then);
  }

  private static void keepCounting(SimClient client, List<Operation> calls) {
    calls.add(
        count(client, () -> client.loop().schedule(MILLI, () -> keepCounting(client, calls))));
  }
}
