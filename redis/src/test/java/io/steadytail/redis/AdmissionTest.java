package io.steadytail.redis;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.SimLoop;
import io.steadytail.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdmissionTest {
  private static final int MIB = 1 << 20;

  private final SimWorld world = new SimWorld(1);
  private final SimLoop loop = world.newLoop();
  private final Admission admission = new Admission(loop, () -> {});
  private final SequencedSet<Writer> woken = new LinkedHashSet<>();
  private final List<Writer> admitted = new ArrayList<>();
  private final Queue<Pipelining> running = new ArrayDeque<>();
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
  void scriptsThatWaitForTwoKindsOfRoomDoNotSendEachOtherToTheBack() {
    Predicate<Admission.Ticket> findsRoom =
        ticket -> ticket.mayHoldForScript(MIB) && ticket.mayHoldForLongReply(MIB);
    others.holdForLongReply(12 * MIB);
    List<Writer> behindReplies = arrive(3, findsRoom);
    others.holdForScript(8 * MIB);
    List<Writer> behindValues = arrive(3, findsRoom);
    assertThat(admitted).isEmpty();

    others.holdForScript(-8 * MIB);
    others.holdForLongReply(-12 * MIB);
    takeTurns();

    assertThat(admitted).containsAll(behindReplies).containsAll(behindValues);
  }

  @Test
  void aWaiterIsWokenThoughAnEarlierScriptOfItsTookRoomMeanwhile() {
    others.holdForLongReply(12 * MIB);
    Writer waiter = arrive(1, ticket -> ticket.mayHoldForLongReply(MIB)).getFirst();
    waiter.ticket.holdForScript(20_000);

    others.holdForLongReply(-12 * MIB);
    takeTurns();

    assertThat(admitted).containsExactly(waiter);
  }

  @Test
  void aLoopThatHasAQueueStartsLessThanOneThatWaitsForReplies() {
    others.work(false, 3 * MIB);
    List<Writer> waiting = arrive(3, 100);
    assertThat(admitted).isEmpty();

    loop.assumeNoQueue();
    others.work(false, -4096);
    takeTurns();

    assertThat(admitted).containsAll(waiting);
  }

  @Test
  void aLoopThatHasAQueueMayStartWhatItHasJustFinished() {
    others.work(false, 12 * MIB);
    others.work(false, -6 * MIB);
    arrive(1, 100);
    assertThat(admitted).isEmpty();

    others.work(false, -MIB);
    takeTurns();
    assertThat(admitted).hasSize(1);

    world.runFor(Duration.ofMillis(100));
    assertThat(new Writer(0).ticket.mayWork(false, false)).isFalse();
  }

  @Test
  void slowWritesLeaveRoomForReadsInALoopThatHasAQueue() {
    others.work(true, MIB);

    assertThat(new Writer(0).ticket.mayWork(true, false)).isFalse();
    assertThat(new Writer(0).ticket.mayWork(false, false)).isTrue();
  }

  /** 1,000 commands a second on 256 connections, at a loop that is too cold to keep up. */
  @ParameterizedTest
  @ValueSource(ints = {400, 700, 1100, 1500})
  void aStallRefusesNothingOfALightLoad(int stallMillis) {
    List<Pipelining> crowd = Stream.generate(Pipelining::new).limit(256).toList();
    for (int sent = 0; sent < stallMillis; sent++) {
      crowd.get(sent % crowd.size()).send(1);
      world.runFor(Duration.ofMillis(1));
    }
    serveFor(crowd, 100, 0);

    assertThat(crowd).allMatch(each -> each.refused == 0, "none refused");
    assertThat(crowd.stream().mapToInt(each -> each.served).sum()).isEqualTo(stallMillis);
  }

  @Test
  void aFloodIsRefusedAndKeepsLittleInProgress() {
    List<Pipelining> crowd = Stream.generate(Pipelining::new).limit(256).toList();
    serveFor(crowd, 1000, 2);

    for (int round = 0; round < 200; round++) {
      serveFor(crowd, 10, 2);
      // 250 keys in each 10 ms add up to 1,629 as they fade, and 256 commands may go alone.
      assertThat(admission.workBytes() / 4096).as("keys").isLessThanOrEqualTo(1629 + 256);
    }
    assertThat(crowd).anyMatch(each -> each.refused > 0);
  }

  @Test
  void aStallSoonAfterAFloodRefusesNothing() {
    List<Pipelining> flood = Stream.generate(Pipelining::new).limit(256).toList();
    serveFor(flood, 1000, 2);
    serveFor(flood, 1500, 0);

    aStallRefusesNothingOfALightLoad(1100);
  }

  /** In every 10 ms, each connection sends so many commands, and 250 in all end. */
  private void serveFor(List<Pipelining> crowd, int millis, int eachSends) {
    for (int passed = 0; passed < millis; passed += 10) {
      crowd.forEach(each -> each.send(eachSends));
      for (int ended = 0; ended < 250 && !running.isEmpty(); ended++) {
        running.remove().finishOne();
      }
      world.runFor(Duration.ofMillis(10));
    }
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

  private static Predicate<Admission.Ticket> forAWriteOf(int bytes) {
    return ticket -> ticket.mayWork(true, false) && ticket.takeOrQueue(bytes);
  }

  private List<Writer> arrive(int count, int bytes) {
    return arrive(count, forAWriteOf(bytes));
  }

  private List<Writer> arrive(int count, Predicate<Admission.Ticket> findsRoom) {
    List<Writer> writers = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      writers.add(new Writer(findsRoom));
      writers.getLast().turn();
    }
    return writers;
  }

  private void takeTurns() {
    for (int turns = 0; turns < 1000 && !woken.isEmpty(); turns++) {
      woken.removeFirst().turn();
    }
  }

  /** A connection that starts small reads as they arrive, and refuses them when told to. */
  private final class Pipelining implements Admission.Holder {
    private final Admission.Ticket ticket = admission.open(this);
    private int waiting;
    private int started;
    int served;
    int refused;

    void send(int commands) {
      waiting += commands;
      wake();
    }

    void finishOne() {
      served++;
      ticket.work(false, -4096);
    }

    private void turn() {
      ticket.beginTurn();
      for (; waiting > 0 && ticket.mayWork(false, started == served); waiting--) {
        started++;
        running.add(this);
        ticket.work(false, 4096);
      }
      if (ticket.endTurn()) {
        refused += waiting;
        waiting = 0;
      }
    }

    @Override
    public void wake() {
      loop.execute(this::turn);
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

  /** A connection with one write to start. */
  private final class Writer implements Admission.Holder {
    final Admission.Ticket ticket = admission.open(this);
    private final Predicate<Admission.Ticket> findsRoom;

    Writer(int bytes) {
      this(forAWriteOf(bytes));
    }

    Writer(Predicate<Admission.Ticket> findsRoom) {
      this.findsRoom = findsRoom;
    }

    void turn() {
      ticket.beginTurn();
      if (!admitted.contains(this) && findsRoom.test(ticket)) {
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
