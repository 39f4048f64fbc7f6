package io.steadytail.replica.peer;

import io.steadytail.protocol.quorum.Stamp;

/**
 * What a replica knows of purging (R7, R8).
 *
 * <p>Invariant: a copy that is clean in an era holds no version whose tombstone may go in that era
 * or an earlier one, whether or not it has gone yet. Unless it is an old copy, each failed write
 * that it holds is one that the members still hold or wait for.
 *
 * @param spared by how many eras the last purge of tombstones is before {@code purged}. It comes
 *     first, so that while it is zero the hash is that of release 0.4.0
 * @param admission stores based on replies more than one era before it are refused
 * @param clean the last era that it entered while it took part in purging, or was sifted in
 * @param purged the era of the last purge that it knows of
 * @param floor every new write must exceed it. It is at least {@code settled}
 * @param settled the floor of the last purge, which every write in flight exceeds (C9), or zero
 * @param forgotten no tombstone above it is gone. Every write that some member lacks exceeds it, or
 *     follows a version that the member holds
 */
public record Eras(
    int spared, int admission, int clean, int purged, long floor, long settled, long forgotten) {
  public static final Eras FIRST = new Eras(0, 0, 0, 0, 0, 0);

  /**
   * An old copy counts as having missed every purge, so nobody takes from it until it is sifted.
   */
  private static final int OLD_COPY = -1;

  public Eras(int admission, int clean, int purged, long floor, long settled, long forgotten) {
    this(0, admission, clean, purged, floor, settled, forgotten);
  }

  /** The era of the last purge that took more than records. The feed goes by it (R15). */
  public int tombstonesPurged() {
    return purged - spared;
  }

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
        Math.max(purged, peer.purged) - Math.max(tombstonesPurged(), peer.tombstonesPurged()),
        Math.max(admission, peer.admission),
        clean,
        Math.max(purged, peer.purged),
        Math.max(floor, peer.floor),
        Math.max(settled, peer.settled),
        Math.max(forgotten, peer.forgotten));
  }

  public Eras withClean(int era) {
    return new Eras(spared, admission, era, purged, floor, settled, forgotten);
  }

  public Eras next() {
    return new Eras(spared, admission + 1, admission + 1, purged, floor, settled, forgotten);
  }

  public Eras withFloor(long higher) {
    return new Eras(spared, admission, clean, purged, Math.max(floor, higher), settled, forgotten);
  }

  public Eras purging(int era, long settledFloor) {
    return inheriting(new Eras(0, 0, era, 0, settledFloor, 0));
  }

  /** The same for a purge that leaves the tombstones. To all but the feed it is like any other. */
  public Eras purgingRecords(int era, long settledFloor) {
    return inheriting(new Eras(era, 0, 0, era, 0, settledFloor, 0));
  }

  public Eras forgetting(long counter) {
    return new Eras(spared, admission, clean, purged, floor, settled, Math.max(forgotten, counter));
  }
}
