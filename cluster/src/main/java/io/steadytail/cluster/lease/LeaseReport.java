package io.steadytail.cluster.lease;

/**
 * What a node tells operators of leases.
 *
 * @param inForce whether it has one that lets it vote
 * @param givenUp the digest of the disks that its map has given up
 * @param clearInMillis how long those may still have leases, or {@link #UNSETTLED}
 * @param longestLifeMillis how long any lease can last
 */
public record LeaseReport(
    boolean inForce, long givenUp, long clearInMillis, long longestLifeMillis) {
  /** They may still be granted new ones. */
  public static final long UNSETTLED = -1;
}
