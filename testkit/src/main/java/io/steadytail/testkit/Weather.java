package io.steadytail.testkit;

/**
 * How a {@link SimNetwork} treats each message.
 *
 * @param loss the chance that it vanishes, with the connection none the wiser
 * @param duplication the chance that it arrives twice
 * @param straggling the chance that it is held for up to {@code maxStraggleNanos}, while later ones
 *     pass it; the others keep their order
 */
public record Weather(
    long minDelayNanos,
    long maxDelayNanos,
    double loss,
    double duplication,
    double straggling,
    long maxStraggleNanos) {
  /** Everything arrives once, in order, within 50 to 150 microseconds. */
  public static final Weather CALM = new Weather(50_000, 150_000, 0, 0, 0, 0);

  public Weather withDelay(long minNanos, long maxNanos) {
    return new Weather(minNanos, maxNanos, loss, duplication, straggling, maxStraggleNanos);
  }

  public Weather withLoss(double chance) {
    return new Weather(
        minDelayNanos, maxDelayNanos, chance, duplication, straggling, maxStraggleNanos);
  }

  public Weather withDuplication(double chance) {
    return new Weather(minDelayNanos, maxDelayNanos, loss, chance, straggling, maxStraggleNanos);
  }

  public Weather withReordering(double chance, long maxNanos) {
    return new Weather(minDelayNanos, maxDelayNanos, loss, duplication, chance, maxNanos);
  }
}
