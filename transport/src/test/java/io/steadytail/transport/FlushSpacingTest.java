package io.steadytail.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class FlushSpacingTest {
  private static final long MILLI = 1_000_000;

  private final FlushSpacing spacing = new FlushSpacing();

  @Test
  void oneSlowPeerOnAFastNetworkDelaysNothing() {
    spacing.onQueueing(new long[] {40 * MILLI, MILLI / 10, MILLI / 5}, 1);

    assertThat(spacing.isOn()).isFalse();
  }

  @Test
  void onASlowNetworkOnlyAFlushRightAfterAnotherWaits() {
    spacing.onQueueing(new long[] {4 * MILLI}, 1);

    assertThat(spacing.waitNanos(1, 10 * MILLI)).isZero();
    assertThat(spacing.waitNanos(1, 10 * MILLI + 100_000)).isEqualTo(400_000);
    assertThat(spacing.waitNanos(1, 11 * MILLI)).isZero();
  }

  @Test
  void aHeavyLoadGathersUntilItEnds() {
    call(1000, false, 10 * MILLI);
    assertThat(spacing.waitNanos(1, 10 * MILLI + 100_000)).isEqualTo(300_000);

    call(50, false, 20 * MILLI);
    assertThat(spacing.waitNanos(1, 20 * MILLI + 1)).isZero();
  }

  @Test
  void blockedThreadsNeitherCauseAGapNorWaitForOne() {
    call(1000, true, 10 * MILLI);
    assertThat(spacing.isOn()).isFalse();

    call(1000, false, 20 * MILLI);
    spacing.onCall(true);
    assertThat(spacing.waitNanos(1, 20 * MILLI + 1)).isZero();
    assertThat(spacing.waitNanos(1, 20 * MILLI + 2)).isPositive();
  }

  @Test
  void manyLinksOnASlowNetworkSendAboutThirtyTwoPacketsARoundTrip() {
    settleOn(4 * MILLI, 60, 1);
    assertThat(spacing.waitNanos(60, 10 * MILLI)).isZero();

    assertThat(spacing.waitNanos(60, 10 * MILLI)).isBetween(7 * MILLI, 8 * MILLI);
    assertThat(spacing.longGapNanos()).isEqualTo(spacing.gapNanos());
  }

  @Test
  void aClientsLoopsShareItsPackets() {
    settleOn(6 * MILLI, 60, 2);
    assertThat(spacing.waitNanos(16, 10 * MILLI)).isZero();

    assertThat(spacing.gapNanos()).isBetween(59 * MILLI / 10, 6 * MILLI);
  }

  @Test
  void packetsAreNotPacedOnAFastNetworkOrOverFewLinks() {
    settleOn(MILLI, 60, 6);
    assertThat(spacing.isOn()).isFalse();

    settleOn(4 * MILLI, 8, 6);
    assertThat(spacing.waitNanos(8, 10 * MILLI)).isZero();
    assertThat(spacing.gapNanos()).isEqualTo(MILLI / 2);
  }

  @Test
  void aBlockedThreadWaitsLessForPacketsAndItsRepliesAreNotHeld() {
    settleOn(3 * MILLI, 60, 1);
    assertThat(spacing.waitNanos(60, 10 * MILLI)).isZero();
    spacing.onCall(true);

    assertThat(spacing.waitNanos(60, 11 * MILLI)).isPositive();
    assertThat(spacing.waitNanos(60, 12 * MILLI)).isZero();
    assertThat(spacing.longGapNanos()).isZero();
  }

  private void settleOn(long queueingNanos, int links, int loops) {
    long[] nanos = new long[links];
    Arrays.fill(nanos, queueingNanos);
    for (int i = 0; i < 50; i++) {
      spacing.onQueueing(nanos, loops);
    }
  }

  private void call(int times, boolean blocks, long flushNanos) {
    for (int i = 0; i < times; i++) {
      spacing.onCall(blocks);
    }
    assertThat(spacing.waitNanos(1, flushNanos)).isZero();
  }
}
