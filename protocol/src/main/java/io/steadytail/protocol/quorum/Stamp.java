package io.steadytail.protocol.quorum;

/**
 * The circumstances in which a replica voted.
 *
 * <p>A replica votes only if its own placement makes it a voter. So any two nodes whose stamps
 * combine are a quorum, however old the coordinator's map is.
 *
 * @param loss a digest of the replica's record of the partition's last loss (R11), or {@link
 *     #NO_LOSS}. Only a read's vote and a promise carry it. Replicas may record one loss
 *     differently
 */
public record Stamp(int epoch, long fence, int era, long loss) {
  /** Also what a release without such digests shows. */
  public static final long NO_LOSS = 0;

  /**
   * Every loss moves a partition at least so many eras past those of the copies that are left. That
   * is far more than a request outlasts, and than one holder's era lags behind another's.
   */
  public static final int LEAST_LEAP = 1 << 10;

  public Stamp(int epoch, long fence, int era) {
    this(epoch, fence, era, NO_LOSS);
  }

  public Stamp withFence(long other) {
    return new Stamp(epoch, other, era, loss);
  }

  public Stamp withLoss(long other) {
    return new Stamp(epoch, fence, era, other);
  }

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

  /**
   * Whether the partition may have had a loss since a read (R11). The copies that were left may
   * have been behind the read, so half a leap counts, and so does a step back.
   *
   * @param readEra the lowest among the read's replies
   */
  public static boolean suggestsALoss(int replicaEra, int readEra) {
    return replicaEra - readEra >= LEAST_LEAP / 2 || replicaEra < readEra - 1;
  }
}
