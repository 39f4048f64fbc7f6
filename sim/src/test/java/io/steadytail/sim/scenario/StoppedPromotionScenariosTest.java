package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.feed.FeedMessage;
import io.steadytail.protocol.feed.WriteGate.Role;
import io.steadytail.sim.cluster.Regions.Job;
import io.steadytail.sim.cluster.SimNode;

/** A promotion claims the standby, and then opens it. A mirror may look or start in between. */
class StoppedPromotionScenariosTest extends StandbyScene {
  @Scenario
  void aMirrorClosesALostSourceThoughThePromotionStallsAfterItsClaim() {
    Job mirror = mirrorALostSource();
    Job promotion = promote();
    Gate opening = stopOpening();
    pass(3000);
    opening.deliver();
    promotion.await();

    assertClosesTheSourceOnItsReturn(mirror);
  }

  @Scenario
  void aMirrorClosesALostSourceThoughThePromotionIsKilledAndRunAgain() {
    Job mirror = mirrorALostSource();
    killAPromotionAfterItsClaim();
    pass(3000);
    promote().await();

    assertClosesTheSourceOnItsReturn(mirror);
  }

  @Scenario
  void aMirrorThatStartedAboveAKilledPromotionOutlastsTheNextOne() {
    markAndMirror().kill();
    killAPromotionAfterItsClaim();
    Job mirror = mirror();
    east.members().forEach(SimNode::cutPower);
    killAPromotionAfterItsClaim();
    pass(3000);
    promote().await();

    assertClosesTheSourceOnItsReturn(mirror);
  }

  @Scenario
  void aMirrorWhoseClaimAPromotionOvertakesClosesALostSource() {
    markAndMirror().kill();
    Job mirror = regions.mirror(east, west);
    Gate claim = stopRaising(west, Role.STANDBY).from(mirror).awaitCatch();
    east.members().forEach(SimNode::cutPower);
    promote().await();
    claim.deliver();
    pass(3000);

    assertClosesTheSourceOnItsReturn(mirror);
  }

  @Scenario
  void aMirrorWhoseClaimAStalledPromotionOutranksClosesALostSource() {
    markAndMirror().kill();
    Job mirror = regions.mirror(east, west);
    Gate claim = stopRaising(west, Role.STANDBY).from(mirror).awaitCatch();
    east.members().forEach(SimNode::cutPower);
    killAPromotionAfterItsClaim();
    claim.deliver();
    pass(3000);
    promote().await();

    assertClosesTheSourceOnItsReturn(mirror);
  }

  @Scenario
  void aMirrorMakesWayForAnotherIfTheSourceReturnsAndThePromotionWasGivenUp() {
    Job mirror = mirrorALostSource();
    killAPromotionAfterItsClaim();
    pass(3000);

    east.members().forEach(SimNode::start);

    assertThat(mirror.refusal()).contains("has taken the standby over");
    done(inEast.put(KEY, 1));
    mirror();
    assertThat(done(inWest.get(KEY))).isEqualTo(1);
  }

  @Scenario
  void aMirrorLeavesASourceOpenThatAnswersThroughAStalledPromotion() {
    Job mirror = markAndMirror();
    Job promotion = promote();
    Gate opening = stopOpening();
    pass(3000);
    opening.deliver();
    promotion.await();

    mirror.refusal();
    assertThat(survey(east).gate().role()).isEqualTo(Role.PRIMARY);
  }

  @Scenario
  void aSecondMirrorStillEndsTheFirstAfterAKilledPromotion() {
    markAndMirror().kill();
    killAPromotionAfterItsClaim();
    Job first = mirror();

    Job second = regions.mirror(east, west);

    assertThat(first.refusal()).contains("has taken the standby over");
    pass(3000);
    assertThat(second.result).isNotDone();
  }

  private Job mirrorALostSource() {
    Job mirror = markAndMirror();
    east.members().forEach(SimNode::cutPower);
    return mirror;
  }

  private void killAPromotionAfterItsClaim() {
    Job promotion = promote();
    Gate opening = stopOpening();
    promotion.kill();
    opening.lift();
  }

  private Gate stopOpening() {
    return new Gate(
            west,
            message ->
                message instanceof FeedMessage.RaiseGates raise
                    && raise.gate().role() == Role.PRIMARY
                    && raise.gate().term() > 0)
        .awaitCatch();
  }

  private void assertClosesTheSourceOnItsReturn(Job mirror) {
    pass(1500);
    east.members().forEach(SimNode::start);

    assertThat(mirror.refusal()).contains("is a primary", "closed");
    assertRefusesWrites(inEast);
    done(inWest.put(KEY, 1));
  }
}
