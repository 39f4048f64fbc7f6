package io.steadytail.replica.peer;

/**
 * What a replica saves of the versions that writes reserve (R1), of the last accepted loss, and of
 * the feed's consumers. All only rise, and spread.
 *
 * @param ceiling no counter above it has been reserved, so a start resumes from here
 * @param lapsed a coordinator's store at or below this counter is refused
 */
public record Watermarks(long ceiling, long lapsed, AcceptedLoss loss, Consumers consumers) {
  public static final Watermarks FIRST = new Watermarks(0, 0);

  /** Data from before reservations took its counters from clocks, which pass this in 2039. */
  public static final Watermarks ABOVE_TIMED_COUNTERS = new Watermarks(1L << 47, 0);

  public Watermarks(long ceiling, long lapsed) {
    this(ceiling, lapsed, AcceptedLoss.NONE);
  }

  public Watermarks(long ceiling, long lapsed, AcceptedLoss loss) {
    this(ceiling, lapsed, loss, Consumers.NONE);
  }

  public static Watermarks of(Consumers consumers) {
    return new Watermarks(0, 0, AcceptedLoss.NONE, consumers);
  }

  public Watermarks inheriting(Watermarks peer) {
    return new Watermarks(
        Math.max(ceiling, peer.ceiling),
        Math.max(lapsed, peer.lapsed),
        loss.orLater(peer.loss),
        consumers.inheriting(peer.consumers));
  }
}
