package io.steadytail.sim.overload;

import static io.steadytail.sim.overload.StarvedCluster.failures;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.change.Command;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import io.steadytail.sim.history.Operation.Result;
import io.steadytail.testkit.KnownBug;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** An open bug: see journal/bugs/slow-disk-holds-its-rounds.md. */
class OneSlowDiskTest {
  private final StarvedCluster nodes = StarvedCluster.changing(false);
  private final SimClient client = nodes.newClient();

  @Test
  void conditionalWritesGoOnBesideAHungDisk() throws Exception {
    // So that a home nearly always has an offer under way when its save begins.
    nodes
        .cluster
        .network()
        .addFilter(
            (_, _, message, release) -> {
              if (message instanceof PeerMessage.FromChain) {
                nodes.cluster.world().schedule(20_000_000, release);
              }
              return !(message instanceof PeerMessage.FromChain);
            });
    List<Operation> puts = new ArrayList<>();
    List<Operation> increments = new ArrayList<>();
    for (int i = 0; i < 2; i++) {
      repeat(puts, then -> nodes.put(client, then));
    }
    for (int i = 0; i < 12; i++) {
      String key = "count" + i;
      repeat(
          increments,
          then -> client.change(key, List.of(new Command.Add(1)), Duration.ofMillis(1500), then));
    }
    nodes.pass(1);
    assertThat(failures(increments)).isZero();

    // Most spells show it, but not all.
    for (int spell = 0; spell < 12 && failures(increments) == 0; spell++) {
      SimNode slow = nodes.cluster.members().get(spell % 3);
      slow.disks().getLast().hang(true);
      nodes.pass(4);
      slow.disks().getLast().hang(false);
      nodes.pass(5);
      assertThat(nodes.cluster.members()).allMatch(SimNode::isWhole);
    }

    assertThat(failures(puts)).isZero();
    KnownBug.expectFailure(
        "was not asked",
        () ->
            assertThat(increments).filteredOn(call -> call.result() == Result.UNCERTAIN).isEmpty());
  }

  private void repeat(List<Operation> calls, Function<Runnable, Operation> call) {
    calls.add(call.apply(() -> client.loop().schedule(10_000_000, () -> repeat(calls, call))));
  }
}
