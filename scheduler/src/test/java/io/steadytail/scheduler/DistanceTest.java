package io.steadytail.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Pacer;
import io.steadytail.core.pace.Work;
import io.steadytail.testkit.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Clients that are far away don't keep an idle node's recovery at its floor. */
class DistanceTest {
  /** Six million values of 1 KB. */
  private static final long LOG_BYTES = 6_000_000_000L;

  private static final int PIECE_BYTES = 1 << 20;

  @Test
  void aCacheIsRefilledInThreeMinutesThoughClientsAreFarAway() {
    assertThat(bytesRefilled(1)).isGreaterThanOrEqualTo(LOG_BYTES);

    long refilled = bytesRefilled(60);
    assertThat(refilled).as("bytes refilled").isGreaterThanOrEqualTo(LOG_BYTES);
  }

  /** The node is otherwise idle, and asks for pieces as the engine's refill does. */
  private static long bytesRefilled(int clientsTailMillis) {
    SimWorld world = new SimWorld(7);
    Pacer pacer = new Scheduler(SchedulerSettings.defaults()).pacer(world.newLoop());
    pacer.reportDebt(Work.SCRUB, 0.8);
    var refill =
        new Runnable() {
          long bytes;

          @Override
          public void run() {
            bytes += PIECE_BYTES;
            if (bytes < LOG_BYTES) {
              pacer.submit(Work.SCRUB, new Cost(1, PIECE_BYTES, 0, 0), this);
            }
          }
        };
    refill.run();
    for (int millis = 0; millis < 180_000; millis += 20) {
      pacer.reportClientLatency(clientsTailMillis * 1000);
      world.runFor(Duration.ofMillis(20));
    }
    return refill.bytes;
  }
}
