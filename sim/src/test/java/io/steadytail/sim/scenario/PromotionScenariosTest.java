package io.steadytail.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.feed.FeedEvent;
import io.steadytail.protocol.feed.FeedMessage;
import io.steadytail.sim.cluster.Regions.Job;
import io.steadytail.standby.Checkpoint;
import io.steadytail.standby.Roles;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A standby never claims a write that it lacks. */
class PromotionScenariosTest extends StandbyScene {
  private static final long HOUR_MILLIS = 3_600_000;

  @Scenario
  void aStandbyThatRejoinedAfterADrillHasNoCopy() {
    rejoinAfterADrill();

    assertThat(promote().refusal()).contains("--force");

    mirror();
    promote().await();
    assertThat(done(inWest.get(KEY))).isEqualTo(1);
  }

  @Scenario
  void aNewCopyDoesNotCarryOnTheTimeOfTheOldOne() {
    rejoinAfterADrill();
    Gate feed = stop(east, FeedMessage.Ask.class);
    regions.mirror(east, west);
    feed.awaitCatch();
    pass(500);

    assertThat(promote().refusal()).contains("--force");
  }

  @Scenario
  void aRejoinSavesEverythingIfTheStandbyWasPromotedWithoutACopy() {
    rejoinAfterADrill();
    regions.start(west, site -> Roles.promote(site, true)).await();
    regions.start(east, Roles::close).await();

    assertThat(keysSavedByARejoin()).contains(KEY);
  }

  @Scenario
  void aResyncVoidsTheCheckpoint() {
    markAndMirror().kill();
    regions.start(east, west, Roles::resync).await();

    assertThat(promote().refusal()).contains("--force");
  }

  @Scenario
  void aPromotionThatIsRepeatedKeepsItsCheckpoint() {
    done(inEast.put("mirrored", 1));
    pass(300);
    markAndMirror().kill();
    done(inEast.put(KEY, 1));
    var first = (Checkpoint) promote().await();

    assertThat(((Checkpoint) promote().await()).asOfMillis()).isEqualTo(first.asOfMillis());

    regions.start(west, Roles::close).await();
    regions.start(west, Roles::open).await();
    regions.start(east, Roles::close).await();
    assertThat(keysSavedByARejoin()).containsOnly(KEY);
  }

  @Scenario
  void oneFastClockOfTwoDoesNotPutTheCheckpointInTheFuture() {
    Job mirror = markAndMirror();
    east.withId(3).crash();
    east.withId(1).setClockErrorMillis(HOUR_MILLIS);
    pass(5000);
    done(inEast.put(KEY, 1));
    long mirroredMillis = regions.world.wallMillis();
    pass(1000);
    mirror.kill();
    done(inEast.put(KEY, 2));
    long unmirroredMillis = regions.world.wallMillis();

    assertThat(((Checkpoint) promote().await()).asOfMillis())
        .isBetween(mirroredMillis, unmirroredMillis);
  }

  private void rejoinAfterADrill() {
    done(inEast.put(KEY, 1));
    pass(300);
    markAndMirror().kill();
    promote().await();
    done(inWest.delete(KEY));
    regions.start(west, Roles::close).await();
    regions.start(east, west, (from, to) -> Roles.rejoin(from, to, _ -> {}, () -> {})).await();
  }

  private Stream<String> keysSavedByARejoin() {
    List<FeedEvent> saved = new ArrayList<>();
    rejoin(saved).await();
    return saved.stream()
        .filter(FeedEvent.Put.class::isInstance)
        .map(event -> new String(((FeedEvent.Put) event).key(), UTF_8));
  }
}
