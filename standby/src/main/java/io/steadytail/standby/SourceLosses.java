package io.steadytail.standby;

import io.steadytail.client.feed.FeedEvent;
import io.steadytail.client.feed.FeedStep;
import io.steadytail.protocol.feed.WriteGate;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Stops a mirror unless its source has had just the losses that the standby's gate names (R16).
 * Folders that are put back forget losses, so fewer or lower ones are no safer than more.
 *
 * <p>A cursor notices a change in each partition that it has begun. For the others, the gate is
 * compared with the whole source before anything is read, and each step with what that showed.
 */
final class SourceLosses {
  private static final String CHANGED =
      "a loss was accepted at the source, so the standby may hold the last copies: promote it, or back it up and run 'steadytail standby resync'";

  private final long named;
  private final boolean needsSurvey;
  private @Nullable Map<Integer, Long> surveyed;

  SourceLosses(WriteGate gate, Checkpoint saved) {
    named = gate.sourcesLoss();
    needsSurvey = named != 0 && !saved.isComplete();
  }

  CompletableFuture<?> learn(Site source) {
    return needsSurvey
        ? source.gates.look().thenAccept(this::requireSame)
        : CompletableFuture.completedFuture(true);
  }

  /** Whether the feed may be read. */
  boolean areKnown() {
    return !needsSurvey || surveyed != null;
  }

  void requireSame(Survey now) {
    Roles.require(now.lastLoss() == named, CHANGED);
    surveyed = now.lossByPartition();
  }

  /** Why the step must not be applied, or null. */
  @Nullable String objectionTo(FeedStep step) {
    boolean differs =
        step.partitions().stream().anyMatch(each -> !fits(each, step.lossIn(each)))
            || step.events().stream().anyMatch(SourceLosses::isLoss);
    return differs ? CHANGED : null;
  }

  private boolean fits(int partition, long loss) {
    return surveyed == null ? loss <= named : loss == surveyed.getOrDefault(partition, 0L);
  }

  private static boolean isLoss(FeedEvent event) {
    return event instanceof FeedEvent.Relist relist && relist.cause() == FeedEvent.Cause.LOSS;
  }
}
