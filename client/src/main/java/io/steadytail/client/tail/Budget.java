package io.steadytail.client.tail;

/**
 * A token bucket that holds extra requests to a share of operations.
 *
 * <p>It saves up one second's earnings, so ten seconds at a steady rate spend at most 1.1 times the
 * share. Half of that is a reserve, which routine spending leaves for an emergency.
 */
public final class Budget {
  private static final long SECOND = 1_000_000_000;

  private final double share;
  private final double leastCapacity;
  private final double allowancePerSecond;

  private double tokens;
  private double capacity;
  private long earnings;
  private long countedSinceNanos;

  private Budget(double share, double leastCapacity, double allowancePerSecond, long now) {
    this.share = share;
    this.leastCapacity = leastCapacity;
    this.allowancePerSecond = allowancePerSecond;
    tokens = leastCapacity;
    capacity = leastCapacity;
    countedSinceNanos = now;
  }

  /** Under 5% of reads, savings included. */
  public static Budget forHedges(long now) {
    return new Budget(0.045, 8, 0, now);
  }

  /** The allowance lets a quiet client get through a lossy network. */
  public static Budget forRetries(long now) {
    return new Budget(0.03, 64, 32, now);
  }

  /** For putting slow operations into words, which must not add to an overload. */
  public static Budget forAccounts(long now) {
    return new Budget(0, 512, 512, now);
  }

  public void earn(long now) {
    earnings++;
    refresh(now);
    tokens = Math.min(capacity, tokens + share);
  }

  /** Whether there is more than the reserve. */
  public boolean hasSpare() {
    return tokens - 1 >= capacity / 2;
  }

  /** Spends a token if there is one, from the reserve if need be. */
  public boolean trySpend(long now) {
    refresh(now);
    if (tokens < 1) {
      return false;
    }
    tokens--;
    return true;
  }

  private void refresh(long now) {
    if (now - countedSinceNanos >= SECOND) {
      double seconds = (now - countedSinceNanos) / (double) SECOND;
      capacity = Math.max(leastCapacity, share * (double) earnings / seconds);
      tokens = Math.min(capacity, tokens + allowancePerSecond * seconds);
      earnings = 0;
      countedSinceNanos = now;
    }
  }
}
