package io.steadytail.scheduler;

import io.steadytail.core.pace.Debt;
import io.steadytail.core.pace.Work;
import java.util.EnumMap;
import java.util.Map;

/**
 * What one shard's debts ask of the scheduler: first a larger share for their work, and only if
 * that fails fewer writes.
 *
 * <p>Refusing writes can't make a debt younger, and does nothing for one that is shrinking, as
 * after a mass delete. So it answers only a debt that is past its bound in size, has had its full
 * share for some seconds, and has grown all the same.
 */
final class ShardDebts {
  /** The top of the scale is left to a copy that is at risk. */
  private static final double MOST_URGENCY = 0.9;

  private static final long GRACE_NANOS = 5_000_000_000L;

  /** Sizes are estimates, so a little growth is no proof. */
  private static final double FREE_GROWTH = 1.1;

  private static final double MOST_GROWTH = 1.5;

  /** A debt that is past its bound in size, and the least that it has been since its grace. */
  private record Excess(long sinceNanos, double leastShare) {}

  private final Map<Debt.Kind, Debt> debts = new EnumMap<>(Debt.Kind.class);
  private final Map<Debt.Kind, Excess> excesses = new EnumMap<>(Debt.Kind.class);
  private final double[] reported = new double[Tally.WORKS.size()];
  private final double[] pressures = new double[Tally.WORKS.size()];
  private double refusedShare;

  void report(Work work, double urgency) {
    reported[work.ordinal()] = Math.clamp(urgency, 0, 1);
  }

  void note(Debt debt, long nowNanos) {
    debts.put(debt.kind(), debt);
    noteExcess(debt, nowNanos);
    for (Work work : Tally.WORKS) {
      double pressure = 0;
      for (Debt each : debts.values()) {
        pressure = Math.max(pressure, each.kind().isPaidBy(work) ? each.pressure() : 0);
      }
      pressures[work.ordinal()] = pressure;
    }
    refusedShare = debts.values().stream().mapToDouble(this::refusedFor).max().orElse(0);
  }

  /** Of the most pressing debt that this work pays. */
  double pressure(Work work) {
    return pressures[work.ordinal()];
  }

  double urgency(Work work) {
    return Math.max(reported[work.ordinal()], MOST_URGENCY * pressure(work));
  }

  /** From 0 to 1. It settles where the work keeps up. */
  double refusedShare() {
    return refusedShare;
  }

  private void noteExcess(Debt debt, long nowNanos) {
    Excess last = excesses.get(debt.kind());
    if (debt.sizeShare() < 1 || !debt.kind().growsOnlyByWrites()) {
      excesses.remove(debt.kind());
    } else if (last == null) {
      excesses.put(debt.kind(), new Excess(nowNanos, debt.sizeShare()));
    } else {
      boolean inGrace = nowNanos - last.sinceNanos < GRACE_NANOS;
      double least = inGrace ? debt.sizeShare() : Math.min(last.leastShare, debt.sizeShare());
      excesses.put(debt.kind(), new Excess(last.sinceNanos, least));
    }
  }

  private double refusedFor(Debt debt) {
    Excess excess = excesses.get(debt.kind());
    double growth = excess == null ? 0 : debt.sizeShare() / excess.leastShare;
    return Math.clamp((growth - FREE_GROWTH) / (MOST_GROWTH - FREE_GROWTH), 0, 1);
  }
}
