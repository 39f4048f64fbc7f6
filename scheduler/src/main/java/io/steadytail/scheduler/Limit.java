package io.steadytail.scheduler;

/**
 * What is believed of one limit of the disk, such as its read operations a second.
 *
 * <p>Meeting a limit costs a stall, and a stall may be mere noise. So a limit that was met once is
 * soon tested again, and each time that it is found in the same place it is left alone for longer.
 */
final class Limit {
  private static final double SAME_PLACE = 0.2;
  private static final double FIRST_REST_SECONDS = 10;
  private static final double LONGEST_REST_SECONDS = 600;

  /** Pressing debt is worth a stall this often, in case the limit has been raised. */
  private static final double URGENT_REST_SECONDS = 30;

  private static final double PROBE_GROWTH = 1.005;

  /** A limit that was met once may be noise, which must not hold pressing work back for long. */
  private static final double DOUBTED_REST_SECONDS = 2;

  private static final double DOUBTED_PROBE_GROWTH = 1.015;

  /** A calm second this far beyond the limit shows that it is gone. */
  private static final double DISPROVED = 1.2;

  private double found;
  private double assumed;
  private int sightings;
  private double restedSeconds;

  boolean isKnown() {
    return sightings > 0;
  }

  boolean isConfirmed() {
    return sightings > 1;
  }

  boolean isNear(double rate) {
    return isKnown() && Math.abs(rate - found) <= SAME_PLACE * found;
  }

  /** Where it was last met. */
  double found() {
    return found;
  }

  /** The same, but higher during a probe. */
  double assumed() {
    return assumed;
  }

  void recall(double rate) {
    found = rate;
    assumed = rate;
    sightings = 3;
  }

  /**
   * @param sustained whether the disk has been saturated for long enough to leave no doubt
   */
  void met(double rate, boolean sustained) {
    boolean samePlace = isNear(rate);
    if (!samePlace) {
      sightings = 1;
    } else if (assumed > found) {
      sightings++;
    }
    sightings = Math.max(sightings, sustained ? 2 : 1);
    // A burst can pass a cap for a moment, so the lower of two brief sightings is the truer.
    found = samePlace && !sustained ? Math.min(found, rate) : rate;
    assumed = found;
    restedSeconds = 0;
  }

  /**
   * Notes a window without trouble.
   *
   * @param binding whether this limit is what held background work back
   */
  void calm(double rate, boolean binding, boolean urgent, double seconds) {
    if (!isKnown()) {
      return;
    }
    restedSeconds += binding ? seconds : 0;
    double rest = FIRST_REST_SECONDS * StrictMath.pow(3, sightings - 1);
    if (binding && urgent && !isConfirmed() && restedSeconds > DOUBTED_REST_SECONDS) {
      assumed *= DOUBTED_PROBE_GROWTH;
    } else if (binding
        && restedSeconds > Math.min(rest, urgent ? URGENT_REST_SECONDS : LONGEST_REST_SECONDS)) {
      assumed *= PROBE_GROWTH;
    }
    assumed = Math.max(assumed, rate);
    if (rate > DISPROVED * found) {
      sightings = 0;
    }
  }
}
