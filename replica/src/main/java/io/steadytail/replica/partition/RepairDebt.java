package io.steadytail.replica.partition;

import io.steadytail.core.Loop;
import io.steadytail.core.Spell;
import io.steadytail.core.pace.Pacer;
import io.steadytail.core.pace.Work;
import java.util.EnumMap;
import java.util.Map;

/** Tells the scheduler how pressing the copying to and from this shard has lately been. */
public final class RepairDebt {
  private static final long MEMORY_NANOS = 2_000_000_000L;

  /** A lost copy should be back within this. Its urgency is full by then. */
  private static final double DEADLINE_NANOS = 180e9;

  private final Loop loop;
  private final Pacer pacer;
  private final Map<Work, Peak> peaks = new EnumMap<>(Work.class);

  private final Spell fetching = new Spell(MEMORY_NANOS, MEMORY_NANOS / 4);
  private final Spell backlog = new Spell(MEMORY_NANOS, MEMORY_NANOS / 4);
  private final Spell atRisk = new Spell(0, 5 * MEMORY_NANOS);

  private long atRiskSinceNanos;

  private record Peak(double urgency, long atNanos) {}

  RepairDebt(Loop loop, Pacer pacer) {
    this.loop = loop;
    this.pacer = pacer;
  }

  /**
   * Notes a call on behalf of a copy, here or at a peer. A listing that wins back a vote is brief,
   * so it may take the most. Values take minutes, and all that while some reads can't be hedged.
   */
  public void note(Work work, boolean forVote, boolean whole) {
    if (work != Work.REPAIR && work != Work.REBALANCE) {
      return;
    }
    raise(work, work == Work.REBALANCE ? 0.5 : whole ? 0.1 : forVote ? 1 : urgencyAtRisk());
  }

  /**
   * Notes a page after which a whole peer is still short of our head. If it restarted now, it would
   * have to list all the rest before it could vote.
   */
  public void noteBacklog() {
    backlog.note(true, loop.nowNanos());
    if (backlog.hasLasted(loop.nowNanos()) && !pacer.dropsHedges()) {
      raise(Work.REPAIR, 0.5);
    }
  }

  private void raise(Work work, double urgency) {
    Peak peak = peaks.get(work);
    if (peak == null || urgency > peak.urgency()) {
      pacer.reportDebt(work, urgency);
    }
    if (peak == null || urgency >= peak.urgency()) {
      peaks.put(work, new Peak(urgency, loop.nowNanos()));
    }
  }

  /**
   * Notes a fetch of values. A whole replica that keeps fetching has dropped a burst of writes, and
   * is as far behind as one that was away. But while this node is busy, it may be dropping more.
   */
  public void noteFetch(Work work, boolean whole) {
    boolean routine = whole && work == Work.REPAIR;
    if (routine) {
      fetching.note(true, loop.nowNanos());
    }
    note(work, false, routine && (!fetching.hasLasted(loop.nowNanos()) || pacer.dropsHedges()));
  }

  /** It rises in steps of a tenth. */
  private double urgencyAtRisk() {
    long now = loop.nowNanos();
    atRiskSinceNanos = atRisk.isOn(now) ? atRiskSinceNanos : now;
    atRisk.note(true, now);
    return Math.min(1, 0.7 + Math.floor(3 * (now - atRiskSinceNanos) / DEADLINE_NANOS) / 10);
  }

  public void tick() {
    for (Work work : Work.values()) {
      Peak peak = peaks.get(work);
      if (peak != null && loop.nowNanos() - peak.atNanos() > MEMORY_NANOS) {
        peaks.remove(work);
        pacer.reportDebt(work, 0);
      }
    }
  }
}
