package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.protocol.map.Member;
import io.steadytail.replica.ReplicaSettings;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.sim.cluster.Blueprint;
import io.steadytail.sim.cluster.SimClient;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.sim.history.Operation;
import io.steadytail.testkit.SimDisk;
import java.time.Duration;
import java.util.List;

/** A member is removed while it is only cut off, and still holds a seal (R13). */
class RemovedSealScenariosTest extends Scene {
  /** The usual pace, under which a simulated lease lasts 20 s. */
  @Override
  Blueprint blueprint() {
    Blueprint small = super.blueprint();
    return new Blueprint(
        small.nodes(),
        small.maxShards(),
        small.throughCodecs(),
        small.cluster(),
        ReplicaSettings.defaults(),
        small.engine(),
        small.scheduler());
  }

  @Scenario
  void aSnapshotOfItsPartnerDoesNotRestartThroughIt() {
    assertThat(readsAnOldValue(true)).isFalse();
  }

  @Scenario
  void itsPartnersPresentDiskDoesNotRestartThroughIt() {
    assertThat(readsAnOldValue(false)).isFalse();
  }

  /** With a snapshot of A, those two would be three of five. */
  @Scenario
  void itIsNotRemovedWhileAnotherNodeIsCutOffWithIt() {
    sealOnAClusterOf(5);
    stop(_ -> true).across(b, outsider());
    c.start();
    pass(8000);

    var command = cluster.operator().admin().remove(List.of(b.name()));
    await(command::isDone);
    askTheLeaderToRemoveB();

    assertThatThrownBy(command::join).hasMessageContainingAll(outsider().name(), "--force");
    assertThat(cluster.map().isRemoved(b.id())).isFalse();
  }

  @Scenario
  void anOperatorMayPromiseThatItIsOff() {
    sealOnAClusterOf(5);
    b.destroy();
    outsider().crash();
    c.start();
    pass(8000);

    var _ = cluster.operator().admin().remove(List.of(b.name()), true);

    awaitWhole(c);
    put(KEY);
  }

  /** This disk could be a snapshot from between the bar and a removal. */
  @Scenario
  void nobodyRestartsThroughItWhileItIsBarred() {
    sealOnAClusterOf(5);
    Gate cut = stop(message -> !(message instanceof PeerMessage)).across(b, outsider());
    stop(PeerMessage.class).across(c);
    c.start();
    pass(8000);
    askTheLeaderToRemoveB();
    assertThat(listedB().isBarred()).isTrue();

    restart(a);
    pass(8000);
    assertThat(a.behind()).singleElement().matches(copy -> !copy.voting(), "casts no vote");

    cut.lift();
    awaitWhole(a);
    assertThat(listedB().isBarred()).isFalse();
    assertThat(listedB().status()).isEqualTo(Member.Status.ACTIVE);
  }

  /** Its side may have missed the removal, of which only the silent member then knows. */
  @Scenario
  void itsBarStaysWhileAMemberBesideItIsSilent() {
    sealOnAClusterOf(5);
    Gate cut = stop(message -> !(message instanceof PeerMessage)).across(b, outsider());
    c.start();
    stop(PeerMessage.class).across(c);
    pass(8000);
    askTheLeaderToRemoveB();
    c.crash();
    pass(2000);

    cut.lift();
    pass(10_000);

    assertThat(listedB().isBarred()).isTrue();
    c.start();
    await(() -> !listedB().isBarred());
  }

  private Member listedB() {
    return cluster.map().members().get(b.id());
  }

  /** As a command does that had heard from enough nodes, just before the split. */
  private void askTheLeaderToRemoveB() {
    for (int i = 0; i < 20; i++) {
      cluster.operator().suggestRemoval(b, a, true);
      pass(500);
    }
  }

  private SimNode outsider() {
    return (SimNode) allBut(a, b, c)[0];
  }

  private void sealOnAClusterOf(int nodes) {
    for (int i = 3; i < nodes; i++) {
      awaitWhole(cluster.addNode());
    }
    awaitStatus(status -> status.problems().isEmpty());
    pass(3000);
    List<SimNode> members = placement().members().stream().map(cluster::withId).toList();
    a = members.get(0);
    b = members.get(1);
    c = members.get(2);
    put(KEY);
    c.crash();
    awaitSeal(a, b);
  }

  private boolean readsAnOldValue(boolean fromSnapshot) {
    sealOnAClusterOf(6);
    List<SimDisk.Snapshot> old = snapshotOfA();
    SimClient reader = newClient();
    Gate cut = stop(_ -> true).across(b, reader);
    c.start();
    pass(4000);
    cluster.operator().remove(b);
    await(() -> cluster.map().isRemoved(b.id()));
    String value = put(KEY);

    a.crash();
    List<SimDisk.Snapshot> present = snapshotOfA();
    stop(_ -> true).across(a, b, reader);
    cut.lift();
    startAFrom(fromSnapshot ? old : present);
    pass(2000);
    Operation read = finish(reader.get(KEY, true, Duration.ofSeconds(5), NOTHING));

    if (fromSnapshot) {
      // Beside the removed member, an old disk would leave the cluster waiting for an operator.
      b.crash();
      a.crash();
      startAFrom(present);
    }
    return read.result() == Operation.Result.OK && !value.equals(read.value());
  }

  private List<SimDisk.Snapshot> snapshotOfA() {
    return a.disks().stream().map(SimDisk::snapshot).toList();
  }

  private void startAFrom(List<SimDisk.Snapshot> volume) {
    for (int i = 0; i < volume.size(); i++) {
      a.disks().get(i).rollBack(volume.get(i));
    }
    a.start();
  }
}
