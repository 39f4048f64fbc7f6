package io.steadytail.cluster.lead;

import io.steadytail.core.pace.Strain;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * How many moves a second may take one of their steps on each node.
 *
 * <p>However little it copies, a move costs its holders over a hundred messages and several syncs.
 * Those can't wait for the scheduler, since votes hang on them. So they are spread out here: the
 * pace rises while it holds moves back, and falls with the node's {@link Strain}.
 */
final class MovePace {
  /** However the node fares, it would take part in restoring every partition within this. */
  private static final double RESTORING_SECONDS = 50;

  /** The same for other moves, since an overloaded cluster must still grow. */
  private static final double BALANCING_SECONDS = 100;

  /** The pace while requests are merely slow. */
  private static final double USUAL_SECONDS = 33;

  private static final double LEAST_PER_SECOND = 1;

  private static final double GROWTH_PER_SECOND = 3;
  private static final double FALL_PER_SECOND = 8;

  /** What a node may save up, which is about one change of the map. */
  private static final double SAVINGS_SECONDS = 0.25;

  private record Key(int node, boolean restoresCopy) {}

  private static final class Allowance {
    double perSecond = LEAST_PER_SECOND;
    double steps = 1;
    boolean heldBack;
  }

  private final Map<Key, Allowance> allowances = new HashMap<>();
  private long refilledNanos;

  /** Call it before each round of {@link #tryTake}. */
  void refill(long nowNanos, int partitions, IntFunction<Strain> strains) {
    double seconds = Math.max(0, nowNanos - refilledNanos) / 1e9;
    refilledNanos = nowNanos;
    double growth = StrictMath.pow(GROWTH_PER_SECOND, Math.min(seconds, SAVINGS_SECONDS));
    double fall = StrictMath.pow(FALL_PER_SECOND, -seconds);
    allowances.forEach(
        (key, allowance) -> {
          Strain strain = strains.apply(key.node);
          double aim =
              strain == Strain.OVERLOADED
                  ? 0
                  : strain == Strain.NONE && allowance.heldBack
                      ? partitions
                      : partitions / USUAL_SECONDS;
          double least =
              Math.max(
                  LEAST_PER_SECOND,
                  partitions / (key.restoresCopy ? RESTORING_SECONDS : BALANCING_SECONDS));
          double last = allowance.perSecond;
          double rate = Math.max(least, Math.clamp(aim, last * fall, last * growth));
          allowance.perSecond = rate;
          allowance.steps =
              Math.min(allowance.steps + rate * seconds, Math.max(1, rate * SAVINGS_SECONDS));
          allowance.heldBack = false;
        });
  }

  /** Says whether a step may be taken now, and if so charges it to each of its nodes. */
  boolean tryTake(List<Integer> nodes, boolean restoresCopy) {
    List<Allowance> all =
        nodes.stream()
            .map(node -> new Key(node, restoresCopy))
            .map(key -> allowances.computeIfAbsent(key, _ -> new Allowance()))
            .toList();
    boolean fits = all.stream().allMatch(allowance -> allowance.steps >= 1);
    for (Allowance allowance : all) {
      allowance.steps -= fits ? 1 : 0;
      allowance.heldBack |= !fits;
    }
    return fits;
  }
}
