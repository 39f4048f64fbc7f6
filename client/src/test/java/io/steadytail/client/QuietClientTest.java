package io.steadytail.client;

import static io.steadytail.client.Rig.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.CoordinatorSettings.Hedging;
import io.steadytail.client.Operations.Found;
import io.steadytail.core.Item;
import io.steadytail.core.Version;
import io.steadytail.protocol.quorum.Reply.Reason;
import io.steadytail.testkit.Weather;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client that sends each shard about 100 requests a second. All times are virtual. */
class QuietClientTest {
  private static final List<byte[]> KEYS =
      IntStream.range(0, 300).mapToObj(i -> Rig.bytes("key-" + i)).toList();

  private Rig rig;
  private CoordinatorStats stats;

  @Test
  void hedgesCutTheWaitForANodeThatFreezesWithNoWarning() {
    var settings = CoordinatorSettings.defaults();
    assertThat(longestThroughFreezes(settings)).isLessThan(2 * MILLI);
    assertThat(longestThroughFreezes(settings.withHedging(Hedging.OFF))).isGreaterThan(8 * MILLI);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLostMessageCostsAboutAMillisecondEvenWithANodeDown(boolean down) {
    start(CoordinatorSettings.defaults());
    if (down) {
      rig.kill(3);
    }
    rig.network.setWeather(Weather.CALM.withLoss(0.004));
    assertThat(read(10_000)[9_990]).isLessThan(3 * MILLI);
    assertThat(stats.get(Count.HEDGES)).isBetween(50L, 500L);
  }

  @Test
  void aLostMessageThatNoHedgeCoversIsSoonSentAgain() {
    start(CoordinatorSettings.defaults().withHedging(Hedging.OFF));
    rig.network.setWeather(Weather.CALM.withLoss(0.004));
    assertThat(read(10_000)[9_990]).isLessThan(20 * MILLI);
  }

  @Test
  void aStalledReplicaGetsFewerRequestsThanUsual() {
    start(CoordinatorSettings.defaults());
    rig.loop(1).pause();
    read(20);
    assertThat(stats.get(Count.PROBES)).isBetween(1L, 2L);
  }

  @Test
  void aSlowDiskIsLeftAloneOnItsOwnWord() {
    start(CoordinatorSettings.defaults());
    rig.node(2).diskNanos = () -> 30 * MILLI;
    assertThat(read(2000)[1999]).isLessThan(3 * MILLI);
    assertThat(stats.get(Count.HEDGES)).isLessThan(100);
  }

  @Test
  void slowDisksAreNotTakenForFrozenNodes() {
    start(CoordinatorSettings.defaults());
    rig.voters().forEach(node -> node.diskNanos = () -> 30 * MILLI);
    read(2000);
    assertThat(stats.get(Count.VALUE_REQUESTS)).isLessThan(2100);
    assertThat(stats.get(Count.PROBES)).isLessThan(200);
  }

  @Test
  void aReplicaThatIsCatchingUpIsSeldomAskedAboutAnyPartition() {
    start(CoordinatorSettings.defaults());
    rig.node(1).declines = _ -> Reason.CATCHING_UP;
    read(2000);
    assertThat(stats.get(Count.REDIRECTS)).isLessThan(100);
  }

  @Test
  void shortDisksGetFewExtraValuesThoughEachKeyIsReadTooSeldomToBeKnown() {
    start(CoordinatorSettings.defaults());
    rig.voters().forEach(node -> node.diskNanos = () -> 30 * MILLI);
    read(100);
    for (int i = 0; i < KEYS.size(); i++) {
      var newer = new Item(KEYS.get(i), new Version(2, 0, 0), Item.NEVER, Rig.KEY);
      rig.node(1 + i % 3).store(newer);
      rig.node(1 + (i + 1) % 3).store(newer);
    }
    read(200);
    assertThat(stats.get(Count.DISAGREEMENTS)).isGreaterThan(100);
    assertThat(stats.get(Count.VALUE_REQUESTS)).isLessThan(220);
  }

  @Test
  void aWriteThatWaitsForShortDisksIsNotSentAgain() {
    start(CoordinatorSettings.defaults());
    rig.voters().forEach(node -> node.syncNanos = () -> 300 * MILLI);
    for (int i = 0; i < 3; i++) {
      rig.put("shows the shortage").success();
    }
    long before = rig.count(Count.RESENDS);
    rig.put("waits").success();
    assertThat(rig.count(Count.RESENDS)).isEqualTo(before);
  }

  private long longestThroughFreezes(CoordinatorSettings settings) {
    start(settings);
    long longest = 0;
    for (int round = 0; round < 12; round++) {
      rig.loop(1 + round % 3).pause();
      longest = Math.max(longest, read(100)[99]);
      rig.loop(1 + round % 3).resume();
      read(400);
    }
    return longest;
  }

  private void start(CoordinatorSettings settings) {
    rig = new Rig(settings);
    for (byte[] key : KEYS) {
      var item = new Item(key, new Version(1, 0, 0), Item.NEVER, key);
      rig.voters().forEach(node -> node.store(item));
    }
    read(50);
  }

  /** Reads 200 keys a second, none of which may fail. Returns their times in order. */
  private long[] read(int count) {
    rig.voters().forEach(node -> node.heard.clear());
    CoordinatorStats before = rig.coordinator.stats();
    List<Rig.Heard<Found>> reads = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      reads.add(rig.new Heard<>());
      byte[] key = KEYS.get(rig.world.random().nextInt(KEYS.size()));
      rig.coordinator.read(key, true, rig.deadline(), reads.getLast());
      rig.world.runFor(Duration.ofMillis(5));
    }
    reads.forEach(read -> rig.world.await(() -> read.ended));
    reads.forEach(Rig.Heard::success);
    stats = rig.coordinator.stats().minus(before);
    return reads.stream().mapToLong(read -> read.tookNanos).sorted().toArray();
  }
}
