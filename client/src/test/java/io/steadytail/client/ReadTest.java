package io.steadytail.client;

import static io.steadytail.client.Rig.IN_ORDER;
import static io.steadytail.client.Rig.KEY;
import static io.steadytail.client.Rig.MILLI;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.steadytail.client.Operations.Failure;
import io.steadytail.client.Operations.Found;
import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.protocol.quorum.Stamp;
import io.steadytail.testkit.Weather;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReadTest {
  private final Rig rig = new Rig(IN_ORDER);

  @Test
  void agreementCostsOneValueAndOneVersion() {
    rig.hold(1, 1, 1);
    assertThat(rig.get()).isEqualTo("v1");
    assertThat(rig.heard(Request.Read.class))
        .extracting(Request.Read::want)
        .containsExactly(Request.Want.VALUE, Request.Want.VERSION);
  }

  @Test
  void aForkedMapWithTheSameEpochReplacesTheVoters() {
    rig.hold(1, 1, 1);
    assertThat(rig.get()).isEqualTo("v1");
    Item newer = new Item(KEY, new Version(2, 0, 0), Item.NEVER, Rig.bytes("v2"));
    rig.node(3).store(newer);
    rig.node(4).store(newer);
    rig.place(Placement.stable(Rig.FIRST.epoch(), List.of(4, 2, 3)));

    assertThat(rig.get()).isEqualTo("v2");
  }

  @Test
  void aFirstRoundThatDisagreesIsCarriedOnAndNotRepeated() {
    rig.hold(2, 1, 2);
    assertThat(rig.get()).isEqualTo("v2");
    assertThat(rig.voters()).allMatch(node -> node.heard(Request.Read.class).size() == 1);
  }

  @Test
  void closingFailsAReadInItsFirstRound() {
    var heard = rig.new Heard<Found>();
    rig.coordinator.read(KEY, true, rig.deadline(), heard);
    rig.coordinator.close();
    rig.world.runFor(Duration.ofSeconds(2));
    assertThat(heard.reason).contains("closed");
  }

  @Test
  void onlyASlowReadSaysWhichReplicaKeptItWaiting() {
    var unhedged = new Rig(IN_ORDER.withHedging(CoordinatorSettings.Hedging.OFF));
    unhedged.hold(1, 1, 1);
    assertThat(unhedged.read().account).isNull();

    unhedged.node(1).diskNanos = () -> 12 * MILLI;
    assertThat(unhedged.read().account)
        .containsPattern("node-1 took 12\\.\\d ms over the value")
        .containsPattern("node-2 took 0\\.\\d ms over the version")
        .contains("node-3 was not asked");
  }

  @ParameterizedTest
  @CsvSource({
    "1,2,3,v2",
    "1,3,2,v2",
    "2,1,3,v2",
    "2,3,1,v2",
    "3,1,2,v2",
    "3,2,1,v2",
    "2,1,1,v1",
    "1,2,1,v1",
    "2,1,2,v2",
    "1,2,2,v2"
  })
  void disagreementYieldsTheMedianWithoutWriting(int a, int b, int c, String median) {
    rig.hold(a, b, c);
    assertThat(rig.get()).isEqualTo(median);
    assertThat(rig.heard(Request.Settle.class)).isEmpty();
  }

  @Test
  void aLargeValueThatIsStuckIsAskedOfAnotherReplicaWithoutAHedge() {
    var unhedged = new Rig(IN_ORDER.withHedging(CoordinatorSettings.Hedging.OFF));
    var large = new Item(KEY, new Version(9, 0, 0), Item.NEVER, new byte[4 << 20]);
    for (ScriptedReplica node : unhedged.voters()) {
      node.store(large);
      node.diskNanos =
          () ->
              unhedged.count(Count.VALUE_REQUESTS) == 1
                  ? Duration.ofSeconds(5).toNanos()
                  : 1_000_000;
    }

    assertThat(unhedged.get()).hasSize(4 << 20);
    assertThat(unhedged.count(Count.VALUE_REQUESTS)).isEqualTo(2);
  }

  @Test
  void aKeyInFluxNeedsNoThirdRoundThoughTheThirdReplicaIsAheadOfBoth() {
    rig.network.setWeather(Weather.CALM.withDelay(50_000, 50_000));
    rig.hold(1, 2, 3);
    long startNanos = rig.world.nowNanos();
    rig.get();
    long threeRoundsNanos = rig.world.nowNanos() - startNanos;
    rig.get();

    startNanos = rig.world.nowNanos();
    assertThat(rig.get()).isEqualTo("v2");
    assertThat(rig.world.nowNanos() - startNanos).isLessThan(threeRoundsNanos * 3 / 4);
  }

  @Test
  void aKeyInFluxIsReadInOneRoundForThreeCallers() {
    rig.hold(1, 2, 3);
    rig.get();
    rig.get();
    long before = rig.count(Count.VALUE_REQUESTS);

    // The first has a read to itself.
    List<Rig.Heard<Found>> reads = Stream.generate(() -> rig.new Heard<Found>()).limit(4).toList();
    reads.forEach(read -> rig.coordinator.read(KEY, true, rig.deadline(), read));
    rig.world.runFor(Duration.ZERO);

    assertThat(rig.count(Count.VALUE_REQUESTS) - before).as("before any reply").isEqualTo(1 + 3);
    rig.world.runFor(Duration.ofMillis(10));
    for (var read : reads) {
      assertThat(read.success().value()).isEqualTo(Rig.bytes("v2"));
    }
  }

  @ParameterizedTest
  @CsvSource({"1,2", "2,1"})
  void withoutAThirdTheNewerIsWrittenBackFirst(int a, int b) {
    rig.hold(a, b, 1);
    rig.loop(3).pause();
    assertThat(rig.get()).isEqualTo("v2");
    assertThat(rig.node(1).item(KEY).version()).isEqualTo(rig.node(2).item(KEY).version());
  }

  @ParameterizedTest
  @CsvSource({"1,2,1", "2,1,2"})
  void aSealedReplicaWithTheOlderVersionSparesTheWriteBack(int a, int b, int sealed) {
    rig.hold(a, b, 1);
    rig.kill(3);
    rig.node(sealed).sealed = true;
    assertThat(rig.get()).isEqualTo("v1");
    assertThat(rig.heard(Request.Settle.class)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1,2,2", "2,1,1"})
  void aSealedReplicaWithTheNewerVersionDoesNot(int a, int b, int sealed) {
    rig.hold(a, b, 1);
    rig.kill(3);
    rig.node(sealed).sealed = true;
    assertThat(rig.get()).isEqualTo("v2");
    assertThat(rig.heard(Request.Settle.class)).isNotEmpty();
  }

  @Test
  void aVersionThatOneReplicaHoldsIsNeverReturned() {
    rig.hold(2, 1, 1);
    rig.kill(3);
    rig.node(2).declines = request -> request instanceof Request.Settle ? Reason.ABSTAINS : null;
    assertThat(rig.read().failure).isEqualTo(Failure.REFUSED);
  }

  @Test
  void absentAgainstATombstoneIsADisagreement() {
    rig.node(2).store(Item.tombstone(KEY, new Version(2, 0, 0)));
    rig.kill(3);
    assertThat(rig.get()).isNull();
    assertThat(rig.node(1).item(KEY).version().counter()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"2,1,1", "1,2,1", "1,1,3"})
  void repliesThatDoNotCombineAreNoQuorum(int epoch, long fence, int era) {
    rig.hold(1, 1, 2);
    rig.node(2).stamp = new Stamp(epoch, fence, era);
    rig.kill(3);
    assertThat(rig.read().failure).isEqualTo(Failure.REFUSED);
    assertThat(rig.count(Count.STAMP_RETRIES)).isBetween(2L, 100L);
  }

  @Test
  void erasThatCombineOnlyThroughAThirdGiveNoMedian() {
    // Node 1 read its value before a delete that node 3 has since purged.
    rig.hold(1);
    rig.node(2).store(Item.tombstone(KEY, new Version(2, 0, 0)));
    rig.node(2).stamp = new Stamp(1, 1, 2);
    rig.node(3).stamp = new Stamp(1, 1, 3);
    assertThat(rig.get()).isNull();
  }

  @Test
  void aStaleStampIsOutvotedByTheOtherTwo() {
    rig.hold(1, 2, 2);
    rig.node(1).stamp = new Stamp(1, 0, 1);
    assertThat(rig.get()).isEqualTo("v2");
  }

  @Test
  void aBriefSplitOfStampsIsWaitedOut() {
    rig.hold(1, 1, 1);
    rig.kill(3);
    rig.node(2).stamp = new Stamp(1, 2, 1);
    rig.world.schedule(2 * MILLI, () -> rig.node(1).stamp = new Stamp(1, 2, 1));
    assertThat(rig.read().success().value()).asString().isEqualTo("v1");
    assertThat(rig.count(Count.VALUE_REQUESTS)).isOne();
  }

  @ParameterizedTest
  @EnumSource(names = {"NOT_VOTER", "CATCHING_UP", "ABSTAINS", "BUSY"})
  void aDeclineIsNotAnAnswer(Reason reason) {
    rig.hold(1, 2, 2);
    rig.node(1).declines = _ -> reason;
    assertThat(rig.get()).isEqualTo("v2");
    assertThat(rig.count(Count.REDIRECTS)).isPositive();
    assertThat(rig.suspicions > 0).isEqualTo(reason == Reason.NOT_VOTER);
  }

  @Test
  void aReplicaThatCannotReadItsValueStillVotes() {
    rig.hold(1, 1, 1);
    rig.kill(3);
    rig.node(1).declines =
        request ->
            request instanceof Request.Read read && read.want() == Request.Want.VALUE
                ? Reason.ABSTAINS
                : null;
    assertThat(rig.get()).isEqualTo("v1");
  }

  @Test
  void oneReplicaIsNoQuorumEvenIfItRepeatsItself() {
    rig.hold(1, 1, 1);
    rig.network.setWeather(Weather.CALM.withDuplication(1));
    rig.loop(2).pause();
    rig.kill(3);
    var read = rig.read();
    assertThat(read.failure).isEqualTo(Failure.REFUSED);
    assertThat(read.reason)
        .contains("node-1 answered", "node-2 has not answered", "node-3 is not connected");
    assertThat(read.tookNanos).isBetween(1000 * MILLI, 1001 * MILLI);
  }

  @Test
  void twoMembersAtOneAddressVoteOnce() {
    rig.members.put(2, new Member(2, "old", "zone", Rig.host(1), 1, 1, Member.Status.ACTIVE));
    rig.place(Rig.FIRST);
    rig.kill(3);
    assertThat(rig.read().failure).isEqualTo(Failure.REFUSED);
  }

  @Test
  void aWaitingReadFollowsTheMapToNewVoters() {
    rig.hold(1, 1, 1, 1);
    rig.kill(2);
    rig.node(1).declines = _ -> Reason.NOT_VOTER;
    rig.node(3).stamp = rig.node(4).stamp = new Stamp(4, 1, 1);
    rig.world.schedule(20 * MILLI, () -> rig.place(Rig.FIRST.copying(1, 4).swapped().promoted()));
    assertThat(rig.get()).isEqualTo("v1");
    assertThat(rig.suspicions).isPositive();
  }

  @Test
  void midMoveOnlyTheTwoThatStayAreAsked() {
    rig.hold(1, 1, 1, 1);
    rig.place(Rig.FIRST.copying(1, 4).swapped());
    assertThat(rig.get()).isEqualTo("v1");
    assertThat(rig.node(1).heard).isEmpty();
    assertThat(rig.node(4).heard).isEmpty();
  }

  @Test
  void lifeLeftIsByTheReplicasClock() {
    rig.voters()
        .forEach(node -> node.store(new Item(KEY, new Version(1, 0, 0), 5_700, Rig.bytes("abc"))));
    Found found =
        rig.<Found>run(heard -> rig.coordinator.read(KEY, false, rig.deadline(), heard)).success();
    assertThat(found).isEqualTo(new Found(null, 3, 5_700, 700));
    assertThat(rig.count(Count.VALUE_REQUESTS)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeyThatChangesBetweenAnyTwoRequestsIsStillRead(boolean thirdIsDown) {
    Rig hot = new Rig(IN_ORDER);
    if (thirdIsDown) {
      hot.kill(3);
    }
    int[] counter = {0};
    for (ScriptedReplica node : hot.voters()) {
      node.declines =
          _ -> {
            node.store(new Item(KEY, new Version(++counter[0], 0, 0), Item.NEVER, Rig.bytes("v")));
            return null;
          };
    }
    for (int i = 0; i < 200; i++) {
      assertThat(hot.read().tookNanos).isLessThan(2 * MILLI);
    }
    assertThat(hot.count(Count.REFUSED)).isZero();
  }

  @Test
  void backgroundReadsAreMarkedAndNeverHedged() {
    rig.hold(1, 1, 1);
    rig.node(1).diskNanos = () -> 100 * MILLI;
    rig.<Found>run(heard -> rig.coordinator.background().read(KEY, true, rig.deadline(), heard))
        .success();
    assertThat(rig.heard(Request.Read.class)).hasSize(2).allMatch(Request.Read::background);
  }

  @Test
  void pendingWorkIsBoundedAndClosingEndsIt() {
    Rig small = new Rig(IN_ORDER.withMaxPending(1, 100));
    var first = small.new Heard<Found>();
    small.coordinator.read(KEY, true, small.deadline(), first);
    assertThat(small.read().reason).contains("too many operations");
    small.coordinator.close();
    assertThat(first.failure).isEqualTo(Failure.REFUSED);
    assertThat(small.read().reason).contains("closed");
    small.world.runFor(Duration.ofSeconds(1));
    assertThat(small.network.connections("client")).isZero();
  }

  @Test
  void aDeadlineThatPassedWhileTheLoopStoodStillIsNotBlamedOnReplicas() {
    rig.world.schedule(1, rig.clientLoop::pause);
    rig.world.schedule(2000 * MILLI, rig.clientLoop::resume);
    rig.loop(2).pause();
    assertThat(rig.read().reason).contains("this client's own loop").doesNotContain("node-");
  }

  @Test
  void readsThatAwaitASecondVoteKeepOnlySoManyValues() {
    byte[] large = new byte[4 << 20];
    rig.kill(3);
    rig.loop(2).pause();
    List<Rig.Heard<Found>> reads = Stream.generate(() -> rig.new Heard<Found>()).limit(12).toList();
    for (int i = 0; i < reads.size(); i++) {
      var item = new Item(Rig.bytes("large" + i), new Version(1, 0, 0), Item.NEVER, large);
      rig.voters().forEach(node -> node.store(item));
      rig.coordinator.read(item.key(), true, rig.deadline(), reads.get(i));
    }
    rig.world.runFor(Duration.ofMillis(5));
    rig.loop(2).resume();
    rig.world.runFor(Duration.ofMillis(5));

    assertThat(reads).allMatch(read -> read.success().value().length == large.length);
    assertThat(rig.count(Count.VALUE_REQUESTS)).as("eight fit in 32 MiB").isEqualTo(12 + 4);
  }

  @Test
  void anOversizedKeyIsRejectedAtTheCall() {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> rig.coordinator.read(new byte[1025], true, rig.deadline(), rig.new Heard<>()))
        .withMessageContaining("1025 bytes");
  }

  @Test
  void whatThisReleaseIsTooOldForIsRefusedAtOnceAndByName() {
    rig.voters().forEach(node -> node.declines = _ -> Reason.TOO_OLD);
    var get = rig.read();
    assertThat(get.failure).isEqualTo(Failure.REFUSED);
    assertThat(get.reason).contains("upgrade the client");
    assertThat(get.tookNanos).isLessThan(5_000_000);
  }
}
