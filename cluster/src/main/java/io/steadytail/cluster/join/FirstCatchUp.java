package io.steadytail.cluster.join;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.steadytail.cluster.wire.Control.AskReport;
import io.steadytail.cluster.wire.Control.Report;
import io.steadytail.cluster.wire.Survey;
import io.steadytail.core.Loop;
import io.steadytail.protocol.map.ClusterMap;
import io.steadytail.protocol.map.Member;
import io.steadytail.protocol.net.Network;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Waits until a new cluster can lose a node. A partition's first fence needs all three members, so
 * until then one death would leave the other two serving nothing (R4).
 */
public final class FirstCatchUp {
  private static final long RETRY_NANOS = MILLISECONDS.toNanos(200);
  private static final Duration SURVEY_PATIENCE = Duration.ofSeconds(5);
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final Loop loop;
  private final Network network;
  private final CompletableFuture<ClusterMap> result = new CompletableFuture<>();

  public FirstCatchUp(Loop loop, Network network) {
    this.loop = loop;
    this.network = network;
  }

  /** It may be called once, from any thread. */
  public CompletableFuture<ClusterMap> await(ClusterMap first) {
    loop.execute(() -> ask(first, loop.nowNanos() + PATIENCE.toNanos()));
    return result;
  }

  private void ask(ClusterMap first, long deadlineNanos) {
    new Survey<>(loop, network, new AskReport(false), Report.class)
        .ask(
            first.present().stream().map(Member::control).toList(),
            SURVEY_PATIENCE,
            survey -> {
              List<String> late =
                  first.present().stream()
                      .filter(
                          node -> {
                            Report report = survey.answers().get(node.control());
                            return report == null
                                || !report.started()
                                || !report.behind().isEmpty();
                          })
                      .map(Member::name)
                      .toList();
              if (late.isEmpty()) {
                result.complete(first);
              } else if (loop.nowNanos() - deadlineNanos > 0) {
                result.completeExceptionally(
                    new IllegalStateException(
                        "the cluster exists, but still waits for "
                            + String.join(", ", late)
                            + "; see 'steadytail status'"));
              } else {
                loop.schedule(RETRY_NANOS, () -> ask(first, deadlineNanos));
              }
            });
  }
}
