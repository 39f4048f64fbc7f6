package io.steadytail.replica.purge;

import io.steadytail.protocol.map.Placement;
import io.steadytail.replica.partition.Partition;
import io.steadytail.replica.partition.PartitionState;
import io.steadytail.replica.partition.Reservations;
import io.steadytail.replica.peer.Standing;
import io.steadytail.replica.peer.Watermarks;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Ends a whole replica's reservations whose values never came, on proof and never on age (R1).
 *
 * <p>Age only says when to begin. Each voter then refuses such stores, and this replica pulls what
 * each had stored by then. So it has the value, or nobody ever will.
 */
public final class Lapse {
  private final Partition partition;
  private final PartitionState state;
  private final Reservations reservations;
  private final Map<Integer, Standing> lastPulled;
  private long lastLapsed;
  private boolean waits;

  /**
   * @param lastPulled what each peer showed when its log was last pulled to the head
   */
  public Lapse(Partition partition, Map<Integer, Standing> lastPulled) {
    this.partition = partition;
    this.state = partition.state;
    this.reservations = partition.reservations;
    this.lastPulled = lastPulled;
    this.lastLapsed = state.watermarks().lapsed();
  }

  /** Returns whether a pull from the peers would now end a reservation, here or at a peer. */
  public boolean tick() {
    waits = reservations.prune();
    // A newcomer may have copied what its source has since lost, and nobody pulls from it. While it
    // is only copying, that source's start makes it an old copy, which is sifted.
    if (state.placement().phase() == Placement.Phase.SWAPPED) {
      return false;
    }
    long overdue = waits ? reservations.overdueUpTo(partition.shard.now()) : 0;
    if (overdue > 0) {
      partition.inherit(new Watermarks(0, overdue));
    }
    long lapsed = state.watermarks().lapsed();
    if (reservations.proven() < lapsed) {
      reservations.noteProof(Math.max(lapsedAtEveryVoter(), provenByAPeer()));
    }
    long proven = reservations.proven();
    boolean mayHelpAPeer = lapsed > lastLapsed && proven < lapsed;
    lastLapsed = lapsed;
    if (!waits) {
      return mayHelpAPeer;
    }
    reservations.forgetOpenUpTo(proven);
    boolean mayEndStranded = reservations.hasStranded() && !state.fence().excludesSomeone();
    if (mayEndStranded && reservations.hasProofForStranded()) {
      reservations.forgetStranded();
    }
    return mayHelpAPeer || overdue > Math.max(0, proven) || (mayEndStranded && proven < 0);
  }

  /** When it next needs a tick, or {@code latestNanos} if that is sooner. */
  public long dueNanos(long latestNanos) {
    return waits ? reservations.firstDueNanos(latestNanos) : latestNanos;
  }

  /** Negative until each has been pulled under this fence. One that is out takes no store of it. */
  private long lapsedAtEveryVoter() {
    long lapsed = state.watermarks().lapsed();
    for (int node : partition.sources()) {
      if (node != state.fence().out()) {
        Standing shown = pulledUnderThisFence(node);
        lapsed = Math.min(lapsed, shown == null ? -1 : shown.watermarks().lapsed());
      }
    }
    return lapsed;
  }

  /** Where a link is broken, the third replica has pulled from both ends, and has all they had. */
  private long provenByAPeer() {
    long proven = -1;
    for (int node : partition.sources()) {
      Standing shown = pulledUnderThisFence(node);
      proven = Math.max(proven, shown == null ? -1 : shown.presence().proven());
    }
    return proven;
  }

  private @Nullable Standing pulledUnderThisFence(int node) {
    Standing shown = lastPulled.get(node);
    return shown != null
            && partition.showsAllItHas(shown)
            && shown.fence().equals(state.fence())
            && shown.placement().equals(state.placement())
        ? shown
        : null;
  }
}
