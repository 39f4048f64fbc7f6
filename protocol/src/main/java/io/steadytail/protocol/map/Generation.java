package io.steadytail.protocol.map;

/**
 * The high half of a map's version, which rises when the map is rebuilt from the nodes' copies
 * after its Raft group was lost.
 */
public final class Generation {
  private Generation() {}

  public static int of(long version) {
    return (int) (version >>> 32);
  }

  /** The version that a node gives its own copy while a generation is being set up. */
  public static long provisionalVersion(int generation) {
    return (long) generation << 32;
  }

  /** Whether nodes may hold different maps under this version. */
  public static boolean isProvisional(long version) {
    return (int) version == 0;
  }
}
