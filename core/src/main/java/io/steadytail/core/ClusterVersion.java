package io.steadytail.core;

/**
 * The cluster versions, and what each turns on. A link's version is counted in the same numbers.
 *
 * <p>To add one, give it a constant here and raise {@link #NEWEST}. Whatever it brings stays off
 * until a node runs at that version, and is never sent on a link of a lower one. A release keeps
 * the version of the release before it, so that the two work together. See
 * docs/internals/contributing.md.
 */
public final class ClusterVersion {
  /**
   * Release 0.4.0: strings, Protobuf between nodes, data format 5 and control files of format 3.
   */
  public static final int FIRST = 1;

  /** Also release 0.4.0: hashes, sets, sorted sets and {@code WATCH}. */
  public static final int TYPES = 2;

  /** Also release 0.4.0: the change feed, and its consumers in partitions' saved states. */
  public static final int FEED = 3;

  /** Release 0.5.0: the corrected rules that a node of 0.4.0 can't safely run beside. */
  public static final int REVISED_RULES = 4;

  /** Release 0.6.0: every message, rule and format that a node of 0.5.0 can't safely ignore. */
  public static final int RELEASE_0_6 = 5;

  /**
   * The lowest that this release's links can run at. For clusters that are still below it, see
   * {@link VersionRange#canRun}.
   */
  public static final int OLDEST = REVISED_RULES;

  /** What {@code upgrade finish} raises a cluster of this release to. */
  public static final int NEWEST = RELEASE_0_6;

  private ClusterVersion() {}
}
