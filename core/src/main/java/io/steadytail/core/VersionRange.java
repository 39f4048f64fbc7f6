package io.steadytail.core;

import org.jspecify.annotations.Nullable;

/** The {@link ClusterVersion}s that a release can run at, or that both ends of a link can. */
public record VersionRange(int oldest, int newest) {
  /** Tests of upgrades set the property, to have a real process stand in for a later release. */
  public static final VersionRange OF_THIS_RELEASE =
      new VersionRange(
          ClusterVersion.OLDEST,
          Integer.getInteger("steadytail.test.newestVersion", ClusterVersion.NEWEST));

  public VersionRange {
    if (oldest < ClusterVersion.FIRST || newest < oldest) {
      throw new IllegalArgumentException("there are no versions from " + oldest + " to " + newest);
    }
  }

  public boolean includes(int version) {
    return version >= oldest && version <= newest;
  }

  /**
   * Whether a release with these versions can run a cluster, or open a folder, of that version.
   *
   * <p>Those below {@link ClusterVersion#REVISED_RULES} count as that one. No link leads to a
   * release that lacks it, so such a node only seems down. And the rules that would harm one
   * through a third node stay off until the upgrade is finished.
   */
  public boolean canRun(int clusterVersion) {
    return includes(clusterVersion)
        || (clusterVersion < ClusterVersion.REVISED_RULES
            && includes(ClusterVersion.REVISED_RULES));
  }

  /** Null if there are none. */
  public @Nullable VersionRange sharedWith(VersionRange other) {
    int low = Math.max(oldest, other.oldest);
    int high = Math.min(newest, other.newest);
    return low > high ? null : new VersionRange(low, high);
  }

  /** For messages: "version 1" or "versions 1 to 2". */
  public String describe() {
    return oldest == newest ? "version " + oldest : "versions " + oldest + " to " + newest;
  }
}
