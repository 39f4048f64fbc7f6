package io.steadytail.replica.chain;

/** What a shard's homes have lately seen of their peers. It affects speed, and never an answer. */
final class Habits {
  /** A second whose clock is further ahead costs each timed change one more offer. */
  static final long MOST_LEAD_MILLIS = 8;

  private static final long LEAST_HEDGE_NANOS = 2_000_000;
  private static final long SHUN_NANOS = 50_000_000;

  /** So that about one timed draft in a hundred comes too late for a lead of 2 or 3 ms. */
  private static final double LEAD_KEPT = 1 - 1.0 / 256;

  private long offerNanos;
  private long storeNanos;
  private double leadMillis;
  private int shunned;
  private long shunnedUntilNanos;
  private boolean shuns;

  void noteOffer(long nanos) {
    offerNanos += (nanos - offerNanos) / 8;
  }

  /** How long a second has lately taken to answer. */
  long offerNanos() {
    return offerNanos;
  }

  void noteStore(long nanos) {
    storeNanos += (nanos - storeNanos) / 8;
  }

  /** How long a decided entry has lately taken to reach two disks. */
  long storeNanos() {
    return storeNanos;
  }

  long hedgeNanos() {
    return Math.max(3 * offerNanos, LEAST_HEDGE_NANOS);
  }

  /** The node was late, abstained, or disputed the time. */
  void shun(int node, long now) {
    shuns = true;
    shunned = node;
    shunnedUntilNanos = now + SHUN_NANOS;
  }

  boolean shuns(int node, long now) {
    return shuns && node == shunned && now - shunnedUntilNanos < 0;
  }

  /** How far a draft's time is put ahead, so that the second's clock has not passed it (S16). */
  long leadMillis() {
    return Math.round(leadMillis);
  }

  void noteInTime() {
    leadMillis *= LEAD_KEPT;
  }

  void noteBehind(long millis) {
    if (millis > 0 && leadMillis + millis <= MOST_LEAD_MILLIS) {
      leadMillis++;
    }
  }
}
