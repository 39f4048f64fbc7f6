package io.steadytail.sim.scenario;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.admin.ClusterStatus;
import io.steadytail.core.pace.Work;
import io.steadytail.sim.cluster.SimNode;
import io.steadytail.testkit.KnownBug;
import java.util.ArrayList;
import java.util.List;

/** A value is damaged on B, and its only other copy is on A, which is removed (R9, R11). */
class DamageAfterRemovalScenariosTest extends Scene {
  private String newest;

  @Scenario
  void acceptingTheLossEndsTheWait() throws Exception {
    loseBothCopies();
    cluster.history().excuseLoss(KEY);
    acceptLoss(a, b);

    KnownBug.expectFailure("the wait has ended", this::assertHealthy);
    delete(KEY);
    pass(5000);
    assertHealthy();
  }

  @Scenario
  void aRemovedNodeThatRunsGivesTheValue() throws Exception {
    loseBothCopies();
    startAAgain();
    acceptLoss(a, b);

    KnownBug.expectFailure("the wait has ended", this::assertHealthy);
    assertThat(valueOn(a, KEY)).isEqualTo(newest);
    put(KEY);
    pass(5000);
    assertHealthy();
  }

  private void loseBothCopies() {
    put(KEY);
    pass(100);
    Gate noRepair = stopRepair();
    newest = putMissing(c, KEY);
    putMany("moves it out of the log that a start replays", 40, 500);
    pass(1000);
    c.crash();
    a.crash();
    damageValueOn(b);
    restart(b); // Its cache would heal the value.
    noRepair.lift();
    c.start();
    SimNode spare = cluster.addNode();
    await(spare::hasStarted);
    var removal = cluster.operator().admin().remove(List.of(a.name()));
    await(removal::isDone);
    assertThat(removal).isCompleted();
    pass(3000);
    assertAsksForAcceptance();
  }

  private void startAAgain() {
    a.start();
    await(a::hasStarted);
    pass(2000);
  }

  private void acceptLoss(SimNode... nodes) {
    cluster.operator().acceptLoss(List.of(nodes));
    await(cluster.operator()::isIdle);
    pass(5000);
  }

  private void assertHealthy() {
    ClusterStatus now = status();
    assertThat(now.healthy()).as("the wait has ended: %s", now.problems()).isTrue();
  }

  private void assertAsksForAcceptance() {
    assertThat(status().problems().toString()).contains("accept-loss A B");
  }

  private void damageValueOn(SimNode node) {
    List<byte[]> read = new ArrayList<>();
    long deadline = cluster.world().nowNanos() + PATIENT.toNanos();
    node.storeOf(0).readValue(0, entryOn(node, KEY).key(), Work.SCRUB, deadline, read::add);
    await(() -> !read.isEmpty());
    String value = new String(read.getFirst(), ISO_8859_1);
    for (var file : dataOf(node).snapshot().files().entrySet()) {
      int at = new String(file.getValue(), ISO_8859_1).lastIndexOf(value);
      if (file.getKey().startsWith("log") && at >= 0) {
        dataOf(node).flipBit(file.getKey(), 8L * at);
      }
    }
  }
}
