package io.steadytail.replica.peer;

import static io.steadytail.protocol.feed.FeedMessage.Hold.MAX_CONSUMERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.replica.peer.Consumers.Hold;
import org.junit.jupiter.api.Test;

/** Every name is in use, and some are replaced while one member is away. */
final class ConsumersTest {
  private final Consumers ofAbsentMember = afterReplacing(0);

  @Test
  void aMemberThatReturnsBringsBackNoForgottenName() {
    for (int replaced = 1; replaced <= 3; replaced++) {
      Consumers ofOthers = afterReplacing(replaced);

      assertThat(ofOthers.inheriting(ofAbsentMember)).isEqualTo(ofOthers);
      assertThat(ofAbsentMember.inheriting(ofOthers)).isEqualTo(ofOthers);
    }
  }

  @Test
  void theNamesThatItHasMissedPushOutNoLaterHold() {
    Consumers ofOthers = afterReplacing(100);

    assertThat(ofOthers.inheriting(ofAbsentMember).lastingAt(0))
        .containsAll(ofOthers.lastingAt(0).toList());
  }

  @Test
  void theNameForgottenLastStaysGoneThoughItWasFurthestBehind() {
    Consumers before = ofAbsentMember;
    for (int trial = 100; trial < 103; trial++) {
      before = before.inheriting(Consumers.of(hold(trial).forgottenAt(trial)));
    }
    Consumers ofOthers =
        before
            .inheriting(Consumers.of(hold(0).forgottenAt(200)))
            .inheriting(Consumers.of(hold(201)));

    assertThat(ofOthers.inheriting(before)).isEqualTo(ofOthers);
    assertThat(before.inheriting(ofOthers)).isEqualTo(ofOthers);
  }

  @Test
  void aMarkEndsWhenItsHoldWouldHave() {
    for (long nowMillis : new long[] {1, 500, 5000}) {
      assertThat(hold(7).forgottenAt(nowMillis).endMillis()).isEqualTo(hold(7).endMillis());
    }
  }

  @Test
  void itBringsBackNoneWhoseMarksHaveMadeRoom() {
    for (int replaced : new int[] {4, 8, 100}) {
      Consumers ofOthers = afterReplacing(replaced);

      assertThat(ofOthers.lastingAt(0)).hasSize(MAX_CONSUMERS);
      assertThat(ofOthers.inheriting(ofAbsentMember)).isEqualTo(ofOthers);
      assertThat(ofAbsentMember.inheriting(ofOthers)).isEqualTo(ofOthers);
    }
  }

  private static Consumers afterReplacing(int count) {
    Consumers known = Consumers.NONE;
    for (int i = 0; i < MAX_CONSUMERS + count; i++) {
      if (i >= MAX_CONSUMERS) {
        known = known.inheriting(Consumers.of(hold(i - MAX_CONSUMERS).forgottenAt(i)));
      }
      known = known.inheriting(Consumers.of(hold(i)));
    }
    return known;
  }

  private static Hold hold(int number) {
    return new Hold("feed-" + number, 0, 0, number, 1000);
  }
}
