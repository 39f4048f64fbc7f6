package io.steadytail.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Pacer;
import io.steadytail.core.pace.Work;
import io.steadytail.testkit.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An idle node's clients report tails of 15 to 45 ms, but for one that is near. */
class AddedDelayTest {
  private static final int SLICE_BYTES = 128 << 10;
  private static final double FLOOR_BYTES = 17e6;

  private final SimWorld world = new SimWorld(7);
  private final Pacer pacer = new Scheduler(SchedulerSettings.defaults()).pacer(world.newLoop());
  private double networkMillis = 30;
  private double linkBytesPerSecond = 1e12;
  private double queuedBytes;
  private long copiedBytes;
  private double worstQueueMillis;

  @ParameterizedTest
  @EnumSource(names = {"REPAIR", "REBALANCE", "SCRUB"})
  void aTailThatTheNetworkSetsDoesNotHoldCopyingAtItsFloor(Work work) {
    start(work);
    bytesPerSecond(10);

    assertThat(bytesPerSecond(20)).isGreaterThan(10 * FLOOR_BYTES);
  }

  @Test
  void copyingYieldsToAQueueThatItBuildsOnTheLink() {
    linkBytesPerSecond = 100e6;
    start(Work.REPAIR);
    bytesPerSecond(30);
    worstQueueMillis = 0;

    assertThat(bytesPerSecond(120)).isBetween(3 * FLOOR_BYTES, 0.95 * linkBytesPerSecond);
    assertThat(worstQueueMillis).isLessThan(80);
  }

  @Test
  void copyingSpeedsUpAgainAfterTheNetworkHasBecomeSlower() {
    networkMillis = 10;
    start(Work.REPAIR);
    bytesPerSecond(10);
    networkMillis = 30;
    bytesPerSecond(20);

    assertThat(bytesPerSecond(10)).isGreaterThan(10 * FLOOR_BYTES);
  }

  private void start(Work work) {
    pacer.reportDebt(work, 0.7);
    copy(work);
  }

  private void copy(Work work) {
    pacer.submit(
        work,
        new Cost(0, 0, 0, SLICE_BYTES),
        () -> {
          copiedBytes += SLICE_BYTES;
          queuedBytes += SLICE_BYTES;
          copy(work);
        });
  }

  private double bytesPerSecond(int seconds) {
    long before = copiedBytes;
    for (int step = 0; step < 100 * seconds; step++) {
      world.runFor(Duration.ofMillis(10));
      queuedBytes = Math.max(0, queuedBytes - linkBytesPerSecond / 100);
      double queueMillis = 1000 * queuedBytes / linkBytesPerSecond;
      worstQueueMillis = Math.max(worstQueueMillis, queueMillis);
      double millis = step % 10 == 0 ? 1 : networkMillis * world.random().nextDouble(0.5, 1.5);
      pacer.admitRead(false, false);
      pacer.reportClientLatency((int) (1000 * (millis + queueMillis)));
    }
    return (double) (copiedBytes - before) / seconds;
  }
}
