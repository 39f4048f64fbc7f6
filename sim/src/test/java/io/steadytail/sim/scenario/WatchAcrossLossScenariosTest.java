package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.ClusterVersion;
import io.steadytail.core.VersionRange;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimClient.Watching;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import io.steadytail.testkit.SimDisk.Snapshot;
import java.util.ArrayList;
import java.util.List;

/** A loss takes the append that a client watches, and the next append gets the same version. */
class WatchAcrossLossScenariosTest extends RoundScene {
  private static final String NOTHING_RAN = "nothing ran under the watch";

  /** Not every two of them end in the same era. */
  private static final int ADOPTIONS = 4;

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

  /** Its links carry no digests of losses, so only the eras tell. */
  @Scenario
  void alsoForAClientOfThePreviousRelease() {
    cluster
        .network()
        .setVersions("client2", new VersionRange(ClusterVersion.OLDEST, ClusterVersion.FEED));
    client = newClient();
    assertThat(client.name()).isEqualTo("client2");
    alsoAfterAnEarlierAdoption();
  }

  /** This loss brings the shortest leap. */
  @Scenario
  void alsoAfterAnEarlierAdoption() {
    adopt(putAndCopy());

    soDoOldCopiesThatAreAdoptedByForce();
  }

  @Scenario
  void orIfTheSameCopiesAreAdoptedTwice() {
    List<Snapshot> copies = putAndCopy();
    List<Watching> earlier = new ArrayList<>();
    for (int i = 0; i < ADOPTIONS; i++) {
      adopt(copies);
      Watching now = appendAndWatch();
      earlier.forEach(this::assertEnded);
      earlier.add(now);
    }
    startTheHistoryAnew();
  }

  /** The adoptions then have the same mark too. */
  @Scenario
  void evenAfterALossThatTheMapCounted() {
    anAcceptedLossEndsTheWatch();
    orIfTheSameCopiesAreAdoptedTwice();
  }

  /** Only the proposer can then tell. */
  @Scenario
  void orWhileTheTransactionIsOnItsWay() {
    List<Snapshot> copies = putAndCopy();
    for (int i = 0; i < ADOPTIONS / 2; i++) {
      adopt(copies);
      Watching watching = appendAndWatch();
      SimClient watcher = newClient();
      Gate held = stop(Request.Change.class).from(watcher);
      Operation transaction = watcher.change(KEY, watching, anAppend(), PATIENT, NOTHING);
      held.awaitCatch();
      adopt(copies);
      assertThat(appendAndWatch().watch().version()).isEqualTo(watching.watch().version());
      int bytes = lengthRead(a, b);
      held.deliver();
      finish(transaction);
      assertThat(lengthRead(a, b)).as(NOTHING_RAN).isEqualTo(bytes);
    }
    startTheHistoryAnew();
  }

  /** Each replica may have made its own record of the loss. */
  @Scenario
  void aWatchThatBeginsAfterALossHoldsWhicheverReplicasAreAsked() {
    adopt(putAndCopy());
    for (SimNode unseenByTheRead : List.of(a, b, c)) {
      for (SimNode unseenByTheWrite : List.of(a, b, c)) {
        Gate gate = stop(Request.class).from(client).to(unseenByTheRead);
        Watching watching = appendAndWatch();
        gate.lift();
        int bytes = lengthRead(a, b);
        gate = stop(Request.class).from(client).to(unseenByTheWrite);
        saved(client.change(KEY, watching, anAppend(), PATIENT, NOTHING));
        gate.lift();
        assertThat(lengthRead(a, b)).isGreaterThan(bytes);
      }
    }
    startTheHistoryAnew();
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
    assertEnded(watching);
    startTheHistoryAnew();
  }

  private void assertEnded(Watching watching) {
    int bytes = lengthRead(a, b);

    saved(client.change(KEY, watching, anAppend(), PATIENT, NOTHING));

    assertThat(lengthRead(a, b)).as(NOTHING_RAN).isEqualTo(bytes);
  }

  /** No order explains a history from which a write was taken on purpose. */
  private void startTheHistoryAnew() {
    cluster.history().excuseLoss(KEY);
    put(KEY);
  }
}
