package io.steadytail.cli.admin;

import io.steadytail.cluster.admin.ClusterStatus;
import io.steadytail.cluster.admin.ClusterStatus.Problem;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Tells a removal that is slow from one that only an operator can help. */
final class RemovalWatch {
  /** The leader takes 30 s to plan around a silent node, and nothing may move until then. */
  private static final Duration PATIENCE = Duration.ofSeconds(45);

  /** Whatever holds a removal up for this long, nobody should wait for it unawares. */
  private static final Duration LAST_PATIENCE = Duration.ofMinutes(10);

  private int least = Integer.MAX_VALUE;
  private long movedBytes = -1;
  private long progressNanos;

  /** Notes a poll, and says whether fewer copies are left than ever. */
  boolean note(int copiesLeft, ClusterStatus status, long nowNanos) {
    long moved =
        status.nodes().stream()
            .flatMap(node -> Stream.ofNullable(node.figures().get("replica")))
            .mapToLong(counters -> counters.path("MOVE_BYTES_FETCHED").asLong(0))
            .sum();
    boolean fewer = copiesLeft < least;
    if (fewer || moved != movedBytes) {
      progressNanos = nowNanos;
    }
    least = Math.min(least, copiesLeft);
    movedBytes = moved;
    return fewer;
  }

  /** What waits for an operator, once not a byte has moved for long. */
  List<Problem> obstacles(ClusterStatus status, long nowNanos) {
    long stillNanos = nowNanos - progressNanos;
    if (stillNanos < PATIENCE.toNanos()) {
      return List.of();
    }
    List<Problem> known =
        Stream.concat(status.problems().stream(), status.warnings().stream())
            .filter(Problem::needsOperator)
            .toList();
    return known.isEmpty() && stillNanos >= LAST_PATIENCE.toNanos()
        ? List.of(
            new Problem(
                "no data has moved for ten minutes",
                least,
                null,
                "check that the nodes reach one another, or stop the leaving node and repeat this"))
        : known;
  }
}
