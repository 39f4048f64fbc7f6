package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Watch;
import io.steadytail.sim.cluster.SimClient.Watching;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.KnownBug;
import io.steadytail.testkit.SimDisk.Snapshot;
import java.util.ArrayList;
import java.util.List;

/** A loss takes the append that a client watches, and the next append gets the same version. */
class WatchAcrossLossScenariosTest extends RoundScene {
  @Scenario
  void anAcceptedLossEndsTheWatch() {
    put(KEY);
    pass(500);
    c.crash();
    Watching watching = appendAndWatch();
    List.of(a, b).forEach(SimNode::crash);

    List.of(a, b).forEach(this::wipeShards);
    c.start();
    List.of(a, b).forEach(this::awaitVoteOrDemand);
    cluster.operator().acceptLoss(List.of(a, b));
    awaitWhole(a, b, c);

    assertNoticesTheNextAppend(watching);
  }

  @Scenario
  void soDoOldCopiesThatAreAdoptedByForce() {
    List<Snapshot> copies = putAndCopy();
    Watching watching = appendAndWatch();

    adopt(copies);

    assertNoticesTheNextAppend(watching);
  }

  /** This loss brings the shortest leap. */
  @Scenario
  void alsoAfterAnEarlierAdoption() {
    adopt(putAndCopy());

    soDoOldCopiesThatAreAdoptedByForce();
  }

  /** An open bug: see journal/bugs/watch-passes-across-a-loss.md. */
  @Scenario
  void orIfTheSameCopiesAreAdoptedTwice() throws Exception {
    List<Snapshot> copies = putAndCopy();
    List<Watch> earlier = new ArrayList<>();
    List<Watch> holding = new ArrayList<>();

    // Not every two adoptions end in the same era.
    for (int i = 0; i < 4; i++) {
      adopt(copies);
      // No transaction is sent, since the history's own check would then fail the scenario.
      Watch now = appendAndWatch().watch();
      earlier.stream()
          .filter(watch -> watch.isStill(now.version(), now.exists(), now.era()))
          .forEach(holding::add);
      earlier.add(now);
    }

    startTheHistoryAnew();
    KnownBug.expectFailure("still hold", () -> assertThat(holding).as("still hold").isEmpty());
  }

  private List<Snapshot> putAndCopy() {
    put(KEY);
    pass(500);
    return List.of(dataOf(a).snapshot(), dataOf(b).snapshot(), dataOf(c).snapshot());
  }

  private void adopt(List<Snapshot> copies) {
    List<SimNode> nodes = List.of(a, b, c);
    nodes.forEach(SimNode::crash);
    nodes.forEach(SimNode::vouchForFiles);
    for (int i = 0; i < nodes.size(); i++) {
      rollBack(nodes.get(i), copies.get(i));
    }
    awaitWhole(a, b, c);
  }

  private Watching appendAndWatch() {
    saved(client.change(KEY, anAppend(), PATIENT, NOTHING));
    List<Watching> begun = new ArrayList<>();
    saved(client.watch(KEY, PATIENT, begun::add));
    return begun.getFirst();
  }

  private List<Command> anAppend() {
    return List.of(new Command.Append(client.newValue(KEY, 20)));
  }

  private void assertNoticesTheNextAppend(Watching watching) {
    assertThat(appendAndWatch().watch().version()).isEqualTo(watching.watch().version());
    int bytes = lengthRead(a, b);

    saved(client.change(KEY, watching, anAppend(), PATIENT, NOTHING));

    assertThat(lengthRead(a, b)).as("nothing ran under the watch").isEqualTo(bytes);
    startTheHistoryAnew();
  }

  /** No order explains a history from which a write was taken on purpose. */
  private void startTheHistoryAnew() {
    cluster.history().excuseLoss(KEY);
    put(KEY);
  }
}
