package io.steadytail.cluster.lease;

import java.time.Duration;

/**
 * The lease's times.
 *
 * @param length of a fresh lease. It should outlast a rebuild of the map, and be the same on every
 *     node
 * @param tick how often a node that needs a lease asks for one
 * @param timeForCalls how long the cluster gets to call nodes that it gave up by force
 */
public record LeaseTerms(Duration length, Duration tick, Duration timeForCalls) {
  public static LeaseTerms defaults() {
    return new LeaseTerms(Duration.ofMinutes(2), Duration.ofMillis(200), Duration.ofSeconds(3));
  }

  public LeaseTerms withLength(Duration other) {
    return new LeaseTerms(other, tick, timeForCalls);
  }

  /** After this a lease has ended, though its holder's clocks run up to a tenth slower. */
  Duration longestLife() {
    return withSlack(length);
  }

  /** Whether all grants of a lease with this much left were given within the last nanoseconds. */
  boolean isGrantedWithin(long millisLeft, long nanos) {
    return millisLeft > 0 && withSlack(length.minusMillis(millisLeft)).toNanos() < nanos;
  }

  private static Duration withSlack(Duration measured) {
    return measured.plus(measured.dividedBy(8));
  }
}
