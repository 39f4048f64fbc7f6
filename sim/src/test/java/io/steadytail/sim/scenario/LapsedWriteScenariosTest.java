package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.change.Command;
import io.steadytail.testkit.KnownBug;
import io.steadytail.testkit.SimDisk.Snapshot;
import java.util.List;

/** A failed write that no replica holds any more, but an old copy of a disk does (R1). */
class LapsedWriteScenariosTest extends Scene {
  private static final String UNDONE = "the failed write undid a later conditional write";

  @Scenario
  void anOldCopyBringsBackNoFailedWriteOverALaterConditionalOne() throws Exception {
    putMany("other", 10, 20);
    Gate repair = stopRepair();
    String failed = putOnlyOn(b, KEY);
    Snapshot old = dataOf(b).snapshot();
    wipe(b);
    repair.lift();
    awaitWhole(a, b, c);
    var append = new Command.Append(client.newValue(KEY, 30));
    assertThat(saved(client.change(KEY, List.of(append), PATIENT, NOTHING)).found().exists())
        .isFalse();
    rollBack(b, old);
    awaitWhole(a, b, c);
    pass(500);

    KnownBug.expectFailure(
        UNDONE, () -> assertThat(valueOn(a, KEY)).as(UNDONE).isNotEqualTo(failed));
    // So that the final reads, which are checked as well, don't meet it.
    put(KEY);
  }
}
