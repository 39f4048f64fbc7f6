package io.steadytail.sim.overload;

import static io.steadytail.sim.overload.StarvedCluster.NOTHING;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimCluster;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import io.steadytail.testkit.Weather;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts and moves change a key's proposer. See journal/bugs/rivals-void-each-other.md. */
class RivalProposersTest {
  private static final long MILLI = 1_000_000;
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final List<Command> ADD = List.of(new Command.Add(1));

  private StarvedCluster late = new StarvedCluster(1);
  private SimCluster cluster = late.cluster;
  private final List<Operation> calls = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoProposersOfABusyKeyFailNoRequest(boolean inRounds) {
    countThrough(2, inRounds);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoThree(boolean inRounds) {
    countThrough(3, inRounds);
  }

  @Test
  void aMoveChangesOnlyTheLeaversKeysProposer() {
    SimClient client = late.newClient();
    List<String> before = proposersOfSomeKeys(client);
    SimNode newcomer = cluster.addNode();
    SimNode leaver = cluster.members().getFirst();
    cluster
        .network()
        .addFilter(
            (from, _, message, _) ->
                !(message instanceof PeerMessage.Exchange
                    && from.host().equals(newcomer.name())
                    && isSwapped()));
    late.pass(5);
    cluster.operator().remove(leaver);
    cluster.world().await(this::isSwapped);
    late.pass(2);

    List<String> during = proposersOfSomeKeys(client);

    assertThat(isSwapped()).isTrue();
    for (int key = 0; key < before.size(); key++) {
      assertThat(before.get(key)).isIn(during.get(key), leaver.name());
    }
  }

  @Test
  void aReplicaThatIsCatchingUpCostsItsKeysNoRead() {
    SimClient client = late.newClient();
    SimNode behind = cluster.members().getFirst();
    List<Request.Want> reads = new ArrayList<>();
    cluster
        .network()
        .addFilter(
            (from, _, message, _) -> {
              if (message instanceof Request.Read read) {
                reads.add(read.want());
              }
              return !(message instanceof PeerMessage.Exchange
                  && from.host().equals(behind.name()));
            });
    behind.crash();
    behind.start();
    late.pass(1);

    assertThat(proposersOfSomeKeys(client)).contains(behind.name());
    assertThat(reads).doesNotContain(Request.Want.TO_WRITE);
  }

  /** A round takes about 100 ms, and each node has a client whose requests reach no other. */
  private void countThrough(int rivals, boolean inRounds) {
    late = StarvedCluster.changing(inRounds);
    cluster = late.cluster;
    List<SimNode> proposers = cluster.members().subList(0, rivals);
    cluster.network().setWeather(Weather.CALM.withDelay(8 * MILLI, 16 * MILLI));
    for (SimNode proposer : proposers) {
      SimClient client = late.newClient();
      for (SimNode other : cluster.members()) {
        if (!other.equals(proposer)) {
          cluster.network().cut(client.name(), other.name());
          cluster.network().reset(client.name(), other.name());
        }
      }
      keepCounting(client);
    }
    late.pass(20);

    assertThat(calls)
        .filteredOn(call -> call.hasEnded() && call.result() != Operation.Result.OK)
        .isEmpty();
    assertThat(calls).hasSizeGreaterThan(100);
  }

  private void keepCounting(SimClient client) {
    Runnable again = () -> client.loop().schedule(MILLI, () -> keepCounting(client));
    calls.add(client.change("count", ADD, TIMEOUT, again));
  }

  private boolean isSwapped() {
    return cluster.map().placements().getFirst().phase() == Placement.Phase.SWAPPED;
  }

  /** The replica that each key's increment is sent to first. */
  private List<String> proposersOfSomeKeys(SimClient client) {
    List<String> asked = new ArrayList<>();
    cluster
        .network()
        .addFilter(
            (_, to, message, _) -> !(message instanceof Request.Change) || asked.add(to.host()));
    return IntStream.range(0, 12)
        .mapToObj(
            key -> {
              asked.clear();
              Operation increment = client.change("count" + key, ADD, TIMEOUT, NOTHING);
              cluster.world().await(increment::hasEnded);
              assertThat(increment.result()).isEqualTo(Operation.Result.OK);
              return asked.getFirst();
            })
        .toList();
  }
}
