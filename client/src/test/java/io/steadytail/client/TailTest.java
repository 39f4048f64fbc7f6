package io.steadytail.client;

import static io.steadytail.client.Rig.MILLI;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.CoordinatorSettings.Hedging;
import io.steadytail.client.Operations.Found;
import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.protocol.quorum.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The tail controls under 20,000 reads a second. All times are virtual. */
class TailTest {
  private static final List<byte[]> KEYS =
      IntStream.range(0, 3000).mapToObj(i -> Rig.bytes("key-" + i)).toList();

  private Rig rig = warmRig(CoordinatorSettings.defaults());

  @Test
  void calmReadsCostTwoRequestsAndEachKeyStaysWithOneReplica() {
    Window calm = load(1000);
    assertThat(calm.stats.get(Count.FIRST_REQUESTS)).isEqualTo(2L * calm.reads());
    assertThat(rig.heard(Request.Read.class)).hasSize(2 * calm.reads());
    long cached = 0;
    for (ScriptedReplica node : rig.voters()) {
      assertThat(node.valueRequests() / (double) calm.reads()).isBetween(0.3, 0.37);
      cached +=
          node.heard(Request.Read.class).stream()
              .filter(read -> read.want() == Request.Want.VALUE)
              .map(read -> new String(read.key(), UTF_8))
              .distinct()
              .count();
    }
    assertThat(cached).isLessThan(KEYS.size() * 11L / 10);
  }

  @Test
  void aFreezeStrandsNoReadAndTheReplicaIsUsedAgainAfterIt() {
    rig.world.schedule(100 * MILLI, rig.loop(1)::pause);
    Window frozen = load(2000);
    assertThat(frozen.failures()).isZero();
    assertThat(frozen.percentile(1)).isLessThan(3 * MILLI);
    assertThat(frozen.share(Count.HEDGES)).isLessThan(0.002);
    assertThat(rig.coordinator.seemsDown(1)).isTrue();

    rig.loop(1).resume();
    load(3000);
    Window after = load(500);
    assertThat(rig.node(1).valueRequests() / (double) after.reads()).isGreaterThan(0.3);
    assertThat(rig.coordinator.seemsDown(1)).isFalse();
  }

  /** Cluster clients would be sent elsewhere, and their commands could overtake each other. */
  @Test
  void aNodeThatStallsBrieflyDoesNotSeemDown() {
    rig.loop(1).pause();
    load(150);
    assertThat(rig.coordinator.seemsDown(1)).isFalse();
    load(500);
    assertThat(rig.coordinator.seemsDown(1)).isTrue();
  }

  @Test
  void aFreezeFindsTheReserveAlthoughSlowReadsUseUpTheBudget() {
    rig = warmRig(Rig.IN_ORDER);
    rig.node(1).diskNanos = () -> 6 * MILLI;
    Window slow = load(10_000);
    assertThat(slow.share(Count.HEDGES)).isBetween(0.03, 0.05);
    assertThat(slow.share(Count.HEDGES_DENIED)).isGreaterThan(0.9);
    rig.loop(2).pause();
    Window frozen = load(10);
    assertThat(frozen.share(Count.HEDGES)).isGreaterThan(0.9);
    assertThat(frozen.stats.get(Count.REPLACEMENTS)).isZero();
    assertThat(frozen.percentile(1)).isLessThan(7 * MILLI);
  }

  @Test
  void slowDisksDoNotDelayTheDiscoveryOfAFreeze() {
    rig.voters()
        .forEach(
            node -> node.diskNanos = () -> rig.world.random().nextDouble() < 0.15 ? 6 * MILLI : 0);
    load(2000);
    rig.loop(1).pause();
    Window frozen = load(200);
    assertThat(frozen.failures()).isZero();
    assertThat(frozen.stats.get(Count.REPLACEMENTS)).isZero();
    assertThat(frozen.percentile(1)).isLessThan(10 * MILLI);
  }

  @Test
  void withoutHedgesAFreezeStillFailsNoRead() {
    rig = warmRig(Rig.IN_ORDER.withHedging(Hedging.OFF));
    rig.network.isolate(Rig.host(1));
    Window frozen = load(200);
    assertThat(frozen.failures()).isZero();
    assertThat(frozen.stats.get(Count.HEDGES)).isZero();
    assertThat(frozen.percentile(0.5)).isGreaterThan(8 * MILLI);
  }

  @Test
  void aLargeValueIsFetchedOnceAndDoesNotCountAgainstItsReplica() {
    var large = new Item(Rig.KEY, new Version(9, 0, 0), Item.NEVER, new byte[4 << 20]);
    for (ScriptedReplica node : rig.voters()) {
      node.store(large);
      node.diskNanos = () -> 30 * MILLI;
      node.heard.clear();
    }
    for (int i = 0; i < 5; i++) {
      assertThat(rig.get()).hasSize(4 << 20);
    }
    assertThat(rig.voters().stream().map(ScriptedReplica::valueRequests))
        .containsExactlyInAnyOrder(0L, 0L, 5L);
  }

  @Test
  void oneSlowDiskIsLeftAlone() {
    rig.node(2).diskNanos = () -> 30 * MILLI;
    Window slow = load(2000);
    assertThat(slow.percentile(1)).isLessThan(3 * MILLI);
    assertThat(rig.node(2).diskReads / (double) slow.reads()).isLessThan(0.01);
  }

  @Test
  void aReplicaWithASlowDiskStillServesWhatItHasCached() {
    rig.node(2).diskNanos = () -> 30 * MILLI;
    rig.node(2).caches = key -> key[key.length - 1] % 5 != 0;
    Window slow = load(2000);
    assertThat(slow.percentile(1)).isLessThan(3 * MILLI);
    long others = rig.node(1).valueRequests() + rig.node(3).valueRequests();
    assertThat(others / (double) slow.reads()).isLessThan(0.8);
  }

  @Test
  void whenAllDisksAreSlowHedgesStayWithinTheBudget() {
    Window budgeted = brownout();
    assertThat(budgeted.failures()).isZero();
    assertThat(budgeted.share(Count.HEDGES)).isLessThan(0.05);
    assertThat(budgeted.share(Count.VALUE_REQUESTS)).isLessThan(1.1);

    rig = warmRig(CoordinatorSettings.defaults().withHedging(Hedging.UNBUDGETED));
    assertThat(brownout().share(Count.VALUE_REQUESTS)).isGreaterThan(1.9);
  }

  @Test
  void oneBusyReplicaFailsNoReadAndAllBusyAreNotHammered() {
    Function<Request, Reason> busy =
        request ->
            request instanceof Request.Read read && read.want() == Request.Want.VALUE
                ? Reason.BUSY
                : null;
    rig.node(1).declines = busy;
    assertThat(load(1000).failures()).isZero();

    rig.voters().forEach(node -> node.declines = busy);
    Window overloaded = load(3000);
    assertThat(overloaded.failures()).isEqualTo(overloaded.reads());
    assertThat(overloaded.share(Count.VALUE_REQUESTS)).isLessThan(1.1);
    assertThat(overloaded.stats.get(Count.HEDGES)).isZero();
  }

  @Test
  void replicasThatDropHedgesAreSentNoneAndKeepTheirReads() {
    Window hedged = whileHedgesAreShed();
    assertThat(hedged.failures()).isZero();
    assertThat(hedged.stats.get(Count.HEDGES)).isZero();

    long keptFromDisks = readsKeptFromDisks();

    rig = warmRig(CoordinatorSettings.defaults().withHedging(Hedging.OFF));
    whileHedgesAreShed();
    assertThat(keptFromDisks).isLessThan(readsKeptFromDisks() * 5 / 4);
  }

  @Test
  void aRestartedReplicaGetsItsShareGradually() {
    rig.network.reset(Rig.host(1));
    rig.node(1).warmUp();
    Window first = load(1000);
    assertThat(first.failures()).isZero();
    assertThat(rig.node(1).valueRequests() / (double) first.reads()).isBetween(0.002, 0.03);
    rig.world.runFor(Duration.ofSeconds(8));
    Window later = load(500);
    assertThat(rig.node(1).valueRequests() / (double) later.reads()).isGreaterThan(0.3);
  }

  @Test
  void aRestartedReplicaGetsItsShareAtOnceIfTheOtherDisksAreShort() {
    rig.network.reset(Rig.host(1));
    rig.node(1).warmUp();
    for (int id = 2; id <= 3; id++) {
      rig.node(id).diskNanos = () -> rig.world.random().nextInt(500) == 0 ? 12 * MILLI : 0;
    }
    load(2000);
    Window window = load(500);
    assertThat(rig.node(1).valueRequests() / (double) window.reads()).isGreaterThan(0.3);
  }

  @Test
  void aReplicaThatCaughtUpQuicklySoonHasItsShareBack() {
    rig.node(1).declines = _ -> Reason.CATCHING_UP;
    load(2000);
    rig.node(1).declines = _ -> null;
    load(1000);
    Window after = load(500);
    assertThat(rig.node(1).valueRequests() / (double) after.reads()).isGreaterThan(0.3);
  }

  @Test
  void aReplicaThatIsCatchingUpIsRarelyAsked() {
    rig.node(1).declines = _ -> Reason.CATCHING_UP;
    Window window = load(1000);
    assertThat(window.failures()).isZero();
    assertThat(window.share(Count.REDIRECTS)).isLessThan(0.01);
  }

  @Test
  void aPauseOfTheClientIsNotBlamedOnReplicas() {
    rig.world.schedule(50 * MILLI, rig.clientLoop::pause);
    rig.world.schedule(90 * MILLI, rig.clientLoop::resume);
    Window window = load(50);
    assertThat(window.stats.get(Count.HEDGES) + window.stats.get(Count.REPLACEMENTS)).isZero();
  }

  @Test
  void replicasAreToldHowLongReadsWait() {
    rig.voters().forEach(node -> node.diskNanos = () -> 3 * MILLI);
    load(1000);
    assertThat(rig.node(1).heard(Request.Latency.class).getLast().micros()).isBetween(3000, 4000);
  }

  private Window whileHedgesAreShed() {
    for (ScriptedReplica node : rig.voters()) {
      node.diskNanos = () -> rig.world.random().nextDouble() < 0.002 ? 4 * MILLI : 0;
      node.dropsHedges = true;
      node.declines =
          request -> request instanceof Request.Read read && read.hedge() ? Reason.BUSY : null;
    }
    return load(4000);
  }

  private long readsKeptFromDisks() {
    return rig.voters().stream().mapToLong(node -> node.missesLeftOut).sum();
  }

  private Window brownout() {
    rig.voters()
        .forEach(
            node -> node.diskNanos = () -> rig.world.random().nextLong(10 * MILLI, 200 * MILLI));
    return load(10_000);
  }

  private Rig warmRig(CoordinatorSettings settings) {
    rig = new Rig(settings);
    for (byte[] key : KEYS) {
      rig.voters()
          .forEach(node -> node.store(new Item(key, new Version(1, 0, 0), Item.NEVER, key)));
    }
    load(2100);
    return rig;
  }

  private Window load(int millis) {
    rig.voters().forEach(node -> node.heard.clear());
    CoordinatorStats before = rig.coordinator.stats();
    List<Rig.Heard<Found>> reads = new ArrayList<>();
    for (int i = 0; i < 20 * millis; i++) {
      reads.add(rig.new Heard<>());
      rig.coordinator.read(
          KEYS.get(rig.world.random().nextInt(KEYS.size())), true, rig.deadline(), reads.getLast());
      rig.world.runFor(Duration.ofNanos(50_000));
    }
    reads.forEach(read -> rig.world.await(() -> read.ended));
    return new Window(reads, rig.coordinator.stats().minus(before));
  }

  private record Window(List<Rig.Heard<Found>> all, CoordinatorStats stats) {
    int reads() {
      return all.size();
    }

    long failures() {
      return all.stream().filter(read -> read.failure != null).count();
    }

    double share(Count count) {
      return stats.get(count) / (double) reads();
    }

    long percentile(double quantile) {
      return all.stream()
          .mapToLong(read -> read.tookNanos)
          .sorted()
          .toArray()[(int) (quantile * (reads() - 1))];
    }
  }
}
