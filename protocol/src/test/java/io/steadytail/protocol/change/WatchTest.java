package io.steadytail.protocol.change;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.Version;
import java.util.List;
import org.junit.jupiter.api.Test;

class WatchTest {
  private static final Version FIRST = new Version(5, 1, 0);
  private static final Version LATER = new Version(5, 1, 2);
  private static final List<Long> NO_LOSS = List.of(0L, 0L);

  @Test
  void aValueIsUnchangedOnlyAtItsOwnVersionEvenManyErasLater() {
    var watch = new Watch(FIRST, true, 3);
    assertThat(watch.isStill(FIRST, true, 90, NO_LOSS)).isTrue();
    assertThat(watch.isStill(LATER, true, 3, NO_LOSS)).isFalse();
    assertThat(watch.isStill(FIRST.expired(), false, 3, NO_LOSS)).isFalse();
    assertThat(watch.isStill(Version.ABSENT, false, 5, NO_LOSS)).isFalse();
  }

  @Test
  void anAbsentKeyCountsAsChangedOnceANewerTombstoneExistsOrMayHaveGone() {
    var watch = new Watch(Version.ABSENT, false, 3);
    assertThat(watch.isStill(Version.ABSENT, false, 4, NO_LOSS)).isTrue();
    assertThat(watch.isStill(FIRST, true, 3, NO_LOSS)).isFalse();
    assertThat(watch.isStill(LATER, false, 3, NO_LOSS)).isFalse();
    assertThat(watch.isStill(Version.ABSENT, false, 5, NO_LOSS)).isFalse();
  }

  @Test
  void theSameVersionProvesNothingOnceTheErasHaveLeaptOrGoneBack() {
    for (boolean exists : new boolean[] {true, false}) {
      var watch = new Watch(LATER, exists, 2000);
      assertThat(watch.isStill(LATER, exists, 1998, NO_LOSS)).isFalse();
      assertThat(watch.isStill(LATER, exists, 1999, NO_LOSS)).isTrue();
      assertThat(watch.isStill(LATER, exists, 2511, NO_LOSS)).isTrue();
      assertThat(watch.isStill(LATER, exists, 2512, NO_LOSS)).isFalse();
    }
  }

  @Test
  void norOnceNoReplicaShowsTheLossThatItShowedBefore() {
    for (boolean exists : new boolean[] {true, false}) {
      var watch = new Watch(LATER, exists, 3, List.of(7L, 8L));
      assertThat(watch.isStill(LATER, exists, 3, List.of(8L, 9L))).isTrue();
      assertThat(watch.isStill(LATER, exists, 3, List.of(9L, 9L))).isFalse();
    }
  }

  @Test
  void thePurgeOfTheWatchedTombstoneIsNoChange() {
    var watch = new Watch(FIRST, false, 3);
    assertThat(watch.isStill(Version.ABSENT, false, 4, NO_LOSS)).isTrue();
    assertThat(watch.isStill(FIRST, false, 90, NO_LOSS)).isTrue();
  }
}
