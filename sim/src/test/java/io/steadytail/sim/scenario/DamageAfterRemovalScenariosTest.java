package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.admin.ClusterStatus;
import io.steadytail.replica.LossOrder;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.SimNode;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A value is damaged on B, and its only other copy is on A, which is removed (R9, R11). */
class DamageAfterRemovalScenariosTest extends Scene {
  private String older;
  private String newest;

  @Scenario
  void acceptingTheLossEndsTheWait() {
    loseBothCopies();
    acceptLoss(a, b);

    assertHealthy();
    assertEveryPairReads(KEY, older);
    cluster.history().excuseLoss(KEY);
  }

  @Scenario
  void aRemovedNodeThatRunsGivesTheValue() {
    loseBothCopies();
    startAAgain();
    acceptLoss(a, b);

    assertHealthy();
    assertThat(b.count(Event.VALUES_HEALED)).isPositive();
    assertEveryPairReads(KEY, newest);
  }

  @Scenario
  void nothingIsGivenUpUntilOneCommandNamesBoth() {
    loseBothCopies();
    acceptLoss(a);
    acceptLoss(b);
    // The command leaves the partition out of those orders, but an older release's does not.
    var order = new LossOrder(3, Set.of(a.id()), Map.of(0, List.of()));
    b.tellReplicas(replicas -> replicas.acceptLoss(order));
    pass(3000);

    assertStillWaits();
    cluster.history().excuseLoss(KEY);
    acceptLoss(a, b);
  }

  @Scenario
  void anOrderThatDidNotCountThePartitionGivesNothingUp() {
    loseBothCopies();
    startAAgain();
    b.tellReplicas(
        replicas -> replicas.acceptLoss(new LossOrder(1, Set.of(a.id(), b.id()), Map.of())));
    pass(3000);

    assertStillWaits();
    acceptLoss(a, b);
    assertEveryPairReads(KEY, newest);
  }

  @Scenario
  void aKeeperThatFallsSilentIsGivenUpOnlyByAnotherCommand() {
    loseBothCopies();
    startAAgain();
    Gate unheard = stop(PeerMessage.OfKeptCopy.class);
    acceptLoss(a, b);
    a.crash();
    unheard.lift();
    pass(3000);

    assertStillWaits();
    cluster.history().excuseLoss(KEY);
    acceptLoss(a, b);
    assertHealthy();
  }

  @Scenario
  void aKeeperThatCannotReadForAWhileIsWaitedFor() {
    loseBothCopies();
    startAAgain();
    dataOf(a).failReads(1);
    acceptLoss(a, b);

    assertThat(valueOn(b, KEY)).isEqualTo(newest);
    assertRefused(tryRead(b, c, KEY));
    dataOf(a).heal();
    awaitStatus(ClusterStatus::healthy);
    assertEveryPairReads(KEY, newest);
  }

  @Scenario
  void theWaitEndsIfTheThirdDiskIsEmptiedToo() {
    loseBothCopies();
    c.crash();
    dataOf(c).wipe();
    c.start();
    pass(3000);
    cluster.history().excuseLoss(KEY);
    acceptLoss(a, b, c);

    assertHealthy();
    assertEveryPairReads(KEY, null);
  }

  @Scenario
  void theWaitEndsIfTheThirdNodeIsRemovedToo() {
    loseBothCopies();
    await(cluster.addNode()::hasStarted);
    c.crash();
    cluster.operator().remove(c);
    await(cluster.operator()::isIdle);
    pass(3000);
    cluster.history().excuseLoss(KEY);
    acceptLoss(a, b, c);

    awaitStatus(ClusterStatus::healthy);
    assertEveryPairReads(KEY, null);
  }

  @Scenario
  void theAdviceAdmitsTheLossThoughTheOthersHaveRestartedToo() {
    loseBothCopies(c::crash);

    assertThat(status().problems().toString()).doesNotContain("loses nothing");
    cluster.history().excuseLoss(KEY);
    acceptLoss(a, b, c);
    assertHealthy();
  }

  private void loseBothCopies() {
    loseBothCopies(NOTHING);
  }

  private void loseBothCopies(Runnable asADies) {
    older = put(KEY);
    pass(100);
    Gate noRepair = stopRepair();
    newest = putMissing(c, KEY);
    putMany("moves it out of the log that a start replays", 40, 500);
    pass(1000);
    asADies.run();
    a.crash();
    pass(1000); // Once A is left out, a restart puts no disk in doubt.
    Damage.toValue(this, b, KEY);
    restart(b); // Its cache would heal the value.
    noRepair.lift();
    c.start();
    SimNode spare = cluster.addNode();
    await(spare::hasStarted);
    var removal = cluster.operator().admin().remove(List.of(a.name()));
    await(removal::isDone);
    assertThat(removal).isCompleted();
    pass(3000);
    assertAsksForAcceptance();
  }

  private void startAAgain() {
    a.start();
    await(a::hasStarted);
    pass(2000);
  }

  private void acceptLoss(SimNode... nodes) {
    cluster.operator().acceptLoss(List.of(nodes));
    await(cluster.operator()::isIdle);
    pass(5000);
  }

  private void assertHealthy() {
    ClusterStatus now = status();
    assertThat(now.healthy()).as("the wait has ended: %s", now.problems()).isTrue();
  }

  private void assertStillWaits() {
    assertAsksForAcceptance();
    assertThat(valueOn(b, KEY)).isEqualTo(newest);
    assertRefused(tryRead(b, c, KEY));
  }

  private void assertAsksForAcceptance() {
    assertThat(status().problems().toString()).contains("accept-loss A B");
  }
}
