package io.steadytail.client;

import static io.steadytail.client.Rig.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.CoordinatorSettings.Hedging;
import io.steadytail.client.Operations.Found;
import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.protocol.map.Placement;
import io.steadytail.protocol.map.Slots;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Reads while syncs are so slow that replicas disagree on every hot key. Each of those shares its
 * slot with a warm key, which only the slot's preferred replica caches. All times are virtual.
 */
class BrownoutTest {
  private static final List<byte[]> HOT = keys("hot{%d}", 30);
  private static final List<byte[]> WARM = keys("warm{%d}", 30);
  private static final List<byte[]> COLD = keys("cold-%d", 3000);
  private static final long QUICK_READ = MILLI / 4;
  private static final long SLOW_READ = 12 * MILLI;
  private static final long FAIR_SYNC = 45 * MILLI;
  private static final long SLOW_SYNC = 200 * MILLI;

  private Rig rig;
  private RandomGenerator random;
  private long coldReads;

  @ParameterizedTest
  @EnumSource(names = {"BUDGETED", "OFF"})
  void slowDisksGetFewExtraRequestsAndReadOnlyWhatNoCacheHas(Hedging hedging) {
    start(hedging, SLOW_READ, SLOW_SYNC);
    CoordinatorStats stats = load(4000);

    assertThat(share(stats, Count.DISAGREEMENTS)).isGreaterThan(0.25);
    assertThat(share(stats, Count.VALUE_REQUESTS)).isLessThan(1.1);
    assertThat(share(stats, Count.WRITE_BACKS)).isLessThan(0.005);
    assertThat(diskReads()).isBetween(coldReads, coldReads * 101 / 100 + stats.get(Count.HEDGES));
  }

  @Test
  void aValueThatQueuesAtAShortDiskIsNotAskedForAgain() {
    start(Hedging.OFF, SLOW_READ, SLOW_SYNC);
    rig.voters()
        .forEach(node -> node.diskNanos = () -> (random.nextInt(10) == 0 ? 300 : 12) * MILLI);
    load(2000);
    assertThat(diskReads()).isEqualTo(coldReads);
  }

  @Test
  void slowSyncsAloneAreAShortage() {
    start(Hedging.BUDGETED, QUICK_READ, SLOW_SYNC);
    assertThat(share(load(2000), Count.VALUE_REQUESTS)).isLessThan(1.1);
  }

  @Test
  void oneStallOfEveryDiskIsNoShortage() {
    start(Hedging.BUDGETED, QUICK_READ, FAIR_SYNC);
    setDisks(30 * MILLI, SLOW_SYNC / 2);
    load(30);
    setDisks(QUICK_READ, FAIR_SYNC);
    assertThat(share(load(2000), Count.VALUE_REQUESTS)).isGreaterThan(1.2);
  }

  @Test
  void spareValuesReturnOnceTheDisksRecover() {
    start(Hedging.BUDGETED, SLOW_READ, SLOW_SYNC);
    setDisks(QUICK_READ, FAIR_SYNC);
    load(3500);
    assertThat(share(load(1000), Count.VALUE_REQUESTS)).isGreaterThan(1.2);
  }

  private void start(Hedging hedging, long readNanos, long syncNanos) {
    rig = new Rig(CoordinatorSettings.defaults().withHedging(hedging));
    random = rig.world.newRandom();
    for (int id = 1; id <= 3; id++) {
      int index = id - 1;
      ScriptedReplica node = rig.node(id);
      for (List<byte[]> keys : List.of(HOT, WARM, COLD)) {
        keys.forEach(key -> node.store(new Item(key, new Version(1, 0, 0), Item.NEVER, key)));
      }
      node.caches =
          key ->
              key[0] == 'h' || (key[0] == 'w' && index == Placement.firstToRead(Slots.of(key), 3));
    }
    setDisks(readNanos, syncNanos);
    load(2100);
  }

  private void setDisks(long readNanos, long longestSyncNanos) {
    for (ScriptedReplica node : rig.voters()) {
      node.diskNanos = () -> readNanos;
      node.syncNanos = () -> random.nextLong(longestSyncNanos / 10, longestSyncNanos);
    }
  }

  /** Offers 10,000 reads and 1,000 puts a second. No read may fail. */
  private CoordinatorStats load(int millis) {
    for (ScriptedReplica node : rig.voters()) {
      node.heard.clear();
      node.diskReads = 0;
    }
    coldReads = 0;
    CoordinatorStats before = rig.coordinator.stats();
    List<Rig.Heard<Found>> reads = new ArrayList<>();
    for (int i = 0; i < 10 * millis; i++) {
      double draw = random.nextDouble();
      List<byte[]> keys = draw < 0.6 ? HOT : draw < 0.9 ? WARM : COLD;
      coldReads += draw < 0.9 ? 0 : 1;
      reads.add(rig.new Heard<>());
      rig.coordinator.read(anyOf(keys), true, rig.deadline(), reads.getLast());
      if (i % 10 == 0) {
        rig.coordinator.put(anyOf(HOT), Rig.KEY, Expiry.NEVER, rig.deadline(), rig.new Heard<>());
      }
      rig.world.runFor(Duration.ofNanos(100_000));
    }
    reads.forEach(read -> rig.world.await(() -> read.ended));
    assertThat(reads).allMatch(read -> read.failure == null);
    return rig.coordinator.stats().minus(before);
  }

  private long diskReads() {
    return rig.voters().stream().mapToLong(node -> node.diskReads).sum();
  }

  private byte[] anyOf(List<byte[]> keys) {
    return keys.get(random.nextInt(keys.size()));
  }

  private static double share(CoordinatorStats stats, Count count) {
    return stats.get(count) / (double) stats.get(Count.READS);
  }

  private static List<byte[]> keys(String pattern, int count) {
    return IntStream.range(0, count).mapToObj(i -> Rig.bytes(pattern.formatted(i))).toList();
  }
}
