package io.steadytail.protocol.map;

/**
 * The high half of a map's version, which rises when the map is rebuilt from the nodes' copies
 * after its Raft group was lost.
 *
 * <p>Its own top bits are the <i>lineage</i>, which rises when a loss is accepted by force. So
 * whoever prefers the newer of two maps also prefers the higher lineage (R13).
 */
public final class Generation {
  /** The first few lineages leave a version exact as a double, which metrics are. */
  private static final int LINEAGE_SHIFT = 50;

  private Generation() {}

  public static int lineageOf(long version) {
    return (int) (version >>> LINEAGE_SHIFT);
  }

  /** The first version of the lineage after this version's. */
  public static long afterLineage(long version) {
    return (long) (lineageOf(version) + 1) << LINEAGE_SHIFT | 1;
  }

  public static int of(long version) {
    return (int) (version >>> 32);
  }

  /** The version of a map that is rebuilt from maps of at most this one. */
  public static long after(long version) {
    return (long) (of(version) + 1) << 32 | 1;
  }
}
