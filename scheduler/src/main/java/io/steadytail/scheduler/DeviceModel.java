package io.steadytail.scheduler;

import io.steadytail.core.Spell;
import java.util.EnumMap;
import java.util.Map;

/**
 * Learns the disk's limits from the stalls that they cause.
 *
 * <p>A cap gives no warning: latency is flat until an interval's allowance is spent, and then all
 * operations in that direction wait for the next interval. Noise stalls the disk too, and must not
 * be taken for a cap. So a stall counts only if it is sustained while operations still complete, or
 * if it hits one direction alone just as background work pushes that to a new height.
 */
final class DeviceModel {
  /** Background work fills a limit up to here. The rest is for the foreground's bursts. */
  private static final double FILL = 0.8;

  /** Writes at their floor go up to here. For reads, see {@link ReadLimit}. */
  private static final double URGENT_FILL = 0.9;

  private static final int HISTORY_WINDOWS = 10;
  private static final int SUSTAINED_WINDOWS = 5;
  private static final double SATURATED_SHARE = 0.2;

  /** The usual rate is a mean over about ten seconds, and a new height is this far above it. */
  private static final double USUAL_WEIGHT = 0.01;

  private static final double NEW_HEIGHT = 1.15;

  private static final double PEAK_DECAY = 0.9995;

  /** Operations this large meet a byte limit long before an operation limit. */
  private static final double LARGE_OP_BYTES = 12 * 1024;

  /** And these the other way round. */
  private static final double SMALL_OP_BYTES = 4 * 1024;

  private final Limit[] limits = {new Limit(), new Limit(), new Limit(), new Limit()};
  private final double[][] history = new double[limits.length][HISTORY_WINDOWS];
  private final Rates calmPeak = new Rates(0);
  private final Rates usual = new Rates(0);
  private final Spell[] saturation = forEachDirection(SUSTAINED_WINDOWS - 1, 3);
  private final Spell[] stalls = forEachDirection(0, SUSTAINED_WINDOWS);
  private long windows;

  /**
   * @param spent what background work has lately used in a second
   * @param allowed what it was allowed
   */
  void observe(
      Tally window, double seconds, Rates foreground, Rates spent, Rates allowed, boolean urgent) {
    for (Resource resource : Resource.DISK) {
      history[resource.ordinal()][(int) (windows % HISTORY_WINDOWS)] =
          window.usedInAll(resource) / seconds;
    }
    windows++;
    for (Direction direction : Direction.values()) {
      trackSaturation(direction, window);
      Resource[] pair = {direction.ops, direction.bytes};
      boolean pushing = isPushing(pair[0], spent, allowed) || isPushing(pair[1], spent, allowed);
      boolean large = recent(direction.bytes) > LARGE_OP_BYTES * recent(direction.ops);
      boolean small = recent(direction.bytes) < SMALL_OP_BYTES * recent(direction.ops);
      for (Resource resource : pair) {
        double rate = recent(resource);
        usual.add(resource, USUAL_WEIGHT * (rate - usual.get(resource)));
        if (!isHit(direction, window)) {
          if (!hasLatelyStalled(direction)) {
            calmPeak.set(resource, Math.max(rate, PEAK_DECAY * calmPeak.get(resource)));
            boolean binding = spent.get(resource) >= 0.7 * room(resource, foreground);
            limit(resource).calm(rate, binding, urgent, seconds);
          }
        } else if (rate > 0 && !(resource == direction.ops ? large : small)) {
          boolean alone = !window.hasStalled(direction.other());
          if (isSaturated(direction)) {
            limit(resource).met(rate, true);
            calmPeak.set(resource, rate);
          } else if (alone && pushing && isHigh(resource, rate)) {
            limit(resource).met(rate, false);
          }
        }
      }
    }
  }

  /** Whether more has been asked of a direction than it can do, for some time. */
  boolean isSaturated(Direction direction) {
    return saturation[direction.ordinal()].hasLasted(windows);
  }

  /** Whether a direction has been blocked in the last half second. */
  boolean hasLatelyStalled(Direction direction) {
    return stalls[direction.ordinal()].isOn(windows);
  }

  /** What background work may use in a second without nearing the limit. */
  double room(Resource resource, Rates foreground) {
    return Resource.DISK.contains(resource) && limit(resource).isKnown()
        ? Math.max(0, FILL * limit(resource).assumed() - foreground.get(resource))
        : Buckets.UNLIMITED;
  }

  /** Whether a limit has been met only once. */
  boolean isDoubted(Resource resource) {
    return Resource.DISK.contains(resource) && !limit(resource).isConfirmed();
  }

  /** What all floors together may come to. Urgent work takes a share even from the foreground. */
  double roomForFloors(Resource resource, Rates foreground, double urgency) {
    double limit = confirmed(resource);
    return Math.max(URGENT_FILL * limit - foreground.get(resource), owedShare(urgency) * limit);
  }

  /** How much of a limit background work gets when clients want all of it. */
  static double owedShare(double urgency) {
    return 0.03 + 0.27 * urgency * urgency;
  }

  /** A limit in a second, or {@link Buckets#UNLIMITED} until it has been met twice. */
  double confirmed(Resource resource) {
    return Resource.DISK.contains(resource) && limit(resource).isConfirmed()
        ? limit(resource).assumed()
        : Buckets.UNLIMITED;
  }

  Map<Resource, Long> limits(boolean onlyConfirmed) {
    Map<Resource, Long> known = new EnumMap<>(Resource.class);
    for (Resource resource : Resource.DISK) {
      if (onlyConfirmed ? limit(resource).isConfirmed() : limit(resource).isKnown()) {
        known.put(resource, Math.round(limit(resource).found()));
      }
    }
    return known;
  }

  void recall(Map<Resource, Long> known) {
    known.forEach((resource, rate) -> limit(resource).recall((double) rate));
  }

  private void trackSaturation(Direction direction, Tally window) {
    stalls[direction.ordinal()].note(isHit(direction, window), windows);
    boolean blocked = window.blockedShare(direction) >= SATURATED_SHARE;
    // A disk that completes nothing is frozen, which says nothing of how much is asked of it.
    if (!blocked || window.usedInAll(direction.ops) > 0 || isSaturated(direction)) {
      saturation[direction.ordinal()].note(blocked, windows);
    }
  }

  private static Spell[] forEachDirection(int lasting, int memory) {
    return new Spell[] {new Spell(lasting, memory), new Spell(lasting, memory)};
  }

  /** A short stall says something about the disk only if the cores were not crowded as well. */
  private static boolean isHit(Direction direction, Tally window) {
    return window.blockedShare(direction) > 0
        || (window.hasStalled(direction) && window.slowWaits(Wait.LOOP_LAG) == 0);
  }

  private boolean isHigh(Resource resource, double rate) {
    return rate >= 0.9 * calmPeak.get(resource)
        && (rate >= NEW_HEIGHT * usual.get(resource) || limit(resource).isNear(rate));
  }

  private static boolean isPushing(Resource resource, Rates spent, Rates allowed) {
    return spent.get(resource) >= 0.5 * allowed.get(resource);
  }

  /** The mean over a second, since a cap lets shorter bursts exceed it. */
  private double recent(Resource resource) {
    double sum = 0;
    for (double rate : history[resource.ordinal()]) {
      sum += rate;
    }
    return sum / HISTORY_WINDOWS;
  }

  private Limit limit(Resource resource) {
    return limits[resource.ordinal()];
  }
}
