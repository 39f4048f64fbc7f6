package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.Expiry;
import io.steadytail.engine.Store;
import io.steadytail.protocol.feed.WriteGate.Role;
import io.steadytail.protocol.net.Message;
import io.steadytail.sim.cluster.Regions.Job;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.standby.Verification;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** What follows from a standby's keeping values past their time (R16). */
class StandbyLivesScenariosTest extends StandbyScene {
  @Scenario
  void aFullStandbyGetsRoomThoughItsMirrorHasMissedTheExpiries() {
    foundWithAStandbyIndexOf(64 << 10);
    regions.keep = Duration.ofMillis(50);
    Job first = markAndMirror();
    List<String> keys = IntStream.range(0, 300).mapToObj(key -> "long".repeat(60) + key).toList();
    keys.forEach(key -> done(inEast.put(key, 1, 0, new Expiry.After(6000))));
    done(inEast.put(KEY, 1, 0, new Expiry.After(6500)));
    pass(1000);
    assertThat(west.members())
        .filteredOn(node -> node.storeOf(0).room(true, false) == Store.Put.INDEX_FULL)
        .hasSizeGreaterThan(1);
    first.kill();
    awaitPurge(east);
    String later = "late".repeat(60);
    IntStream.range(0, 50).forEach(key -> done(inEast.put(later + key, 2)));

    mirror();

    assertThat(done(inWest.get(later + 49))).isEqualTo(2);
  }

  @Scenario
  void verificationReportsAValueThatHasOutlivedItsSource() {
    Job mirror = markAndMirror();
    done(inEast.put(KEY, 1, 0, new Expiry.After(1500)));
    regions.awaitCaughtUp(west);
    mirror.kill();
    pass(3000);

    var report =
        (Verification.Report)
            regions.start(east, west, (from, to) -> new Verification(from, to).run()).await();

    assertThat(report.different()).isOne();
  }

  @Scenario
  void aReplicaThatHeardOnlyOfTheClosingEndsNoLifeThatTheNewPrimaryExtended() {
    Job mirror = markAndMirror();
    done(inEast.put(KEY, 1, 0, new Expiry.After(1500)));
    regions.awaitCaughtUp(west);
    SimNode unaware = east.withId(3);
    Gate demotion = stopRaising(Role.STANDBY).to(unaware);
    Gate standings = new Gate(east, Gate.exchange(_ -> true)).to(unaware);
    swap(east, west).await();
    mirror.kill();
    assertThat(done(inWest.get(KEY))).isEqualTo(1);
    done(inWest.put(KEY, 1));
    pass(1500);

    demotion.lift();
    standings.lift();
    pass(3000);

    assertThat(done(inEast.get(KEY))).isEqualTo(1);
  }

  @Scenario
  void aReplicaThatWasCutOffThroughASwitchEndsNoLifeThatTheNewPrimaryExtended() {
    Job mirror = markAndMirror();
    done(inEast.put(KEY, 1, 0, new Expiry.After(8000)));
    regions.awaitCaughtUp(west);
    SimNode unaware = east.withId(3);
    Gate into = stop(east, Message.class).to(unaware);
    Gate outOf = stop(east, Message.class).from(unaware);
    regions.world.await(() -> east.withId(1).isSealed() && east.withId(2).isSealed());
    swap(east, west).await();
    mirror.kill();
    assertThat(done(inWest.get(KEY))).isEqualTo(1);
    done(inWest.put(KEY, 1));
    pass(8000);

    Gate standings = new Gate(east, Gate.exchange(_ -> true)).to(unaware);
    into.lift();
    outOf.lift();
    pass(3000);
    standings.lift();
    pass(5000);

    assertThat(done(inEast.get(KEY))).isEqualTo(1);
  }
}
