package io.steadytail.protocol.quorum;

/**
 * The circumstances in which a replica voted.
 *
 * <p>A replica votes only if its own placement makes it a voter. So any two nodes whose stamps
 * combine are a quorum, however old the coordinator's map is.
 */
public record Stamp(int epoch, long fence, int era) {
  /** Whether two replies may count together (R5, R6 and R7). */
  public boolean combinesWith(Stamp other) {
    return epoch == other.epoch && fence == other.fence && Math.abs(era - other.era) <= 1;
  }

  /** Whether the replica would take a store that is based on replies of that era (R7). */
  public boolean admits(int storeEra) {
    return admits(era, storeEra);
  }

  public static boolean admits(int replicaEra, int storeEra) {
    return storeEra >= replicaEra - 1;
  }
}
