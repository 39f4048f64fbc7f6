package io.steadytail.client.tally;

import io.steadytail.core.Version;
import io.steadytail.protocol.quorum.Reply.Held;
import io.steadytail.protocol.quorum.Stamp;
import io.steadytail.protocol.quorum.Stamped;
import io.steadytail.protocol.quorum.Time;
import org.jspecify.annotations.Nullable;

/**
 * All that one voter has shown to one read under one stamp.
 *
 * @param sealed the first version that it showed while sealed
 * @param reserved what its first reply showed as reserved
 * @param time from its last reply
 * @param answer its newest reply that lacks nothing that the read must return
 */
record Shown(
    Stamp stamp,
    Version lowest,
    Version highest,
    Version reserved,
    @Nullable Version sealed,
    Time time,
    @Nullable Held answer)
    implements Stamped {

  static Shown of(Held held, boolean whole) {
    Version version = held.version();
    return new Shown(
        held.stamp(),
        version,
        version,
        held.reserved(),
        held.sealed() ? version : null,
        held.time(),
        whole ? held : null);
  }

  Shown then(Held held, boolean whole) {
    Version version = held.version();
    if (!held.stamp().equals(stamp)) {
      // A version's value never changes, so it outlives the stamp if the version is confirmed.
      return !whole && answer != null && answer.version().equals(version)
          ? of(held, false).withAnswer(answer)
          : of(held, whole);
    }
    return new Shown(
        stamp,
        version.isAtLeast(lowest) ? lowest : version,
        version.isAtLeast(highest) ? version : highest,
        reserved,
        sealed == null && held.sealed() ? version : sealed,
        held.time(),
        whole && (answer == null || version.isAtLeast(answer.version())) ? held : answer);
  }

  Shown withAnswer(@Nullable Held other) {
    return new Shown(stamp, lowest, highest, reserved, sealed, time, other);
  }
}
