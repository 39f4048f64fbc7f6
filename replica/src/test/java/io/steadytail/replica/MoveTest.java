package io.steadytail.replica;

import static io.steadytail.replica.Rig.item;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.quorum.Reply;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MoveTest {
  private final Rig rig = new Rig();

  @BeforeEach
  void copyInBulk() {
    rig.a.write(item("early", 1, "1"));
    rig.publish(rig.placement().copying(rig.c.id, rig.spare.id));
    rig.await(() -> rig.moveReports.contains("copied 2"));
  }

  @Test
  void newcomerVotesOnlyOncePromotedAndThenTheLeaverDropsItsCopy() {
    rig.c.write(item("late", 1, "2"));
    swap();
    assertThat(rig.spare.read("late")).isEqualTo(new Reply.Declined(1, Reply.Reason.NOT_VOTER));
    assertThat(rig.c.read("late")).isEqualTo(new Reply.Declined(1, Reply.Reason.NOT_VOTER));

    rig.publish(rig.placement().promoted());
    rig.awaitWhole(rig.spare);
    rig.idle();
    assertThat(rig.spare.value("early")).isEqualTo("1");
    assertThat(rig.spare.value("late")).isEqualTo("2");
    assertThat(rig.c.status().values()).isZero();
  }

  @Test
  void newcomerWipedBeforeItsPromotionCatchesUpAgain() {
    swap();
    rig.spare.crash();
    rig.spare.disk.wipe();
    rig.spare.start();
    rig.network.isolate(rig.b.name);
    rig.publish(rig.placement().promoted());
    rig.idle();

    assertThat(rig.spare.read("early")).isEqualTo(new Reply.Declined(1, Reply.Reason.NOT_VOTER));
    assertThat(rig.c.status().values()).isOne();
    rig.network.heal();
    rig.awaitWhole(rig.spare);
    rig.idle();
    assertThat(rig.spare.value("early")).isEqualTo("1");
  }

  @Test
  void abortedMoveGivesTheLeaverItsVoteBack() {
    swap();
    rig.publish(rig.placement().aborted());
    rig.idle();

    assertThat(rig.c.held("early").stamp()).isEqualTo(rig.a.held("early").stamp());
    assertThat(rig.spare.status().values()).isZero();
  }

  private void swap() {
    rig.publish(rig.placement().swapped());
    rig.await(() -> rig.moveReports.contains("ready 3"));
  }
}
