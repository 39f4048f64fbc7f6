package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.SimDisk.Snapshot;
import org.junit.jupiter.api.BeforeEach;

/**
 * N froze before it held a partition, and its successor has taken C's place. Then the first process
 * thaws. Its disk has the lower number, so it ends whether or not the second is heard (R10).
 */
class ThawedNewcomerScenariosTest extends Scene {
  private SimNode n;

  @BeforeEach
  void replaceAFrozenSpareAndPromoteItsSuccessor() {
    n = cluster.addNode();
    awaitWhole(n);
    assertThat(placement().holders()).doesNotContain(n.id());
    n.freezeAsTwin();
    cluster.network().reset(n.name());
    n.start();
    awaitWhole(n);
    cluster.operator().remove(c);
    await(c::isRetired);
    awaitWhole(a, b, n);
    awaitStatus(status -> status.problems().isEmpty());
  }

  @Scenario
  void itDoesNotEndASuccessorWhosePongsAreLost() {
    int starts = n.starts();
    stop(PeerMessage.Pong.class).from(n);
    pass(120);

    thawForAWhile();

    assertThat(n.starts()).as("the successor's starts").isEqualTo(starts);
  }

  @Scenario
  void itDoesNotEndASuccessorThatPeersHear() {
    int starts = n.starts();

    thawForAWhile();

    assertThat(n.starts()).isEqualTo(starts);
  }

  @Scenario
  void itDoesNotCostARestartingSuccessorItsDisk() {
    String value = put(KEY);
    n.crash();
    thawForAWhile();

    b.destroy();
    n.start();
    cluster.operator().remove(b);
    await(() -> cluster.map().isRemoved(b.id()));
    pass(2000);

    assertThat(n.behind()).isEmpty();
    assertThat(saved(client.get(KEY, true, PATIENT, NOTHING)).value()).isEqualTo(value);
  }

  @Scenario
  void aWriteSurvivesTheRollbackOfItsOtherCopy() {
    String value = leaveAWriteOnlyOnTheCrashedSuccessor();

    thawForAWhile();
    n.start();
    awaitWhole(a, b, n);

    assertThat(read(a, n, KEY)).as("the acknowledged write").isEqualTo(value);
  }

  @Scenario
  void aWriteSurvivesThoughTheThawedClockIsBehind() {
    String value = leaveAWriteOnlyOnTheCrashedSuccessor();

    n.setClockErrorMillis(-60_000);
    thawForAWhile();
    n.setClockErrorMillis(0);
    n.start();
    awaitWhole(a, b, n);

    assertThat(read(a, n, KEY)).as("the acknowledged write").isEqualTo(value);
  }

  @Scenario
  void anEmptyDiskDoesNotMistakeItsPredecessorForASuccessor() {
    assertThat(startsAfterABidFromAhead(1000, () -> wipe(n))).isEqualTo(1);
  }

  @Scenario
  void aBidFromTheFutureIsNoSuccessors() {
    assertThat(startsAfterABidFromAhead(10_000, () -> wipe(n))).isEqualTo(1);
  }

  @Scenario
  void norIsOneThatTheDiskRemembers() {
    assertThat(startsAfterABidFromAhead(1000, () -> restart(n))).isEqualTo(1);
  }

  /** The next process has the right time, and hears of no bid for two seconds. */
  private int startsAfterABidFromAhead(int millis, Runnable startNext) {
    n.killTwin();
    n.setClockErrorMillis(millis);
    restart(n);
    awaitWhole(n);
    n.setClockErrorMillis(0);
    int before = n.starts();
    Gate inbound = stop(Gate.body(Body.class)).to(n);
    Gate outbound = stop(Gate.body(Body.class)).from(n);
    startNext.run();
    pass(2000);
    inbound.lift();
    pass(2000);
    outbound.lift();
    pass(500);
    awaitWhole(n);
    return n.starts() - before;
  }

  private String leaveAWriteOnlyOnTheCrashedSuccessor() {
    put(KEY);
    stopRepair();
    Snapshot old = dataOf(a).snapshot();
    String value = putMissing(b, KEY);
    n.crash();
    rollBack(a, old);
    return value;
  }

  private void thawForAWhile() {
    n.thawTwin();
    pass(5000);
    n.killTwin();
  }
}
