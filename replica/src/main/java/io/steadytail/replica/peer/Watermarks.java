package io.steadytail.replica.peer;

import io.steadytail.protocol.feed.WriteGate;

/**
 * What a replica saves of the versions that writes reserve (R1), of the last accepted loss, of the
 * feed's consumers, and of who may write (R16). All only rise, and spread.
 *
 * @param gate comes first, so that until it is raised the hash is that of older releases
 * @param ceiling no counter above it has been reserved, so a start resumes from here
 * @param lapsed a coordinator's store at or below this counter is refused
 */
public record Watermarks(
    WriteGate gate, long ceiling, long lapsed, AcceptedLoss loss, Consumers consumers) {
  public static final Watermarks FIRST = new Watermarks(0, 0);

  /** Data from before reservations took its counters from clocks, which pass this in 2039. */
  public static final Watermarks ABOVE_TIMED_COUNTERS = new Watermarks(1L << 47, 0);

  public Watermarks(long ceiling, long lapsed) {
    this(ceiling, lapsed, AcceptedLoss.NONE);
  }

  public Watermarks(long ceiling, long lapsed, AcceptedLoss loss) {
    this(WriteGate.FIRST, ceiling, lapsed, loss, Consumers.NONE);
  }

  public static Watermarks of(Consumers consumers) {
    return new Watermarks(WriteGate.FIRST, 0, 0, AcceptedLoss.NONE, consumers);
  }

  public static Watermarks of(WriteGate gate) {
    return new Watermarks(gate, 0, 0, AcceptedLoss.NONE, Consumers.NONE);
  }

  public Watermarks withoutGate() {
    return new Watermarks(WriteGate.FIRST, ceiling, lapsed, loss, consumers);
  }

  public Watermarks inheriting(Watermarks peer) {
    return new Watermarks(
        gate.orLater(peer.gate),
        Math.max(ceiling, peer.ceiling),
        Math.max(lapsed, peer.lapsed),
        loss.orLater(peer.loss),
        consumers.inheriting(peer.consumers));
  }
}
