package io.steadytail.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.ClusterSettings;
import io.steadytail.cluster.admin.ClusterStatus;
import io.steadytail.engine.EngineSettings;
import io.steadytail.testkit.KnownBug;
import org.junit.jupiter.api.Test;

/** One node has far less memory for keys than the two that admit them. */
class SmallIndexTest {
  private final Datacentre centre =
      Datacentre.of(1, 3, ClusterSettings.defaults().withPartitions(2));
  private final Machine small = centre.node(2);

  @Test
  void aRunningNodeThatFallsBehindSaysWhyUntilItHasRoom() {
    restartWithIndex(16 << 10);
    centre.awaitHealthy();
    new Traffic(centre, 100);

    assertIsBlamedAndThenCured();
  }

  @Test
  void soDoesOneThatCannotCatchUp() {
    new Traffic(centre, 100);
    small.kill();
    small.wipe();
    restartWithIndex(16 << 10);

    assertIsBlamedAndThenCured();
  }

  /** R12: as with a dead node, either of the other two can restart, and they go on alone. */
  @Test
  void itIsNoWorseThanADeadNode() {
    restartWithIndex(16 << 10);
    centre.awaitHealthy();
    new Traffic(centre, 100);
    centre.runFor(15);

    for (Machine other : centre.allBut(small)) {
      other.kill();
      other.start();
      centre.runFor(15);
      new Traffic(centre, 2);
    }
    assertIsBlamedAndThenCured();
  }

  /** An open bug: the other two admit keys by their own budgets alone. */
  @Test
  void keysAreAdmittedThatTheThirdCopyHasNoRoomFor() throws Exception {
    restartWithIndex(16 << 10);
    centre.awaitHealthy();
    new Traffic(centre, 100);
    centre.runFor(30);

    var problems = centre.status().problems();
    assertThat(problems).hasSizeLessThan(2);
    KnownBug.expectFailure("node-2's index is full", () -> assertThat(problems).isEmpty());
  }

  /** Each copy is whole, and still the cluster can't do its job. */
  @Test
  void aClusterThatRefusesNewKeysIsNotHealthy() {
    new Traffic(centre, 100);
    centre.runFor(5);
    long used =
        centre.status().node(small.name).figures().get("engine").get(0).get("indexBytes").asLong();
    centre.machines.forEach(Machine::kill);
    for (Machine each : centre.machines) {
      each.engine = each.engine.withMemory(each.engine.cacheBytes(), used * 9 / 10);
      each.start();
    }
    ClusterStatus status = centre.await(now -> now.wholePartitions() == 2 && now.leader() != null);

    assertThat(status.healthy()).isFalse();
    assertThat(status.problems())
        .hasSize(3)
        .allMatch(problem -> problem.what().endsWith("index is full, so it refuses new keys"));
  }

  private void assertIsBlamedAndThenCured() {
    centre.runFor(15);
    long fetched = fetchedBytes();
    for (int poll = 0; poll < 30; poll++) {
      centre.runFor(1);
      ClusterStatus status = centre.status();
      assertThat(status.healthy()).isFalse();
      assertThat(status.problems())
          .singleElement()
          .satisfies(
              problem -> {
                assertThat(problem.what()).startsWith("node-2's index is full");
                assertThat(problem.remedy()).contains("`index`");
              });
    }
    assertThat(fetchedBytes()).as("values fetched only to be dropped").isEqualTo(fetched);

    restartWithIndex(EngineSettings.tiny().indexBytes());
    ClusterStatus cured = centre.awaitHealthy();
    assertThat(cured.warnings()).isEmpty();
    assertThat(cured.nodes()).allMatch(node -> node.figures().get("values").asInt() == 1200);
  }

  private long fetchedBytes() {
    return centre
        .status()
        .node(small.name)
        .figures()
        .get("replica")
        .get("REPAIR_BYTES_FETCHED")
        .asLong();
  }

  private void restartWithIndex(long bytes) {
    small.kill();
    small.engine = small.engine.withMemory(small.engine.cacheBytes(), bytes);
    small.start();
  }
}
