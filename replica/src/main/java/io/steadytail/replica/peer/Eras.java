package io.steadytail.replica.peer;

import io.steadytail.protocol.quorum.Stamp;

/**
 * What a replica knows of purging (R7, R8).
 *
 * <p>Invariant: a copy that is clean in an era holds no version whose tombstone may go in that era
 * or an earlier one, whether or not it has gone yet. Unless it is an old copy, each failed write
 * that it holds is one that the members still hold or wait for.
 *
 * @param admission stores based on replies more than one era before it are refused
 * @param clean the last era that it entered while it took part in purging, or was sifted in
 * @param purged the era of the last purge that it knows of
 * @param floor every new write must exceed it. It is at least {@code settled}
 * @param settled the floor of the last purge, which every write in flight exceeds (C9), or zero
 * @param forgotten no tombstone above it is gone. Every write that some member lacks exceeds it, or
 *     follows a version that the member holds
 */
public record Eras(int admission, int clean, int purged, long floor, long settled, long forgotten) {
  public static final Eras FIRST = new Eras(0, 0, 0, 0, 0, 0);

  /**
   * An old copy counts as having missed every purge, so nobody takes from it until it is sifted.
   */
  private static final int OLD_COPY = -1;

  /** To be inherited: it raises only the admission era. */
  static Eras admitting(int era) {
    return new Eras(era, 0, 0, 0, 0, 0);
  }

  /** Whether the copy may hold values whose tombstones are gone elsewhere. */
  public boolean missedPurge() {
    return clean < purged;
  }

  /** Whether it may also hold failed writes that the others have gone on without (R1). */
  public boolean isOldCopy() {
    return clean == OLD_COPY;
  }

  public Eras ofOldCopy() {
    return withClean(OLD_COPY);
  }

  /** False after a purge by a release that settled no floor, until the next purge (C9). */
  public boolean hasSettledItsPurges() {
    return purged == 0 || settled > 0;
  }

  /** At or above the counter of every purged version. The floor may be far ahead of it. */
  public long purgedUpTo() {
    return hasSettledItsPurges() ? settled : floor;
  }

  public boolean admits(int era) {
    return Stamp.admits(admission, era);
  }

  /** Takes on everything that a peer knows. Being clean can't be inherited. */
  public Eras inheriting(Eras peer) {
    return new Eras(
        Math.max(admission, peer.admission),
        clean,
        Math.max(purged, peer.purged),
        Math.max(floor, peer.floor),
        Math.max(settled, peer.settled),
        Math.max(forgotten, peer.forgotten));
  }

  public Eras withClean(int era) {
    return new Eras(admission, era, purged, floor, settled, forgotten);
  }

  public Eras next() {
    return new Eras(admission + 1, admission + 1, purged, floor, settled, forgotten);
  }

  public Eras withFloor(long higher) {
    return new Eras(admission, clean, purged, Math.max(floor, higher), settled, forgotten);
  }

  public Eras purging(int era, long settledFloor) {
    return new Eras(
        admission, clean, Math.max(purged, era), floor, Math.max(settled, settledFloor), forgotten);
  }

  public Eras forgetting(long counter) {
    return new Eras(admission, clean, purged, floor, settled, Math.max(forgotten, counter));
  }
}
