package io.steadytail.replica;

import static io.steadytail.replica.Rig.item;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.Item;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.protocol.quorum.Stamp;
import io.steadytail.replica.ReplicaCounters.Event;
import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.PeerMessage.Exchange;
import io.steadytail.testkit.SimNetwork;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CatchUpTest {
  private final Rig rig = new Rig();

  @Test
  void returningReplicaFetchesEachMissedKeyOnce() {
    rig.c.crash();
    for (int i = 1; i <= 30; i++) {
      rig.a.write(item("key" + i % 10, i, "v" + i));
      rig.b.write(item("key" + i % 10, i, "v" + i));
    }
    rig.c.start();
    rig.awaitWhole(rig.c);

    assertThat(rig.c.value("key0")).isEqualTo("v30");
    assertThat(rig.c.status().counters().get(Event.REPAIR_KEYS_FETCHED)).isEqualTo(10);
  }

  @Test
  void returningReplicaVotesOnOtherKeysBeforeValuesArrive() {
    rig.c.write(item("kept", 1, "old"));
    rig.c.crash();
    rig.a.write(item("missed", 1, "new"));
    rig.b.write(item("missed", 1, "new"));
    SimNetwork.Filter noValues =
        (from, to, message, release) ->
            !(message instanceof Exchange exchange
                && exchange.body() instanceof Body.Items
                && exchange.from() != rig.c.id);
    rig.network.addFilter(noValues);
    rig.c.start();
    rig.await(() -> rig.c.behind().voting());

    assertThat(rig.c.value("kept")).isEqualTo("old");
    assertThat(rig.c.read("missed")).isEqualTo(new Reply.Declined(1, Reply.Reason.ABSTAINS));
    rig.network.removeFilter(noValues);
    rig.awaitWhole(rig.c);
    assertThat(rig.c.value("missed")).isEqualTo("new");
  }

  @Test
  void afterASplitValuesWaitForAnotherPartitionsListingButNotForEver() {
    Rig two = new Rig(2);
    Item missed = item("missed", 1, "new");
    two.network.isolate(two.c.name);
    two.idle();
    two.a.write(missed);
    two.b.write(missed);
    two.network.addFilter(
        (_, _, message, _) ->
            !(message instanceof Exchange exchange
                && exchange.from() == two.c.id
                && exchange.partition() != two.partitionOf(missed)
                && exchange.body() instanceof Body.ListChanges(_, _, Body.Purpose purpose, _)
                && purpose == Body.Purpose.VOTE));
    SimNetwork.Filter otherFirst =
        (_, _, message, _) ->
            !(message instanceof Exchange exchange
                && exchange.partition() == two.partitionOf(missed));
    two.network.addFilter(otherFirst);
    two.network.heal();
    two.await(() -> two.c.status().whole() == 1);
    two.network.removeFilter(otherFirst);
    two.await(() -> two.c.status().whole() == 0);

    two.world.runFor(Rig.FAST.retryInterval().multipliedBy(2));
    assertThat(two.c.read("missed")).isEqualTo(new Reply.Declined(1, Reply.Reason.ABSTAINS));
    two.idle();
    assertThat(two.c.value("missed")).isEqualTo("new");
  }

  @Test
  void voteFromBeforeAWipeCombinesWithNoLaterVote() {
    Stamp before = rig.b.write(item("fare", 1, "12")).stamp();
    rig.b.crash();
    rig.b.disk.wipe();
    rig.b.start();
    rig.awaitWhole(rig.b);

    assertThat(rig.a.write(item("fare", 1, "12")).stamp().combinesWith(before)).isFalse();
  }

  @Test
  void restartWaitsForBothPeersUnlessOneIsSealed() {
    rig.c.crash();
    rig.b.crash();
    rig.b.start();
    rig.idle();

    assertThat(rig.b.read("fare")).isEqualTo(new Reply.Declined(1, Reply.Reason.CATCHING_UP));
    assertThat(rig.b.behind().nodes()).containsExactly(rig.c.id);

    // B could be a snapshot from before a write that only C also had.
    rig.remove(rig.c);
    rig.await(() -> rig.b.behind().stage() == Stage.WAITING_FOR_OPERATOR);
    rig.b.shard.acceptLoss(new LossOrder(1, Set.of(rig.b.id, rig.c.id), Map.of(0, List.of())));
    rig.awaitWhole(rig.b);
  }

  @Test
  void sealedPeerAloneRebuildsAWipedReplica() {
    rig.b.write(item("fare", 1, "12"));
    rig.c.write(item("fare", 1, "12"));
    rig.c.crash();
    rig.await(() -> rig.a.status().sealed() == 1);
    rig.b.crash();
    rig.b.disk.wipe();
    rig.b.start();
    rig.awaitWhole(rig.b);

    assertThat(rig.b.value("fare")).isEqualTo("12");
    assertThat(rig.b.held("fare").stamp()).isEqualTo(rig.a.held("fare").stamp());
  }

  @Test
  void pausedReplicaEndsTheSealBeforeItsVotesCount() {
    rig.c.loop.pause();
    rig.await(() -> rig.a.status().sealed() == 1 && rig.b.status().sealed() == 1);
    rig.c.loop.resume();
    rig.idle();

    assertThat(rig.c.held("fare").stamp()).isEqualTo(rig.a.held("fare").stamp());
    assertThat(rig.a.status().sealed() + rig.b.status().sealed()).isZero();
  }

  @Test
  void oneBrokenLinkSealsNothing() {
    rig.network.cut(rig.a.name, rig.b.name);
    rig.network.cut(rig.b.name, rig.a.name);
    rig.idle();

    assertThat(List.of(rig.a.held("fare").stamp(), rig.b.held("fare").stamp()))
        .containsOnly(rig.c.held("fare").stamp());
  }

  @Test
  void oldDiskAndEmptyDiskWaitUntilTheLossIsAcceptedByName() {
    var old = rig.a.disk.snapshot();
    rig.c.write(item("fare", 1, "12"));
    rig.idle();
    rig.a.crash();
    rig.b.crash();
    rig.a.disk.rollBack(old);
    rig.b.disk.wipe();
    rig.a.start();
    rig.b.start();
    rig.idle();

    assertThat(rig.b.behind().stage()).isEqualTo(Stage.WAITING_FOR_OPERATOR);
    assertThat(rig.b.behind().nodes()).containsExactly(rig.a.id, rig.b.id);
    var order = new LossOrder(1, Set.of(rig.a.id, rig.b.id), Map.of(0, List.of()));
    rig.a.shard.acceptLoss(order);
    rig.b.shard.acceptLoss(order);
    rig.awaitWhole(rig.a, rig.b);
    assertThat(rig.b.value("fare")).isEqualTo("12");
  }
}
