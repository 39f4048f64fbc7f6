package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.KnownBug;
import io.steadytail.testkit.SimDisk.Snapshot;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;

/**
 * N froze before it held a partition, and its successor has taken C's place. Then the first process
 * thaws. Peers turn it away only while they hear the second at N's address (R10).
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
  void itDoesNotEndASuccessorWhosePongsAreLost() throws Exception {
    int starts = n.starts();
    stop(PeerMessage.Pong.class).from(n);
    pass(120);

    thawForAWhile();

    KnownBug.expectFailure(
        "the successor's starts",
        () -> assertThat(n.starts()).as("the successor's starts").isEqualTo(starts));
  }

  @Scenario
  void itDoesNotEndASuccessorThatPeersHear() {
    int starts = n.starts();

    thawForAWhile();

    assertThat(n.starts()).isEqualTo(starts);
  }

  @Scenario
  void itDoesNotCostARestartingSuccessorItsDisk() throws Exception {
    put(KEY);
    n.crash();
    thawForAWhile();

    b.destroy();
    n.start();
    cluster.operator().remove(b);
    await(() -> cluster.map().isRemoved(b.id()));
    pass(2000);

    KnownBug.expectFailure("WAITING_FOR_OPERATOR", () -> assertThat(n.behind()).isEmpty());
    cluster.operator().acceptLoss(List.of(b, n));
  }

  @Scenario
  void aWriteSurvivesTheRollbackOfItsOtherCopy() throws Exception {
    String value = leaveAWriteOnlyOnTheCrashedSuccessor();

    thawForAWhile();
    n.start();
    awaitWhole(a, b, n);

    KnownBug.expectFailure(
        "the acknowledged write",
        () -> assertThat(read(a, n, KEY)).as("the acknowledged write").isEqualTo(value));
    cluster.history().excuseLoss(KEY);
    put(KEY);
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
