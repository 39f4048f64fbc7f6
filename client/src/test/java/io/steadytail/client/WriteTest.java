package io.steadytail.client;

import static io.steadytail.client.Rig.IN_ORDER;
import static io.steadytail.client.Rig.KEY;
import static io.steadytail.client.Rig.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Operations.Failure;
import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Request;
import io.steadytail.protocol.quorum.Stamp;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WriteTest {
  private final Rig rig = new Rig(IN_ORDER);

  @Test
  void aWriteOutranksBothRepliesAndGoesToAllThree() {
    rig.hold(4, 7, 1);
    assertThat(rig.put("new").success()).isTrue();
    rig.world.runFor(Duration.ofMillis(1));
    assertThat(rig.voters()).allMatch(node -> node.item(KEY).version().counter() == 8);
  }

  @Test
  void everyWriteThatHasTimeLeftWhenALongCatchUpEndsIsSaved() {
    rig.node(1).declines = _ -> Reason.CATCHING_UP;
    rig.node(2).declines = _ -> Reason.CATCHING_UP;
    List<Rig.Heard<Boolean>> puts = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      puts.add(rig.new Heard<>());
      rig.coordinator.put(
          Rig.bytes("key" + i), new byte[1], Expiry.NEVER, rig.deadline(), puts.getLast());
      rig.world.runFor(Duration.ofMillis(10));
    }

    rig.node(2).declines = _ -> null;
    long backNanos = rig.world.nowNanos();
    rig.world.runFor(Duration.ofSeconds(1));

    assertThat(puts)
        .filteredOn(put -> backNanos - put.startNanos < 850 * MILLI)
        .hasSize(84)
        .filteredOn(put -> put.failure != null)
        .isEmpty();
  }

  @Test
  void aWriteIsFiveRequestsIfItsFirstTwoReplicasReserveTheSameVersion() {
    rig.put("new").success();
    rig.world.runFor(Duration.ofMillis(1));

    assertThat(rig.heard(Request.Read.class)).hasSize(2);
    assertThat(rig.heard(Request.Write.class)).hasSize(3);
    assertThat(rig.heard(Request.class)).hasSize(5);
  }

  @Test
  void onlyAWriteThatHoldsUpReadsIsPrompt() {
    rig.put("plain").success();
    assertThat(rig.heard(Request.Write.class)).isNotEmpty().noneMatch(Request.Write::prompt);

    rig.<Boolean>run(
        heard -> {
          heard.aheadOfReads = true;
          rig.coordinator.put(KEY, Rig.bytes("prompt"), Expiry.NEVER, rig.deadline(), heard);
        });
    assertThat(rig.node(1).heard(Request.Write.class).getLast().prompt()).isTrue();
  }

  @Test
  void anOrdinaryWaitForACommitIsNotAccountedFor() {
    rig.voters().forEach(node -> node.syncNanos = () -> 6 * Rig.MILLI);
    assertThat(rig.put("usual").account).isNull();

    rig.voters().forEach(node -> node.syncNanos = () -> 20 * Rig.MILLI);
    assertThat(rig.put("slow").account).containsPattern("took 20\\.\\d ms over a sync");
  }

  @Test
  void itOutranksTheFloorAndCarriesTheLowestEra() {
    rig.node(2).floor = 40_000_000;
    rig.node(1).stamp = new Stamp(1, 1, 2);
    assertThat(rig.put("new").success()).isFalse();
    assertThat(rig.heard(Request.Write.class))
        .allMatch(write -> write.item().version().counter() == 40_000_001 && write.era() == 1);
  }

  @Test
  void racingWritesOfOneCoordinatorGetDifferentVersions() {
    rig.coordinator.put(KEY, Rig.bytes("one"), Expiry.NEVER, rig.deadline(), rig.new Heard<>());
    rig.put("other").success();
    rig.world.runFor(Duration.ofMillis(1));
    assertThat(rig.node(1).heard(Request.Write.class))
        .extracting(write -> write.item().version())
        .hasSize(2)
        .doesNotHaveDuplicates();
  }

  @Test
  void aResentWriteKeepsItsVersionEraAndExpiry() {
    rig.voters()
        .forEach(
            node ->
                node.declines = request -> request instanceof Request.Write ? Reason.BUSY : null);
    rig.world.schedule(
        20 * MILLI,
        () ->
            rig.voters()
                .forEach(
                    node -> {
                      node.declines = _ -> null;
                      node.stamp = new Stamp(2, 2, 2);
                      node.nowMillis += 20;
                      rig.place(Rig.FIRST.copying(1, 4));
                    }));
    rig.put("new", new Expiry.After(1000)).success();
    var writes = rig.heard(Request.Write.class);
    assertThat(writes)
        .hasSizeGreaterThan(3)
        .allMatch(write -> write.era() == 1 && write.item().expiresAtMillis() == 6_000);
    assertThat(writes)
        .extracting(write -> write.item().version())
        .containsOnly(writes.getFirst().item().version());
  }

  @ParameterizedTest
  @EnumSource(names = {"BUSY", "DISK_FULL", "INDEX_FULL", "CATCHING_UP"})
  void aFailedFirstStepIsARefusal(Reason reason) {
    rig.node(1).declines = rig.node(2).declines = _ -> reason;
    assertThat(rig.put("new").failure).isEqualTo(Failure.REFUSED);
    assertThat(rig.heard(Request.Write.class)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(Reason.class)
  void anyFailureAfterSendingIsUncertain(Reason reason) {
    rig.node(1).declines =
        rig.node(2).declines = request -> request instanceof Request.Write ? reason : null;
    assertThat(rig.put("new").failure).isEqualTo(Failure.UNCERTAIN);
  }

  @Test
  void aShortBusySpellFailsNoWriteOfAQuietClient() {
    rig.voters().forEach(node -> node.declines = _ -> Reason.BUSY);
    rig.world.schedule(500 * MILLI, () -> rig.voters().forEach(node -> node.declines = _ -> null));

    assertThat(putEvery(20, 50)).allMatch(put -> put.failure == null);
  }

  @Test
  void aLastingOverloadRefusesAtOnceAndIsNotHammered() {
    rig.voters().forEach(node -> node.declines = _ -> Reason.BUSY);
    putEvery(1, 3000);
    rig.voters().forEach(node -> node.heard.clear());

    var puts = putEvery(1, 3000);

    assertThat(puts).allMatch(put -> put.failure == Failure.REFUSED && put.tookNanos < 20 * MILLI);
    assertThat(rig.heard(Request.Read.class).size()).isLessThan((int) (3.1 * puts.size()));
  }

  private List<Rig.Heard<Boolean>> putEvery(int millis, int count) {
    List<Rig.Heard<Boolean>> puts = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      puts.add(rig.new Heard<>());
      rig.coordinator.put(Rig.KEY, new byte[1], Expiry.NEVER, rig.deadline(), puts.getLast());
      rig.world.runFor(Duration.ofMillis(millis));
    }
    puts.forEach(put -> rig.world.await(() -> put.ended));
    return puts;
  }

  @Test
  void oneFullDiskStopsNothingAndTwoAreReportedAtOnce() {
    rig.node(1).declines = _ -> Reason.DISK_FULL;
    rig.put("new").success();
    rig.node(2).declines = _ -> Reason.DISK_FULL;
    var put = rig.put("newer");
    assertThat(put.reason).contains("node-2 has a full disk");
    assertThat(put.tookNanos).isLessThan(MILLI);
  }

  @Test
  void aMissingRightIsForbidden() {
    rig.voters().forEach(node -> node.declines = _ -> Reason.FORBIDDEN);
    assertThat(rig.put("new").failure).isEqualTo(Failure.FORBIDDEN);
  }

  @Test
  void acknowledgementsFromEitherSideOfAFenceAreNoQuorum() {
    rig.kill(3);
    rig.node(2).declines =
        request -> {
          rig.node(2).stamp = new Stamp(1, request instanceof Request.Write ? 2 : 1, 1);
          return null;
        };
    assertThat(rig.put("new").failure).isEqualTo(Failure.UNCERTAIN);
  }

  @Test
  void aFrozenReplicaDelaysAWriteOnlyBriefly() {
    rig.loop(1).pause();
    var put = rig.put("new");
    put.success();
    assertThat(put.tookNanos).isLessThan(4 * MILLI);
  }

  @Test
  void aLargeValueTravelsOnLinksOfItsOwn() {
    rig.put("small").success();
    assertThat(rig.network.connections("client")).isEqualTo(4);
    rig.put("x".repeat(100_000)).success();
    assertThat(rig.network.connections("client")).isEqualTo(7);
    assertThat(rig.get()).hasSize(100_000);
    rig.coordinator.close();
    rig.world.runFor(Duration.ofSeconds(1));
    assertThat(rig.network.connections("client")).isZero();
  }

  @Test
  void aSlowWriteToAMovingPartitionOutlastsMapsThatChangeOtherPartitions() {
    Placement swapped = Rig.FIRST.copying(3, 4).swapped();
    rig.place(swapped);
    rig.voters().forEach(node -> node.syncNanos = () -> 30 * MILLI);
    for (int map = 1; map < 60; map++) {
      rig.world.schedule(map * 20L * MILLI, () -> rig.place(swapped));
    }

    rig.put("x".repeat(100_000)).success();
    assertThat(rig.heard(Request.Write.class)).hasSize(2);
  }

  @Test
  void aLargeValueIsSentOnceToEachReplicaThroughAWholeMove() {
    for (int node = 1; node <= 4; node++) {
      long nanos = (node == 1 ? 50 : 400) * MILLI;
      rig.node(node).syncNanos = () -> nanos;
    }
    Placement copying = Rig.FIRST.copying(3, 4);
    List<Placement> steps = List.of(copying, copying.swapped(), copying.swapped().promoted());
    for (Placement step : steps) {
      rig.world.schedule(
          (step.epoch() - 1) * 100L * MILLI,
          () -> {
            for (int node = 1; node <= 4; node++) {
              rig.node(node).stamp = new Stamp(step.epoch(), 1, 1);
            }
            rig.place(step);
          });
    }

    var put = rig.put("x".repeat(4 << 20));
    put.success();
    assertThat(put.tookNanos).isLessThan(450 * MILLI);
    assertThat(rig.heard(Request.Write.class)).hasSize(4);
  }

  @Test
  void aLargeValueThatWasNotStoredIsSentAgain() {
    for (ScriptedReplica node : rig.voters()) {
      node.declines =
          request ->
              request instanceof Request.Write && node.heard(Request.Write.class).size() == 1
                  ? Reason.BUSY
                  : null;
    }

    rig.put("x".repeat(100_000)).success();
    assertThat(rig.voters())
        .filteredOn(node -> node.item(KEY).value() != null)
        .hasSizeBetween(2, 3);
  }

  @Test
  void deletingAnAbsentKeyStoresATombstoneAboveWhatIsReserved() {
    rig.node(2).floor = 9_000;
    assertThat(rig.delete().success()).isFalse();
    assertThat(rig.node(1).item(KEY).version().counter()).isEqualTo(9_001);
  }

  @Test
  void noValueIsSentBeforeTwoReplicasHaveReservedItsVersion() {
    rig.node(2).floor = 9_000;
    rig.node(1).declines =
        rig.node(3).declines = request -> request instanceof Request.Reserve ? Reason.BUSY : null;

    assertThat(rig.put("new").failure).isEqualTo(Failure.REFUSED);
    assertThat(rig.heard(Request.Write.class)).isEmpty();
  }

  @Test
  void aVersionIsReservedAgainWhenTheFenceMovesBeforeItsValueArrives() {
    rig.kill(3);
    rig.node(1).declines =
        rig.node(2).declines =
            request -> {
              if (request instanceof Request.Write) {
                rig.voters().forEach(node -> node.stamp = new Stamp(1, 2, 1));
              }
              return null;
            };

    rig.put("new").success();

    assertThat(rig.node(1).heard(Request.Write.class).getLast().fence()).isEqualTo(2);
    assertThat(rig.node(1).heard(Request.Reserve.class))
        .isNotEmpty()
        .extracting(Request.Reserve::version)
        .containsOnly(rig.node(1).item(KEY).version());
  }

  @Test
  void aDeleteThatFindsAHalfWrittenTombstoneStoresItsOwn() {
    rig.hold(1, 1, 1);
    rig.node(1).store(Item.tombstone(KEY, new Version(2, 0, 0)));
    rig.delete().success();
    rig.kill(1);
    assertThat(rig.get()).isNull();
  }

  @Test
  void expiryIgnoresTheCoordinatorsClockAndNeverWraps() {
    rig.clientLoop.setClockErrorMillis(-3_600_000);
    rig.node(2).nowMillis = 5_010;
    assertThat(expiryOf(new Expiry.After(100))).isEqualTo(5_110);
    assertThat(expiryOf(new Expiry.After(Long.MAX_VALUE))).isEqualTo(Long.MAX_VALUE);
    assertThat(expiryOf(new Expiry.After(-5_010))).isOne();
    assertThat(expiryOf(new Expiry.At(0))).isOne();
    assertThat(expiryOf(Expiry.NEVER)).isEqualTo(Item.NEVER);
  }

  private long expiryOf(Expiry expiry) {
    rig.put("new", expiry).success();
    rig.world.runFor(Duration.ofMillis(1));
    return rig.node(1).item(KEY).expiresAtMillis();
  }
}
