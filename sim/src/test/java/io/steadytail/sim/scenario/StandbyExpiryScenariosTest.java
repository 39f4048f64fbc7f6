package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.steadytail.client.Expiry;
import io.steadytail.client.standby.Mirror;
import io.steadytail.client.standby.Roles;
import io.steadytail.sim.cluster.Regions;
import io.steadytail.sim.cluster.Regions.Job;
import io.steadytail.sim.cluster.SimConsumer;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.KnownBug;
import java.time.Duration;

/** A life ends on the standby's clocks, and only the source knows whether it was extended (R16). */
class StandbyExpiryScenariosTest extends StandbyScene {
  @Scenario
  void aKeyWhoseLifeIsExtendedIsNeverAbsentFromTheStandby() {
    Job mirror = copyAShortLifeAndPause();
    done(inEast.put(KEY, 2));
    pass(20_000);
    assertRefusesTheRead();

    mirror.loop.resume();
    regions.awaitCaughtUp(west);

    assertThat(done(inWest.get(KEY))).isEqualTo(2);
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
    assertThat(backup.valueOf(KEY)).isNull();
    assertRefusesTheRead();
  }

  @Scenario
  void aBackupOfTheStandbyDoesNotEndALifeForOtherReaders() throws Exception {
    copyAShortLifeAndPause();
    done(inEast.put(KEY, 2));
    pass(2000);
    regions.world.await(west.newConsumer(FeedScenariosTest.QUICK.untilCaughtUp())::hasEnded);
    pass(20_000);

    int found = done(inWest.get(KEY).exceptionally(refused -> 2));

    KnownBug.expectFailure(
        "never expired", () -> assertThat(found).as("never expired").isNotEqualTo(Regions.ABSENT));
  }

  @Scenario
  void aPromotionEndsTheLivesThatAreOver() {
    loseTheSource();
    assertRefusesTheRead();

    promote().await();

    awaitPurge(west);
    assertThat(done(inWest.get(KEY))).isEqualTo(Regions.ABSENT);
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

  private void assertRefusesTheRead() {
    assertThatThrownBy(() -> done(inWest.get(KEY))).hasMessageContainingAll("REFUSED", "standby");
  }
}
