package io.steadytail.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.change.Command;
import io.steadytail.replica.ShardStatus.Stage;
import io.steadytail.testkit.KnownBug;
import io.steadytail.testkit.SimDisk.Snapshot;
import java.util.List;

/** A member's own disk turns up after its loss was accepted. */
class ReturnAfterLossScenariosTest extends Scene {
  private static final String UNDONE = "the value after the disk's return";

  @Scenario
  void itUndoesNoConditionalWriteThatWasAcknowledgedSince() throws Exception {
    c.crash();
    awaitSeal(a, b);
    put(KEY);
    String lost = put(KEY);
    Snapshot missing = dataOf(a).snapshot();
    wipe(a);
    wipe(b);
    c.start();
    await(() -> a.behind().stream().anyMatch(copy -> copy.stage() == Stage.WAITING_FOR_OPERATOR));
    cluster.operator().acceptLoss(List.of(a, b));
    awaitWhole(a, b, c);
    cluster.history().excuseLoss(KEY);
    saved(
        client.change(
            KEY, List.of(new Command.Append(client.newValue(KEY, 30))), PATIENT, NOTHING));
    rollBack(a, missing);
    pass(2000);

    KnownBug.expectFailure(UNDONE, () -> assertThat(valueOn(c, KEY)).as(UNDONE).isNotEqualTo(lost));
    // So that the final reads, which are checked as well, don't meet it.
    put(KEY);
  }
}
