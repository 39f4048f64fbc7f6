package io.steadytail.protocol.change;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.Version;
import org.junit.jupiter.api.Test;

class WatchTest {
  private static final Version FIRST = new Version(5, 1, 0);
  private static final Version LATER = new Version(5, 1, 2);

  @Test
  void aValueIsUnchangedOnlyAtItsOwnVersionEvenManyErasLater() {
    var watch = new Watch(FIRST, true, 3);
    assertThat(watch.isStill(FIRST, true, 90)).isTrue();
    assertThat(watch.isStill(LATER, true, 3)).isFalse();
    assertThat(watch.isStill(FIRST.expired(), false, 3)).isFalse();
    assertThat(watch.isStill(Version.ABSENT, false, 5)).isFalse();
  }

  @Test
  void anAbsentKeyCountsAsChangedOnceANewerTombstoneExistsOrMayHaveGone() {
    var watch = new Watch(Version.ABSENT, false, 3);
    assertThat(watch.isStill(Version.ABSENT, false, 4)).isTrue();
    assertThat(watch.isStill(FIRST, true, 3)).isFalse();
    assertThat(watch.isStill(LATER, false, 3)).isFalse();
    assertThat(watch.isStill(Version.ABSENT, false, 5)).isFalse();
  }

  @Test
  void theSameVersionProvesNothingOnceTheErasHaveLeaptOrGoneBack() {
    for (boolean exists : new boolean[] {true, false}) {
      var watch = new Watch(LATER, exists, 2000);
      assertThat(watch.isStill(LATER, exists, 1998)).isFalse();
      assertThat(watch.isStill(LATER, exists, 1999)).isTrue();
      assertThat(watch.isStill(LATER, exists, 2511)).isTrue();
      assertThat(watch.isStill(LATER, exists, 2512)).isFalse();
    }
  }

  @Test
  void thePurgeOfTheWatchedTombstoneIsNoChange() {
    var watch = new Watch(FIRST, false, 3);
    assertThat(watch.isStill(Version.ABSENT, false, 4)).isTrue();
    assertThat(watch.isStill(FIRST, false, 90)).isTrue();
  }
}
