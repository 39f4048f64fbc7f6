package io.steadytail.cli.admin;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.admin.ClusterStatus;
import io.steadytail.cluster.admin.ClusterStatus.NodeStatus;
import io.steadytail.cluster.admin.ClusterStatus.Problem;
import io.steadytail.cluster.wire.Json;
import io.steadytail.protocol.map.Member;
import io.steadytail.replica.ReplicaCounters.Event;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RemovalWatchTest {
  private static final Problem DOWN = new Problem("node-7 doesn't answer", 9, null, "start it");

  private final RemovalWatch watch = new RemovalWatch();

  @Test
  void slowCopiesAreNotHeldUpByANodeThatIsDownElsewhere() {
    for (int second = 0; second < 600; second++) {
      assertThat(poll(second, 1000L * second, List.of(DOWN))).isEmpty();
    }
  }

  @Test
  void aRemovalIsHeldUpOnceNothingMovesThoughTheLeaderHasPlannedAgain() {
    assertThat(poll(0, 5, List.of(DOWN))).isEmpty();
    assertThat(poll(35, 5, List.of(DOWN))).isEmpty();
    assertThat(poll(50, 5, List.of())).isEmpty();
    assertThat(poll(51, 5, List.of(DOWN))).containsExactly(DOWN);
  }

  @Test
  void aRemovalThatStandsStillForNoKnownReasonIsNotAwaitedForEver() {
    assertThat(poll(0, 5, List.of())).isEmpty();
    assertThat(poll(599, 5, List.of())).isEmpty();
    assertThat(poll(601, 5, List.of())).singleElement().matches(Problem::needsOperator);
  }

  private List<Problem> poll(int second, long movedBytes, List<Problem> problems) {
    var figures = Map.of("replica", Json.tree(Map.of(Event.MOVE_BYTES_FETCHED, movedBytes)));
    var taker =
        new NodeStatus(
            1,
            "n",
            "z",
            "a",
            Member.Status.ACTIVE,
            "0.2.0",
            true,
            false,
            true,
            1,
            1,
            1,
            0,
            figures);
    var status =
        new ClusterStatus(
            false, false, "c", null, 1, 1, 8, 8, 0, 1, 1, "n", problems, List.of(), List.of(taker));
    watch.note(100, status, SECONDS.toNanos(second));
    return watch.obstacles(status, SECONDS.toNanos(second));
  }
}
