package io.steadytail.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.microraft.model.message.AppendEntriesRequest;
import io.steadytail.cluster.ClusterSettings;
import io.steadytail.cluster.wire.Control;
import io.steadytail.cluster.wire.Control.Envelope;
import io.steadytail.cluster.wire.Control.Invite;
import io.steadytail.cluster.wire.Control.Recalled;
import io.steadytail.protocol.map.Generation;
import io.steadytail.protocol.map.MapDelta;
import io.steadytail.protocol.map.Member;
import io.steadytail.testkit.SimNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Faults that strike while the map's Raft group is between two lists of seats. */
class SeatChangeTest {
  /**
   * It ends as soon as it hears of its removal, which may be before any other node has saved that.
   */
  @Test
  void aRebuildDoesNotWaitForANodeThatHasHandedEverythingOver() {
    Datacentre centre = Datacentre.of(1, 4, ClusterSettings.defaults().withPartitions(2));
    List<Machine> seated = centre.seated();
    Machine drained = centre.machines.stream().filter(m -> !seated.contains(m)).findAny().get();
    int id = drained.node.id();
    centre.begin(admin -> admin.remove(List.of(drained.name)));
    centre.world.await(
        () -> centre.map().placements().stream().noneMatch(held -> held.holders().contains(id)));
    SimNetwork.Filter noRaft = (_, _, message, _) -> !(message instanceof Control.Envelope);
    centre.network.addFilter(noRaft);
    centre.runFor(2);
    assertThat(centre.map().isRemoved(id)).isFalse();

    centre.machines.forEach(Machine::kill);
    centre.network.removeFilter(noRaft);
    seated.getFirst().controlDisk.wipe();
    seated.forEach(Machine::start);

    centre.awaitBalanced();
    assertThat(centre.map().isRemoved(id)).isTrue();
  }

  private final SimNetwork.Filter noInvites = (_, _, message, _) -> !(message instanceof Invite);

  /** The new list alone would commit on the leader and the newcomer, whom the old list omits. */
  @Test
  void aChangeOfSeatsThatTheOldListMissedCommitsNothing() {
    Datacentre centre = Datacentre.of(1, 3, ClusterSettings.defaults().withPartitions(1));
    Machine leader = centre.leader();
    Machine unaware = centre.allBut(leader).get(0);
    Machine reseated = centre.allBut(leader).get(1);
    centre.network.addFilter(noInvites);
    reseated.kill();
    reseated.controlDisk.wipe();
    reseated.start();
    awaitSeats(centre, leader, 2);
    // A change of the map shows that the list of two is committed.
    Machine spare = centre.build(1).getFirst();
    spare.start();
    centre.runFor(3);
    var withTwoSeats = leader.controlDisk.snapshot();

    SimNetwork.Filter noNews =
        (_, to, message, _) ->
            !(to.host().equals(unaware.host)
                && (message instanceof MapDelta
                    || (message instanceof Envelope(_, _, AppendEntriesRequest append)
                        && !append.getLogEntries().isEmpty())));
    centre.network.addFilter(noNews);
    centre.network.removeFilter(noInvites);
    awaitSeats(centre, leader, 3);
    Machine first = centre.build(1).getFirst();
    first.start(List.of(leader.control()), List.of());
    centre.runFor(3);

    List.of(leader, reseated, spare, first).forEach(Machine::kill);
    leader.controlDisk.rollBack(withTwoSeats);
    centre.network.removeFilter(noNews);
    leader.start();
    Machine second = centre.build(1).getFirst();
    second.start();
    centre.world.await(() -> second.started);

    List.of(reseated, spare, first).forEach(Machine::start);
    centre.await(status -> status.balanced() && status.nodes().size() == 6);
    assertThat(second.node.id()).isLessThan(first.node.id());
  }

  @Test
  void aStartingSeatAsksAgainUntilTheListsNoLongerNameADeadOne() {
    Datacentre centre = Datacentre.of(4);
    Machine leader = centre.leader();
    List<Machine> followers = new ArrayList<>(centre.seated());
    followers.remove(leader);
    Machine starting = followers.get(0);
    centre.network.addFilter(noInvites);
    followers.get(1).kill();
    awaitSeats(centre, leader, 2);
    centre.world.runFor(Duration.ofMillis(100));

    // The next seat would bring the news too, if it stood for election.
    SimNetwork.Filter onlyTheLeader =
        (from, to, message, _) ->
            !(message instanceof Envelope
                && !from.host().equals(leader.host)
                && to.host().equals(starting.host));
    centre.network.addFilter(onlyTheLeader);
    AtomicBoolean answered = new AtomicBoolean();
    centre.network.addFilter(
        (_, _, message, _) -> {
          answered.compareAndSet(false, message instanceof Recalled);
          return true;
        });
    starting.kill();
    starting.start();
    centre.world.await(answered::get);
    centre.network.removeFilter(noInvites);
    centre.runFor(10);

    assertThat(starting.node.seat().catchingUp()).isFalse();
    centre.network.removeFilter(onlyTheLeader);
    centre.runFor(5);
    assertThat(centre.status().leader()).isNotNull();
    assertThat(centre.seated()).hasSize(3);
  }

  /** A rebuild needs every node that the surviving maps name, so none may stop just before it. */
  @Test
  void aDrainedNodeStaysUntilThereAreThreeSeatsAgain() {
    Datacentre centre = Datacentre.of(4);
    Machine leader = centre.leader();
    List<Machine> followers = new ArrayList<>(centre.seated());
    followers.remove(leader);
    Machine drained = followers.getFirst();
    centre.network.addFilter(noInvites);
    centre.begin(admin -> admin.remove(List.of(drained.name)));
    int id = drained.node.id();
    centre.world.await(
        () -> centre.map().placements().stream().noneMatch(held -> held.holders().contains(id)));
    centre.runFor(10);
    assertThat(leader.node.seat().listed()).hasSize(2);
    assertThat(centre.map().member(id).status()).isEqualTo(Member.Status.LEAVING);

    leader.kill();
    leader.controlDisk.wipe();
    leader.start();
    centre.network.removeFilter(noInvites);
    centre.await(status -> status.balanced() && centre.map().isRemoved(id));
    assertThat(Generation.of(centre.map().version())).isEqualTo(1);
  }

  private static void awaitSeats(Datacentre centre, Machine leader, int seats) {
    centre.world.await(() -> leader.node.seat().listed().size() == seats);
  }
}
