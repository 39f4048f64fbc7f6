package io.steadytail.cluster.wire;

import io.steadytail.core.VersionRange;

/**
 * Where a node stands in an upgrade.
 *
 * @param range the cluster versions that its release can run at
 * @param inUse the one that it runs at
 * @param pledged its folder refuses any release that lacks this one
 */
public record VersionState(VersionRange range, int inUse, int pledged) {}
