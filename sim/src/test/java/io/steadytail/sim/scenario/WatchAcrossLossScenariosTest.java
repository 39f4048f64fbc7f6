package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.ClusterVersion;
import io.steadytail.core.Version;
import io.steadytail.protocol.change.Command;
import io.steadytail.protocol.change.Watch;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimClient.Watching;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import io.steadytail.testkit.SimDisk.Snapshot;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.RepeatedTest;

/** A loss takes the append that a client watches, and the next append may get its version. */
class WatchAcrossLossScenariosTest extends RoundScene {
  private static final String NOTHING_RAN = "nothing ran under the watch";

  /** Not every two of them end in the same era. */
  private static final int ADOPTIONS = 4;

  @BothWays
  @RepeatedTest(10)
  void anAcceptedLossEndsTheWatch() {
    put(KEY);
    pass(500);
    c.crash();
    Watching watching = appendAndWatch();
    List.of(a, b).forEach(SimNode::crash);

    List.of(a, b).forEach(this::wipeShards);
    c.start();
    List.of(a, b, c).forEach(this::awaitVoteOrDemand);
    cluster.operator().acceptLoss(List.of(a, b));
    awaitWhole(a, b, c);

    assertNoticesTheNextAppend(watching);
  }

  @BothWays
  @RepeatedTest(10)
  void soDoOldCopiesThatAreAdoptedByForce() {
    List<Snapshot> copies = putAndCopy();
    Watching watching = appendAndWatch();

    adopt(copies);

    assertNoticesTheNextAppend(watching);
  }

  /** Only the eras tell then. An application can make such a watch. */
  @BothWays
  @RepeatedTest(10)
  void aWatchThatNamesNoLossesIsEndedByTheShortestLeapOfTheEras() {
    adopt(putAndCopy());
    List<Snapshot> copies = putAndCopy();
    Watching whole = appendAndWatch();
    Watch watch = whole.watch();

    adopt(copies);

    assertNoticesTheNextAppend(
        new Watching(whole.read(), new Watch(watch.version(), watch.exists(), watch.era())));
  }

  /** This loss brings the shortest leap. */
  @BothWays
  @RepeatedTest(10)
  void alsoAfterAnEarlierAdoption() {
    adopt(putAndCopy());

    soDoOldCopiesThatAreAdoptedByForce();
  }

  @BothWays
  @RepeatedTest(10)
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

  /** The adoptions may then have the same mark too. */
  @BothWays
  @RepeatedTest(10)
  void evenAfterALossThatTheMapCounted() {
    anAcceptedLossEndsTheWatch();
    orIfTheSameCopiesAreAdoptedTwice();
  }

  /** Only the proposer can then tell. */
  @BothWays
  @RepeatedTest(10)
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
      appendOverTheLostVersion(watching);
      int bytes = lengthRead(a, b);
      held.deliver();
      finish(transaction);
      assertThat(lengthRead(a, b)).as(NOTHING_RAN).isEqualTo(bytes);
    }
    startTheHistoryAnew();
  }

  /** Each replica may have made its own record of the loss. */
  @BothWays
  @RepeatedTest(10)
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
    awaitOpen();
    saved(client.change(KEY, anAppend(), PATIENT, NOTHING));
    List<Watching> begun = new ArrayList<>();
    saved(client.watch(KEY, PATIENT, begun::add));
    return begun.getFirst();
  }

  private List<Command> anAppend() {
    return List.of(new Command.Append(client.newValue(KEY, 20)));
  }

  private void assertNoticesTheNextAppend(Watching watching) {
    appendOverTheLostVersion(watching);
    assertEnded(watching);
    startTheHistoryAnew();
  }

  /** A chain's result has that version only if the eras recur too (S17). */
  private void appendOverTheLostVersion(Watching lost) {
    Version next = appendAndWatch().watch().version();
    if (cluster.map().clusterVersion() < ClusterVersion.RELEASE_0_6) {
      assertThat(next).isEqualTo(lost.watch().version());
    }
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
