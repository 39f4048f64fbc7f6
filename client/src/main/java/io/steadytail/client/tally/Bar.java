package io.steadytail.client.tally;

import io.steadytail.core.Version;
import org.jspecify.annotations.Nullable;

/**
 * The least version that a conditional write may start from (C3). Its result ranks just above that
 * start, so an earlier plain write with a higher version would undo it on turning up later.
 *
 * <p>Of any two voters, one holds or has reserved each such version. So the first two replies of
 * any of its reads give a bar that is high enough, and it may keep the lowest.
 */
public final class Bar {
  private @Nullable Version least;

  /** Takes the first two votes of a read that combine. */
  public void lowerTo(ReadTally tally) {
    Version known = tally.highestKnown();
    least = least != null && known.isAtLeast(least) ? least : known;
  }

  public boolean isReachedBy(Version version) {
    return least != null && version.isAtLeast(least);
  }
}
