package io.steadytail.server.observe;

import io.steadytail.cluster.admin.AdminClient;
import io.steadytail.cluster.admin.ClusterStatus;
import io.steadytail.cluster.admin.ClusterStatus.Problem;
import io.steadytail.protocol.map.ClusterMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What {@code status} would say. It asks every node, so all who look share a recent answer. */
final class Verdicts {
  private static final long FRESH_NANOS = 5_000_000_000L;
  private static final int PROBLEMS_SHOWN = 12;

  private final Function<ClusterMap, CompletableFuture<ClusterStatus>> census;
  private @Nullable CompletableFuture<Verdict> latest;
  private long askedAtNanos;

  /** It leaves out the nodes' figures, which name hot keys. */
  record Verdict(boolean healthy, String headline, List<Problem> problems) {}

  Verdicts(Function<ClusterMap, CompletableFuture<ClusterStatus>> census) {
    this.census = census;
  }

  synchronized CompletableFuture<Verdict> of(@Nullable ClusterMap map) {
    if (map == null) {
      return CompletableFuture.completedFuture(unknown("this node is not in a cluster yet"));
    }
    if (latest == null || (latest.isDone() && System.nanoTime() - askedAtNanos >= FRESH_NANOS)) {
      askedAtNanos = System.nanoTime();
      latest =
          census
              .apply(map)
              .thenApply(Verdicts::brief)
              .exceptionally(failure -> unknown(AdminClient.reason(failure)));
    }
    return latest;
  }

  private static Verdict brief(ClusterStatus status) {
    Stream<Problem> all = Stream.concat(status.problems().stream(), status.warnings().stream());
    return new Verdict(status.healthy(), status.headline(), all.limit(PROBLEMS_SHOWN).toList());
  }

  private static Verdict unknown(String reason) {
    return new Verdict(false, "UNKNOWN: " + reason, List.of());
  }
}
