package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.sim.cluster.Releases;
import io.steadytail.sim.cluster.SimNode;
import java.util.List;

/** Histories in which random runs found {@code accept-loss} not to use a copy that was left. */
class FailedSeedScenariosTest extends Scene {
  /** Nobody can tell it from a write that A acknowledged after the snapshot that it may be. */
  @Scenario("seeds 500046784 and 520063377 of 0.4.0")
  void aValueIsKeptThatOnlyADamagedDiskHoldsBesideAPossibleSnapshot() {
    b.crash();
    awaitSeal(a, c);
    stopRepair();
    String value = putOnlyOn(c, KEY);
    List.of(a, c).forEach(SimNode::crash);
    SavedStates.loseAlongWith(this, c, "a key that was never written");
    List.of(a, b, c).forEach(SimNode::start);
    assertWaitsAndVouchFor(a, c);
    assertThat(valueOn(c, KEY)).isEqualTo(value);
    awaitWhole(a, b, c);

    assertThat(valueOn(c, KEY)).as("the damaged disk's value").isEqualTo(value);
  }

  /** The members would not hear a peer on C's release (R14). */
  @Scenario("seeds 530016726 and 730003777 of 0.4.0")
  void aRemovedNodeThatMissedAnUpgradeIsNotAwaitedForEver() {
    String value = put(KEY);
    pass(200);
    for (SimNode node : List.of(a, b)) {
      cluster.releases().install(node, Releases.NEXT);
      wipeShards(node);
    }
    c.pause();
    cluster.operator().remove(c);
    await(() -> c.isRetired() && cluster.operator().isIdle());
    c.resume();
    pass(3000);
    assertThat(c.isRunning()).isTrue();
    cluster.operator().tryToFinishUpgrade();
    await(() -> cluster.map().clusterVersion() == Releases.NEXT.newest());
    pass(3000);

    cluster.operator().acceptLoss(List.of(a, b, c));

    awaitWhole(a, b);
    assertThat(valueOn(a, KEY)).isEqualTo(value);
    assertThat(saved(client.get(KEY, true, PATIENT, NOTHING)).value()).isEqualTo(value);
  }
}
