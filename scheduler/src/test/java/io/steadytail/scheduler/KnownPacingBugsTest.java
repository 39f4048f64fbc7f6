package io.steadytail.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.pace.Cost;
import io.steadytail.core.pace.Pacer;
import io.steadytail.core.pace.Work;
import io.steadytail.scheduler.model.KernelCap;
import io.steadytail.scheduler.model.ModelNode;
import io.steadytail.testkit.KnownBug;
import io.steadytail.testkit.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Open bugs of the floors, which are too high for a busy disk and too low for distant clients. */
class KnownPacingBugsTest {
  private static final int READS_ALLOWED = 3_000;

  /** Six million values of 1 KB. */
  private static final long LOG_BYTES = 6_000_000_000L;

  private static final int PIECE_BYTES = 1 << 20;

  /** See journal/bug-refusals-out-of-order.md. */
  @Test
  void aRebuildTakesNoReadThatClientsNeedFromASmallDisk() throws Exception {
    assertThat(readsRefusedWhileServing(0)).isZero();

    long refused = readsRefusedWhileServing(1e9);
    KnownBug.expectFailure("refused reads", () -> assertThat(refused).as("refused reads").isZero());
  }

  /** See journal/bug-slow-clients-hold-recovery-back.md. */
  @Test
  void aCacheIsRefilledInThreeMinutesThoughClientsAreFarAway() throws Exception {
    assertThat(bytesRefilled(1)).isGreaterThanOrEqualTo(LOG_BYTES);

    long refilled = bytesRefilled(60);
    KnownBug.expectFailure(
        "bytes refilled",
        () -> assertThat(refilled).as("bytes refilled").isGreaterThanOrEqualTo(LOG_BYTES));
  }

  private static long readsRefusedWhileServing(double valuesForAPeer) {
    SimWorld world = new SimWorld(7);
    var disk = new KernelCap(world, 60 << 20, READS_ALLOWED);
    ModelNode node = new ModelNode(world, disk, SchedulerSettings.defaults());
    node.readsPerSecond = 0.95 * READS_ALLOWED;
    node.writesPerSecond = 500;
    node.hedgeShareOfReads = 0;
    node.run(1);
    node.valuesToServe = valuesForAPeer;
    node.run(2);
    return node.readsRefused;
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
