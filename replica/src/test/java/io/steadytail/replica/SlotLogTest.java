package io.steadytail.replica;

import static io.steadytail.replica.Rig.item;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.Item;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.map.Slots;
import io.steadytail.replica.Rig.Host;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.PartitionState;
import io.steadytail.replica.peer.Ballot;
import io.steadytail.replica.peer.Body;
import io.steadytail.replica.peer.ChainEntry;
import io.steadytail.replica.peer.ChainMessage;
import io.steadytail.replica.peer.Intent;
import io.steadytail.replica.peer.PeerMessage;
import io.steadytail.replica.peer.PeerMessage.Exchange;
import io.steadytail.replica.peer.Receipt;
import io.steadytail.replica.slot.SlotLog;
import io.steadytail.replica.slot.SlotLog.Applied;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The storage side of the chain. These tests play the home and the second themselves. */
class SlotLogTest {
  private static final String KEY = "{trip}fare";
  private static final int SLOT = Slots.of(KEY.getBytes(UTF_8));
  private static final long COORDINATOR = 77;

  private final Rig rig = new Rig();
  private final Host a = rig.a;
  private final Host b = rig.b;
  private final Host c = rig.c;

  @BeforeEach
  void keepTheRealHomesFromClosingClaims() {
    drop(_ -> false);
  }

  @Test
  void entriesAreTakenInOrderAndOnlyUnderThePresentFence() {
    ChainEntry first = entry(1, item(KEY, 1, "one"));
    ChainEntry second = entry(2, item(KEY, 2, "two"));

    assertThat(apply(a, second)).isEqualTo(Applied.GAP);
    assertThat(log(a).apply(first, fence(a) + 1)).isEqualTo(Applied.OTHER_FENCE);
    assertThat(apply(a, first)).isEqualTo(Applied.APPLIED);
    assertThat(apply(a, first)).isEqualTo(Applied.HELD);
    assertThat(apply(a, second)).isEqualTo(Applied.APPLIED);

    assertThat(log(a).durablePosition()).isZero();
    assertThat(log(a).entriesAfter(0))
        .usingRecursiveFieldByFieldElementComparator()
        .containsExactly(first, second);
    assertThat(log(a).entriesAfter(1))
        .usingRecursiveFieldByFieldElementComparator()
        .containsExactly(second);
    awaitDurable(2, a);
    assertThat(a.value(KEY)).isEqualTo("two");
  }

  @Test
  void aGapThatWouldOverfillAFrameIsLeftToAPull() {
    String large = "x".repeat(ChainEntry.MAX_BYTES / 2 + 1);
    decide(entry(1, item(KEY, 1, large)), a);
    decide(entry(2, item(KEY, 2, large)), a);

    assertThat(log(a).entriesAfter(1)).hasSize(1);
    assertThat(log(a).entriesAfter(0)).isNull();
  }

  @Test
  void aClaimLastsUntilItsPositionIsDurable() {
    ChainEntry entry = entry(1, item(KEY, 1, "one"));
    log(b).remember(intent(b, entry));
    assertThat(partition(b).slots.isClaimed("{trip}tip".getBytes(UTF_8))).isFalse();

    apply(b, entry);

    assertThat(partition(b).slots.claimedKeys()).containsExactly(KEY.getBytes(UTF_8));
    assertThat(partition(b).slots.isClaimed(KEY.getBytes(UTF_8))).isTrue();
    awaitDurable(1, b);
    assertThat(partition(b).slots.hasClaims()).isFalse();
    assertThat(partition(b).shard.slotMemory().claimedIndexBytes()).isZero();
  }

  @Test
  void aPositionOutlastsAPowerCutOfAllAndItsRequestsMayThenHaveLostTheirReceipts() {
    decide(entry(1, item(KEY, 1, "one")), a, b, c);

    Stream.of(a, b, c).forEach(Host::crash);
    Stream.of(a, b, c).forEach(Host::start);
    rig.awaitWhole(a, b, c);

    assertThat(log(a).durablePosition()).isEqualTo(1);
    assertThat(log(a).receipt(COORDINATOR, 1, 1)).isNull();
    assertThat(log(a).mayHaveLostReceipt(1)).isTrue();
    assertThat(log(a).mayHaveLostReceipt(2)).isFalse();
  }

  @Test
  void aRestartedReplicaGetsItsReceiptsBackFromItsPeers() {
    decide(entry(1, item(KEY, 1, "one")), a, b, c);

    c.crash();
    c.start();
    rig.awaitWhole(c);

    assertThat(log(c).receipt(COORDINATOR, 1, 1).position()).isEqualTo(1);
    assertThat(log(c).mayHaveLostReceipt(1)).isFalse();
  }

  @Test
  void aReceiptThatIsDroppedIsNotForgottenSilently() {
    for (int position = 1; position <= Rig.FAST.receipts() + 1; position++) {
      apply(a, entry(position));
    }

    assertThat(log(a).receipt(COORDINATOR, 1, 1)).isNull();
    assertThat(log(a).mayHaveLostReceipt(1)).isTrue();
    assertThat(log(a).mayHaveLostReceipt(2)).isFalse();
  }

  @Test
  void repairBringsAPositionOnlyWithItsItems() {
    drop(call -> call.body() instanceof Body.Fetch);
    decide(entry(1, item(KEY, 1, "one")), a, b);
    rig.idle();
    assertThat(log(c).position()).isZero();

    drop(_ -> false);

    awaitDurable(1, c);
    assertThat(c.value(KEY)).isEqualTo("one");
    assertThat(log(c).entriesAfter(0)).isNull();
  }

  @Test
  void repairBringsThePositionOfAnEntryThatHasNoItems() {
    rig.idle();
    decide(entry(1), a, b);

    awaitDurable(1, c);
  }

  @Test
  void aReplicaThatHasOnlyListedAPositionTakesNoPartInItsSlot() {
    c.crash();
    drop(call -> call.body() instanceof Body.Fetch);
    decide(entry(1, item(KEY, 1, "one")), a);
    c.start();
    rig.await(() -> partition(c).votes());

    assertThat(log(c).mayVote()).isFalse();
    assertThat(log(c).mayClose()).isFalse();
    assertThat(log(c).hasBegun()).isTrue();
    assertThat(partition(c).slots.of(SLOT + 1).mayVote()).isTrue();

    drop(_ -> false);
    rig.awaitWhole(c);
    assertThat(log(c).position()).isEqualTo(1);
    assertThat(log(c).mayVote()).isTrue();
  }

  @Test
  void aRebuiltDiskInheritsIntentsAndIsNotWholeUntilItHasHelpedToCloseThem() {
    ChainEntry entry = entry(1, item(KEY, 1, "one"));
    log(b).remember(intent(b, entry));

    wipe(a);
    rig.idle();

    assertThat(partition(a).isWhole()).isFalse();
    assertThat(log(a).mayVote()).isFalse();
    assertThat(log(a).mayClose()).isTrue();
    assertThat(partition(a).slots.claimedKeys()).isNull();
    assertThat(log(a).intent().entry().items().getFirst().value()).isEqualTo("one".getBytes(UTF_8));
    assertThat(partition(a).slots.toClose(Long.MAX_VALUE)).containsExactly(log(a));

    decide(entry, a, b);
    rig.awaitWhole(a);
  }

  @Test
  void claimsFromThePresentFenceHoldUpNoCatchUp() {
    drop(call -> call.from() == a.id && call.body() instanceof Body.ListChanges);
    long before = fence(b);
    wipe(a);
    rig.await(() -> fence(b) != before);
    log(b).remember(intent(b, entry(1)));

    drop(_ -> false);

    rig.awaitWhole(a);
    assertThat(partition(a).slots.hasClaims()).isFalse();
  }

  @Test
  void aPairIsNotSealedWhileOnlyOneOfItMayRememberADecidedEntry() {
    ChainEntry entry = entry(1, item(KEY, 1, "one"));
    log(b).remember(intent(b, entry));

    a.crash();
    rig.await(() -> log(c).intent() != null);
    rig.idle();
    assertThat(partition(c).state.isSealed()).isFalse();

    decide(entry, b, c);
    rig.await(() -> partition(b).state.isSealed() && partition(c).state.isSealed());
  }

  @Test
  void aNewcomerTakesNoEntriesAndHasTheVotersCloseTheLeaversClaim() {
    decide(entry(1, item(KEY, 1, "one")), a, b, c);
    log(c).claim(entry(2));
    drop(call -> call.standing().whole() && call.body() instanceof Body.ListChanges);
    Placement copying = rig.placement().copying(c.id, rig.spare.id);
    rig.publish(copying);
    rig.await(() -> rig.moveReports.contains("copied " + copying.epoch()));
    rig.publish(copying.swapped());
    String ready = "ready " + copying.swapped().epoch();

    rig.await(() -> !partition(a).slots.toClose(Long.MAX_VALUE).isEmpty());
    rig.idle();
    assertThat(rig.moveReports).doesNotContain(ready);
    assertThat(apply(rig.spare, entry(2))).isEqualTo(Applied.OTHER_FENCE);

    decide(entry(2), a, b);
    rig.await(() -> rig.moveReports.contains(ready));
    assertThat(log(rig.spare).durablePosition()).isEqualTo(2);
  }

  @Test
  void aDiskThatTurnsBadForgetsItsPositionForGood() {
    decide(entry(1, item(KEY, 1, "one")), a, b, c);
    drop(call -> call.body() instanceof Body.ListChanges);

    c.crash();
    c.start();
    assertThat(log(c).position()).isEqualTo(1);

    partition(c).state.markDamaged();
    rig.idle();

    assertThat(log(c).position()).isZero();
    c.crash();
    c.start();
    assertThat(c.store.replication().recoveredStates()).containsOnlyKeys(0);
    drop(_ -> false);
    rig.awaitWhole(c);
    assertThat(log(c).position()).isEqualTo(1);
  }

  @Test
  void aDiskThatIsFoundBadAsItOpensForgetsItsPosition() {
    decide(entry(1, item(KEY, 1, "one")), a, b, c);
    PartitionState damaged = PartitionState.decode(partition(c).state.encode());
    damaged.markDamaged();
    c.store.replication().putState(0, damaged.encode());
    c.store.whenDurable(c::crash);
    rig.await(() -> !c.loop.isAlive());

    c.start();

    assertThat(log(c).position()).isZero();
  }

  @Test
  void aClaimThatComesLateStillHoldsBackTheLastStepOfAPurge() {

    Stream.of(a, b, c).forEach(host -> host.write(item("gone", 1, null)));
    rig.await(() -> partition(b).state.purges().mark() != null);
    int ripe = partition(b).state.purges().mark().era();
    rig.await(() -> partition(b).state.eras().admission() == ripe);
    log(b).claim(entry(1));

    rig.await(() -> partition(a).state.eras().purged() > 0);
    rig.idle();

    assertThat(a.store.size(0).tombstones()).isOne();
  }

  @Test
  void aPurgeWaitsForAnEarlierClaim() {
    Stream.of(a, b, c).forEach(host -> host.write(item("gone", 1, null)));
    ChainEntry entry = entry(1);
    log(b).remember(intent(b, entry));

    Stream.of(1, 2, 3).forEach(_ -> rig.idle());
    assertThat(partition(a).state.eras().purged()).isZero();

    decide(entry, a, b);
    awaitPurge();
  }

  @Test
  void aPurgeWaitsForNoLaterClaim() {
    Stream.of(a, b, c).forEach(host -> host.write(item("gone", 1, null)));
    ChainEntry open = entry(1);
    log(b).claim(open);

    for (int position = 2; position < 1000 && hasTombstones(); position++) {
      ChainEntry next = entry(position);
      log(b).claim(next);
      decide(open, a, b, c);
      open = next;
      rig.world.runFor(Rig.FAST.pingInterval());
    }

    assertThat(hasTombstones()).isFalse();
  }

  @Test
  void anEntryFromBeforeAPurgeBringsNoKeyBack() {
    ChainEntry entry = entry(1, item(KEY, 1, "one"));
    // As if C had pulled the later tombstone but not the position, as one that is behind does.
    Stream.of(a, b, c).forEach(host -> host.write(item(KEY, 2, null)));
    awaitPurge();

    assertThat(apply(c, entry)).isEqualTo(Applied.NEEDS_PULL);
    rig.idle();
    assertThat(c.value(KEY)).isNull();
  }

  private ChainEntry entry(long position, Item... items) {
    var receipt = new Receipt(COORDINATOR, position, new byte[1]);
    int era = partition(b).state.eras().admission();
    List<byte[]> keys = List.of(KEY.getBytes(UTF_8));
    return new ChainEntry(SLOT, position, era, keys, List.of(items), List.of(receipt));
  }

  private static Intent intent(Host second, ChainEntry entry) {
    var state = partition(second).state;
    return new Intent(new Ballot(state.fence().rank(), state.placement().epoch(), 3), entry);
  }

  private void decide(ChainEntry entry, Host... holders) {
    for (Host holder : holders) {
      assertThat(apply(holder, entry)).isEqualTo(Applied.APPLIED);
    }
    awaitDurable(entry.position(), holders);
  }

  private static Applied apply(Host host, ChainEntry entry) {
    return log(host).apply(entry, fence(host));
  }

  private void awaitDurable(long position, Host... hosts) {
    rig.await(() -> Stream.of(hosts).allMatch(host -> log(host).durablePosition() == position));
  }

  private void awaitPurge() {
    rig.await(() -> !hasTombstones());
  }

  private boolean hasTombstones() {
    return Stream.of(a, b, c).anyMatch(host -> host.store.size(0).tombstones() > 0);
  }

  private void drop(Predicate<Exchange> calls) {
    rig.received =
        message ->
            message instanceof PeerMessage.ToChain
                ? new PeerMessage.FromChain(0, new ChainMessage.Abstains())
                : message instanceof Exchange call && calls.test(call)
                    ? new Exchange(
                        call.from(), call.partition(), 0, call.standing(), new Body.News())
                    : message;
  }

  private static void wipe(Host host) {
    host.crash();
    host.disk.wipe();
    host.start();
  }

  private static long fence(Host host) {
    return partition(host).stamp().fence();
  }

  private static SlotLog log(Host host) {
    return partition(host).slots.of(SLOT);
  }

  private static Partition partition(Host host) {
    return host.shard.partitionAt(0);
  }
}
