package io.steadytail.testkit;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import org.junit.jupiter.api.Test;

final class KnownBugTest {
  @Test
  void passesOnlyWhileTheBodyFailsForTheBugsOwnReason() throws Exception {
    KnownBug.expectFailure("stale read", () -> fail("a stale read of fare/7"));

    assertThatThrownBy(() -> KnownBug.expectFailure("stale read", () -> fail("no cluster")))
        .hasMessage("no cluster");
    assertThatThrownBy(() -> KnownBug.expectFailure("stale read", () -> {}))
        .hasMessageContaining("no longer shows");
  }
}
