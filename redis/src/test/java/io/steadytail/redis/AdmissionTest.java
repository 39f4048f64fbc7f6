package io.steadytail.redis;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  private static final int MIB = 1 << 20;

  private final SimWorld world = new SimWorld(1);
  private final Admission admission = new Admission(world.newLoop(), () -> {});
  private final SequencedSet<Writer> woken = new LinkedHashSet<>();
  private final List<Writer> admitted = new ArrayList<>();
  private final Admission.Ticket others = new Writer(0).ticket;

  @Test
  void writersInTwoLinesDoNotSendEachOtherToTheBackForEver() {
    others.work(false, 16 * MIB);
    List<Writer> behindReads = arrive(3, 100);
    others.work(true, 8 * MIB);
    List<Writer> behindWrites = arrive(3, 100);
    assertThat(admitted).isEmpty();

    others.work(true, -8 * MIB);
    others.work(false, -16 * MIB);
    takeTurns();

    assertThat(admitted).containsAll(behindReads).containsAll(behindWrites);
  }

  @Test
  void norDoThoseWhoWaitForMemoryAndForWork() {
    others.takeOrQueue(24 * MIB);
    Admission.Ticket overdrawn = new Writer(0).ticket;
    overdrawn.takeOrQueue(MIB);
    List<Writer> behindMemory = arrive(3, MIB);
    others.work(false, 16 * MIB);
    List<Writer> behindReads = arrive(3, MIB);
    assertThat(admitted).isEmpty();

    others.work(false, -16 * MIB);
    others.close();
    takeTurns();

    assertThat(admitted).containsAll(behindMemory).containsAll(behindReads);
  }

  @Test
  void aFailureBeforeItsWaitRefusesNoWriteThatReturnsAValue() {
    others.setAside(MIB);
    others.endAside(MIB, false);
    Admission.Ticket waiter = waitingThroughAStall();

    others.endAside(MIB, true);

    assertThat(waiter.maySetAside()).isTrue();
  }

  @Test
  void theFirstFailureDuringItsWaitRefusesItAtOnce() {
    Admission.Ticket waiter = waitingThroughAStall();
    woken.clear();

    others.endAside(MIB, false);

    assertThat(woken).hasSize(1);
    assertThat(waiter.maySetAside()).isFalse();
    assertThat(waiter.endTurn()).as("refused").isTrue();
  }

  /** For a second, the others hold all that may be set aside. */
  private Admission.Ticket waitingThroughAStall() {
    others.setAside(20 * MIB);
    Admission.Ticket waiter = new Writer(0).ticket;
    for (int turn = 0; turn < 10; turn++) {
      assertThat(waiter.maySetAside()).isFalse();
      assertThat(waiter.endTurn()).as("refused in a stall").isFalse();
      world.runFor(Duration.ofMillis(100));
    }
    return waiter;
  }

  private List<Writer> arrive(int count, int bytes) {
    List<Writer> writers = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      writers.add(new Writer(bytes));
      writers.getLast().turn();
    }
    return writers;
  }

  private void takeTurns() {
    for (int turns = 0; turns < 1000 && !woken.isEmpty(); turns++) {
      woken.removeFirst().turn();
    }
  }

  /** A connection with one write to start. */
  private final class Writer implements Admission.Holder {
    final Admission.Ticket ticket = admission.open(this);
    private final int bytes;

    Writer(int bytes) {
      this.bytes = bytes;
    }

    void turn() {
      if (!admitted.contains(this) && ticket.mayWork(true, false) && ticket.takeOrQueue(bytes)) {
        admitted.add(this);
      }
      assertThat(ticket.endTurn()).as("refused").isFalse();
    }

    @Override
    public void wake() {
      woken.add(this);
    }

    @Override
    public void shedInput() {
      throw new AssertionError("it has no input");
    }

    @Override
    public void evict(String why) {
      throw new AssertionError(why);
    }
  }
}
