package io.steadytail.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Found;
import io.steadytail.testkit.KnownBug;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** More is asked of the replicas than they can serve, and they never say so. */
class OverloadTest {
  private static final long MILLI = 1_000_000;

  /** Each replica serves 2,000 requests a second, which is 3,000 reads in all. */
  private static final long NANOS_PER_REQUEST = 500_000;

  private final Rig rig = new Rig(CoordinatorSettings.defaults());
  private int keys;

  @Test
  void twiceTheCapacityIsRefusedAtOnceAndTheRestIsServedInTime() {
    rig.voters().forEach(node -> node.nanosPerRequest = NANOS_PER_REQUEST);
    read(6_000, 5);

    var reads = read(6_000, 5);
    reads.forEach(read -> rig.world.await(() -> read.ended));

    assertThat(reads).filteredOn(read -> read.failure != null).allMatch(r -> r.tookNanos < MILLI);
    assertThat(reads.stream().filter(read -> read.failure == null).count())
        .isGreaterThan((long) (0.85 * 3_000 * 5));
    assertThat(read(1_000, 2)).allMatch(read -> read.failure == null);
  }

  @Test
  void aClientThatSeldomGetsToRunDoesNotBlameOnlyTheReplicas() {
    read(1_000, 1);
    List<Rig.Heard<Boolean>> puts = new ArrayList<>();
    for (int turn = 0; turn < 20; turn++) {
      for (int i = 0; i < 2_000; i++) {
        puts.add(rig.new Heard<>());
        rig.coordinator.put(nextKey(), new byte[1], Expiry.NEVER, rig.deadline(), puts.getLast());
      }
      rig.clientLoop.pause();
      rig.world.runFor(Duration.ofMillis(400));
      rig.clientLoop.resume();
      rig.world.runFor(Duration.ofNanos(20_000));
    }

    assertThat(puts.stream().filter(put -> put.failure != null).map(put -> put.reason).distinct())
        .filteredOn(reason -> reason.contains("overloaded"))
        .isNotEmpty()
        .allMatch(reason -> reason.contains("this client"));
  }

  @Test
  void oneSlowReplicaAmongOverloadedOnesTimesNothingOut() {
    rig.voters().forEach(node -> node.nanosPerRequest = 50_000);
    rig.node(1).nanosPerRequest = 200_000;
    read(29_000, 3);

    var reads = read(29_000, 2);
    reads.forEach(read -> rig.world.await(() -> read.ended));

    assertThat(reads.stream().filter(r -> r.failure != null && r.tookNanos > MILLI).count())
        .isZero();
  }

  @Test
  void whatPilesUpDuringAPauseIsServedLate() {
    read(2_000, 1);
    rig.world.schedule(MILLI * 2, () -> rig.voters().forEach(node -> node.nanosPerRequest = 1));
    rig.voters().forEach(node -> node.nanosPerRequest = 100 * MILLI);

    assertThat(read(2_000, 3)).allMatch(read -> read.failure == null);
  }

  @Test
  void aFloodOfWritesIsSavedOrRefusedButNotLeftUncertain() {
    long[] diskFreeAt = new long[3];
    for (int i = 0; i < 3; i++) {
      int disk = i;
      rig.voters().get(i).syncNanos =
          () -> {
            diskFreeAt[disk] = Math.max(diskFreeAt[disk], rig.world.nowNanos()) + 200_000;
            return diskFreeAt[disk] - rig.world.nowNanos();
          };
    }
    List<Rig.Heard<Boolean>> puts = new ArrayList<>();
    for (int i = 0; i < 10_000; i++) {
      puts.add(rig.new Heard<>());
      rig.coordinator.put(nextKey(), new byte[1], Expiry.NEVER, rig.deadline(), puts.getLast());
    }
    puts.forEach(put -> rig.world.await(() -> put.ended));

    assertThat(puts).noneMatch(put -> put.failure == Failure.UNCERTAIN);
    assertThat(puts.stream().filter(put -> put.failure == null).count()).isGreaterThan(2_500);
  }

  /** The links' windows carry 45,000 writes a second, so the stall takes over a second to clear. */
  @Test
  void writesThatAStallHeldBackAreNotStarvedByLaterOnes() {
    // A client's window starts small, so it gets up to speed first.
    rig.voters().forEach(node -> node.syncNanos = () -> 22 * MILLI);
    for (int i = 0; i < 40_000; i++) {
      rig.coordinator.put(nextKey(), new byte[1], Expiry.NEVER, rig.deadline(), rig.new Heard<>());
      rig.world.runFor(Duration.ofSeconds(1).dividedBy(40_000));
    }
    var puts = putsThroughAStall();

    assertThat(puts.stream().filter(put -> put.failure != null).count()).isZero();
    assertThat(puts.stream().mapToLong(put -> put.tookNanos).max().orElseThrow())
        .isLessThan(250 * MILLI);
  }

  /**
   * Its window needs seven syncs to grow once the stall is over. That is an open bug: see
   * journal/bugs/crowd-swamps-replicas.md.
   */
  @Test
  void norAreANewClients() throws Exception {
    var puts = putsThroughAStall();

    assertThat(puts.stream().filter(put -> put.failure != null).count()).isZero();
    long slowestNanos = puts.stream().mapToLong(put -> put.tookNanos).max().orElseThrow();
    assertThat(slowestNanos).isLessThan(400 * MILLI);
    KnownBug.expectFailure(
        "the slowest write",
        () -> assertThat(slowestNanos).as("the slowest write").isLessThan(250 * MILLI));
  }

  private List<Rig.Heard<Boolean>> putsThroughAStall() {
    long stallEnds = rig.world.nowNanos() + 200 * MILLI;
    for (ScriptedReplica node : rig.voters()) {
      node.syncNanos = () -> Math.max(0, stallEnds - rig.world.nowNanos()) + 22 * MILLI;
    }
    List<Rig.Heard<Boolean>> puts = new ArrayList<>();
    for (int i = 0; i < 60_000; i++) {
      puts.add(rig.new Heard<>());
      rig.coordinator.put(nextKey(), new byte[1], Expiry.NEVER, rig.deadline(), puts.getLast());
      rig.world.runFor(Duration.ofSeconds(1).dividedBy(40_000));
    }
    puts.forEach(put -> rig.world.await(() -> put.ended));
    return puts;
  }

  private List<Rig.Heard<Found>> read(int perSecond, int seconds) {
    List<Rig.Heard<Found>> reads = new ArrayList<>();
    for (int i = 0; i < perSecond * seconds; i++) {
      reads.add(rig.new Heard<>());
      rig.coordinator.read(nextKey(), true, rig.deadline(), reads.getLast());
      rig.world.runFor(Duration.ofSeconds(1).dividedBy(perSecond));
    }
    return reads;
  }

  private byte[] nextKey() {
    return ("key" + keys++).getBytes(StandardCharsets.UTF_8);
  }
}
