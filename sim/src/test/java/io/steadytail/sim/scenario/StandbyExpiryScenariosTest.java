package io.steadytail.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.engine.Store;
import io.steadytail.sim.cluster.Regions;
import io.steadytail.sim.cluster.Regions.Job;
import io.steadytail.sim.cluster.SimConsumer;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.standby.Mirror;
import io.steadytail.standby.Roles;
import io.steadytail.testkit.SimDisk;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Only the source knows whether a life was extended, so a standby ends none (R16). */
class StandbyExpiryScenariosTest extends StandbyScene {
  @Scenario
  void anOverdueValueIsServedByEachPairWithAMillisecondToLive() {
    copyAShortLifeAndPause();
    pass(5000);

    for (SimNode away : west.members()) {
      away.pause();
      assertThat(done(inWest.watch(KEY)).found().ttlMillis()).isEqualTo(1);
      away.resume();
      regions.world.await(() -> west.members().stream().allMatch(SimNode::isWhole));
    }
  }

  @Scenario
  void aStandbyNodeThatIsRebuiltEndsNoLifeEither() {
    copyAShortLifeAndPause();
    pass(3000);
    SimNode wiped = west.members().getFirst();
    wiped.crash();
    wiped.disks().stream().skip(1).forEach(SimDisk::wipe);
    wiped.start();
    regions.world.await(wiped::isWhole);
    pass(3000);

    assertThat(done(inWest.get(KEY))).isEqualTo(1);
  }

  @Scenario
  void aKeyThatHasExpiredAtTheSourceIsAbsentOnceTheMirrorSaysSo() {
    Job mirror = copyAShortLifeAndPause();
    pass(3000);

    mirror.loop.resume();
    regions.awaitCaughtUp(west);

    assertThat(done(inWest.get(KEY))).isEqualTo(Regions.ABSENT);
    awaitPurge(west);
  }

  @Scenario
  void aNewCopyRemovesAnExpiredKeyThatTheSourceHasForgotten() {
    copyAShortLifeAndPause().kill();
    SimConsumer hold =
        east.newConsumer(
            FeedScenariosTest.QUICK.named(
                Mirror.nameFor(west.map().clusterId()), Duration.ofHours(1)));
    pass(200);
    hold.forget();
    awaitPurge(east);

    regions.start(east, west, Roles::resync).await();
    mirror();

    assertThat(done(inWest.get(KEY))).isEqualTo(Regions.ABSENT);
    awaitPurge(west);
  }

  @Scenario
  void aStandbyWhoseSourceIsLostCanBeBackedUp() {
    done(inEast.put("lasting", 1));
    loseTheSource();

    SimConsumer backup = west.newConsumer(FeedScenariosTest.QUICK.untilCaughtUp());
    regions.world.await(backup::hasEnded);

    assertThat(backup.valueOf("lasting")).isNotNull();
    assertThat(backup.valueOf(KEY)).as("the source may have extended it").isNotNull();
  }

  @Scenario
  void aPromotionEndsTheLivesThatAreOver() {
    loseTheSource();

    promote().await();

    awaitPurge(west);
    assertThat(done(inWest.get(KEY))).isEqualTo(Regions.ABSENT);
  }

  @Scenario
  void aStandbyThatFilledWithExpiringKeysGoesOnOnceTheyHaveExpired() {
    foundWithAStandbyIndexOf(64 << 10);
    markAndMirror();
    List<String> keys = IntStream.range(0, 500).mapToObj(key -> "long".repeat(60) + key).toList();
    for (String key : keys) {
      done(inEast.put(key, 1, 0, new Expiry.After(6000)));
    }
    pass(1000);
    assertThat(west.members())
        .filteredOn(node -> node.storeOf(0).room(true, false) == Store.Put.INDEX_FULL)
        .hasSizeGreaterThan(1);
    pass(7000);

    for (SimNode node : west.members()) {
      assertThat(keys.stream().map(key -> node.storeOf(0).get(0, key.getBytes(UTF_8))))
          .as("deleted by the mirror")
          .allMatch(entry -> entry == null || entry.isTombstone());
    }
    done(inEast.put(KEY, 2));
    regions.awaitCaughtUp(west);
    assertThat(done(inWest.get(KEY))).isEqualTo(2);
  }

  @Scenario
  void aKeyThatExpiredBeforeASwitchIsAbsentFromTheNewStandby() {
    markAndMirror();
    east.newConsumer(FeedScenariosTest.QUICK.named("backup", Duration.ofHours(1)).untilCaughtUp());
    done(inEast.put(KEY, 1, 0, new Expiry.After(1500)));
    regions.awaitCaughtUp(west);
    pass(3000);
    awaitPurge(west);

    swap(east, west).await();
    regions.mirror(west, east);
    regions.awaitCaughtUp(east);

    assertThat(east.members())
        .as("the backup's name keeps the tombstone")
        .allMatch(node -> node.storeOf(0).get(0, KEY.getBytes(UTF_8)) != null);
    assertThat(done(inEast.get(KEY))).isEqualTo(Regions.ABSENT);
  }

  private void loseTheSource() {
    copyAShortLifeAndPause().kill();
    east.members().forEach(SimNode::crash);
    pass(3000);
  }

  private Job copyAShortLifeAndPause() {
    Job mirror = markAndMirror();
    done(inEast.put(KEY, 1, 0, new Expiry.After(1500)));
    regions.awaitCaughtUp(west);
    mirror.loop.pause();
    assertThat(done(inWest.get(KEY))).isEqualTo(1);
    return mirror;
  }
}
