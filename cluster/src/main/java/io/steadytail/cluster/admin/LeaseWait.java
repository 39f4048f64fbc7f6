package io.steadytail.cluster.admin;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.steadytail.cluster.lease.Clearance;
import io.steadytail.cluster.lease.LeaseReport;
import io.steadytail.cluster.wire.Control.Report;
import io.steadytail.protocol.map.MapHeader;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Holds an accepted loss back until no disk that was given up can serve (R13). */
public final class LeaseWait {
  private static final Duration POLL = Duration.ofMillis(400);

  /** Enough to rebuild the map, whose leader then settles it. */
  private static final Duration SETTLING_PATIENCE = Duration.ofSeconds(90);

  /** Why the command refuses to go on. */
  public static final String NEEDS_FORCE =
      "nothing was changed: the nodes that are silent, removed or replaced could be most of the"
          + " cluster, and may be serving out of sight. Make sure that their old machines and disks"
          + " are off for good, and repeat the command with --force";

  /**
   * What stands in the way.
   *
   * @param needsForce whether only an operator can say that those disks don't serve
   * @param millis about how long the wait will be
   */
  public record Forecast(boolean needsForce, long millis) {}

  private final Inquiry inquiry;
  private final boolean force;
  private final long beganNanos;

  LeaseWait(Inquiry inquiry, boolean force) {
    this.inquiry = inquiry;
    this.force = force;
    beganNanos = inquiry.loop().nowNanos();
  }

  static Forecast forecast(Census now) {
    long millis = clearInMillis(now);
    if (millis != LeaseReport.UNSETTLED) {
      return new Forecast(false, millis);
    }
    return isBeyondSettling(now)
        ? new Forecast(true, 0)
        : new Forecast(false, longestLifeMillis(now));
  }

  /** Completes with a census by which those disks have no lease. */
  CompletableFuture<Census> await(Census now) {
    long millis = clearInMillis(now);
    if (millis == 0) {
      return completedFuture(now);
    }
    if (millis != LeaseReport.UNSETTLED) {
      return lookAgainIn(Duration.ofMillis(millis));
    }
    if (isBeyondSettling(now)
        || inquiry.loop().nowNanos() - beganNanos > SETTLING_PATIENCE.toNanos()) {
      if (!force) {
        throw new IllegalStateException(NEEDS_FORCE);
      }
      return MapRebuild.inNewLineage(inquiry.loop(), inquiry.network(), now.map)
          .thenCompose(_ -> lookAgainIn(POLL));
    }
    return lookAgainIn(POLL);
  }

  private CompletableFuture<Census> lookAgainIn(Duration delay) {
    return inquiry.after(delay).thenCompose(_ -> inquiry.census(false)).thenCompose(this::await);
  }

  private static boolean isBeyondSettling(Census now) {
    return now.map.header().margin() != MapHeader.SETTLED
        && now.silent().size() > now.map.header().margin();
  }

  /** The median, so that neither a fast clock nor a node that keeps restarting decides. */
  private static long clearInMillis(Census now) {
    if (!Clearance.isNeeded(now.map)) {
      return 0;
    }
    long givenUp = Clearance.digestOfGivenUp(now.map);
    List<Long> counts =
        leases(now).stream()
            .filter(lease -> lease.givenUp() == givenUp)
            .map(LeaseReport::clearInMillis)
            .filter(millis -> millis != LeaseReport.UNSETTLED)
            .sorted()
            .toList();
    return counts.isEmpty() ? LeaseReport.UNSETTLED : counts.get(counts.size() / 2);
  }

  private static long longestLifeMillis(Census now) {
    return leases(now).stream()
        .mapToLong(LeaseReport::longestLifeMillis)
        .max()
        .orElseThrow(() -> new IllegalStateException("nothing was changed: no node answers"));
  }

  private static List<LeaseReport> leases(Census now) {
    return now.reports.values().stream().map(Report::lease).toList();
  }
}
