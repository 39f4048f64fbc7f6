package io.steadytail.protocol.change;

import io.steadytail.core.Version;
import io.steadytail.protocol.quorum.Stamp;
import java.util.Collections;
import java.util.List;

/**
 * What a read found, by which a later write can tell that the key has not changed since. Any write
 * gives a key a higher version, so one that was changed and changed back is noticed.
 *
 * @param era the lowest among the read's replies
 * @param losses the {@link Stamp#loss} of two of those replies
 */
public record Watch(Version version, boolean exists, int era, List<Long> losses) {
  public Watch(Version version, boolean exists, int era) {
    this(version, exists, era, List.of());
  }

  /**
   * Whether nothing was written between the read and this state. If that can't be known, no.
   *
   * @param lossesNow those of two votes on this state
   */
  public boolean isStill(Version now, boolean existsNow, int eraNow, List<Long> lossesNow) {
    // Any two pairs share a replica. Eras alone can recur, as when old copies are adopted twice.
    boolean anotherLoss = !losses.isEmpty() && Collections.disjoint(losses, lossesNow);
    if (anotherLoss || Stamp.suggestsALoss(eraNow, era)) {
      // A conditional write counts on from its base, so it takes the version of one that was lost.
      return false;
    }
    if (exists || existsNow) {
      return exists && existsNow && now.equals(version);
    }
    // A key that was made and deleted has left a newer tombstone, which lasts for two eras (R7).
    boolean sameTombstone = now.equals(version) && !now.equals(Version.ABSENT);
    return sameTombstone || (version.isAtLeast(now) && Stamp.admits(eraNow, era));
  }
}
