package io.steadytail.replica.catchup;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FetchWindowTest {
  private final SimWorld world = new SimWorld(1);
  private final FetchWindow window = new FetchWindow(world.newLoop(), 1_000_000_000);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oneFailedFetchStopsThePullOnceAllHaveEnded(int failing) {
    List<String> ran = new ArrayList<>();
    window.open(3);
    for (int i = 0; i < 3; i++) {
      assertThat(ran).isEmpty();
      if (i == failing) {
        window.stop(() -> ran.add("stop"));
      } else {
        window.succeed(() -> ran.add("next"));
      }
    }
    assertThat(ran).containsExactly("stop");
  }

  @Test
  void itWidensWhileFetchesAreQuickAndNarrowsWhenTheyQueue() {
    assertThat(IntStream.of(50, 50, 50, 50, 400, 600, 600, 600, 600).map(this::sizeAfter))
        .containsExactly(2, 4, 8, 8, 8, 4, 2, 1, 1);
  }

  @Test
  void largeValuesComeOneAtATime() {
    sizeAfter(50);
    assertThat(window.hasRoom(1, 64 << 10)).isTrue();
    assertThat(window.hasRoom(1, 1 << 20)).isFalse();
  }

  private int sizeAfter(int millis) {
    window.open(1);
    world.runFor(Duration.ofMillis(millis));
    window.succeed(() -> {});
    return (int) IntStream.range(0, 100).filter(fetches -> window.hasRoom(fetches, 0)).count();
  }
}
