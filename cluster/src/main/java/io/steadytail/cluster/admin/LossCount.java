package io.steadytail.cluster.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.steadytail.cluster.wire.Control;
import io.steadytail.cluster.wire.Control.Report;
import io.steadytail.protocol.map.Member;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Has the map count an accepted loss. That orders it after every earlier one, even if all the disks
 * that knew of those are gone (R11).
 */
final class LossCount {
  private static final Duration POLL = Duration.ofMillis(400);

  /** Enough to rebuild the map and elect its leader. */
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final Inquiry inquiry;

  /** The first map that it sees may be old, so a higher count would not show its own request. */
  private final long token;

  private final long beganNanos;

  private LossCount(Inquiry inquiry) {
    this.inquiry = inquiry;
    token = inquiry.loop().random().nextLong() | 1;
    beganNanos = inquiry.loop().nowNanos();
  }

  /** Completes with a census whose map has counted it. */
  static CompletableFuture<Census> raise(Inquiry inquiry, Census now) {
    return new LossCount(inquiry).await(now);
  }

  private CompletableFuture<Census> await(Census now) {
    if (now.map.header().lastLossToken() == token) {
      return completedFuture(now);
    }
    if (inquiry.loop().nowNanos() - beganNanos > PATIENCE.toNanos()) {
      throw new IllegalStateException(
          "nothing was changed: no leader of the map has counted the loss; see 'steadytail status'");
    }
    List<Member> heard =
        now.map.present().stream().filter(node -> now.reports.containsKey(node.id())).toList();
    return inquiry
        .ask(heard, new Control.CountLoss(token), Report.class)
        .thenCompose(_ -> inquiry.after(POLL))
        .thenCompose(_ -> inquiry.census(false))
        .thenCompose(this::await);
  }
}
