package io.steadytail.client;

import static io.steadytail.client.Crowd.READS_A_SECOND;
import static io.steadytail.client.Crowd.WRITES_A_SECOND;
import static io.steadytail.client.Rig.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.KnownBug;
import org.junit.jupiter.api.Test;

/**
 * Open bugs of overload that a client could cure. Each test first shows that the same rig keeps the
 * promise without the bug's trigger.
 */
class KnownOverloadsTest {
  /** See journal/bug-crowd-swamps-replicas.md, also for the next two. */
  @Test
  void aSpikeOfWritesIsSavedOrRefused() throws Exception {
    Crowd crowd = new Crowd(12);
    crowd.offer(WRITES_A_SECOND / 2, 1, () -> crowd.put(_ -> {}));
    assertThat(crowd.uncertain + crowd.timedOut).isZero();

    crowd.offer(2 * WRITES_A_SECOND, 3, () -> crowd.put(_ -> {}));
    KnownBug.expectFailure(
        "uncertain writes", () -> assertThat(crowd.uncertain).as("uncertain writes").isZero());
  }

  @Test
  void aSpikeEndsThoughClientsRetryAtOnce() throws Exception {
    int usual = WRITES_A_SECOND / 2;
    Crowd givingUp = new Crowd(12);
    spikeAndCalm(givingUp, () -> givingUp.put(_ -> {}));
    assertThat(givingUp.served).isGreaterThan(usual * 9 / 10);

    Crowd retrying = new Crowd(12);
    spikeAndCalm(retrying, () -> putUntilSaved(retrying));
    KnownBug.expectFailure(
        "writes saved after the spike",
        () ->
            assertThat(retrying.served)
                .as("writes saved after the spike")
                .isGreaterThan(usual * 9 / 10));
  }

  @Test
  void tooManyReadsAreRefusedInTimeHoweverManyClientsShareThem() throws Exception {
    assertThat(floodedWithReads(1).timedOut).isZero();

    Crowd many = floodedWithReads(256);
    KnownBug.expectFailure(
        "reads that timed out",
        () -> assertThat(many.timedOut).as("reads that timed out").isZero());
  }

  /** See journal/bug-refusals-out-of-order.md. */
  @Test
  void aClientsBackgroundWorkLeavesRoomForItsOtherCalls() throws Exception {
    Rig rig = new Rig(CoordinatorSettings.defaults().withMaxPending(100, 1 << 20));
    rig.hold(1, 1, 1);
    assertThat(rig.get()).isEqualTo("v1");

    Coordinator background = rig.coordinator.background();
    for (int i = 0; i < 100; i++) {
      background.read(Rig.bytes("key" + i), true, rig.deadline(), rig.new Heard<>());
    }
    String refusal = rig.read().reason;
    KnownBug.expectFailure(
        "too many operations are in progress", () -> assertThat(refusal).isNull());
  }

  /** Leaves the counts of the fifth second after the spike. */
  private static void spikeAndCalm(Crowd crowd, Runnable put) {
    crowd.offer(2 * WRITES_A_SECOND, 2, put);
    crowd.offer(WRITES_A_SECOND / 2, 4, put);
    crowd.offer(WRITES_A_SECOND / 2, 1, put);
  }

  private static void putUntilSaved(Crowd crowd) {
    crowd.put(
        saved -> {
          if (!saved) {
            crowd.rig.world.schedule(100 * MILLI, () -> putUntilSaved(crowd));
          }
        });
  }

  private static Crowd floodedWithReads(int clients) {
    Crowd crowd = new Crowd(clients);
    crowd.offer(2 * READS_A_SECOND, 3, crowd::read);
    return crowd;
  }
}
