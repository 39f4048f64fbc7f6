package io.steadytail.cli.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sends values over a link that carries them in order, even those whose timeout has passed. */
class WindowTest {
  private static final int VALUES = 128;
  private static final long FAST = 1L << 30;

  private long now;
  private long linkFreeNanos;
  private final Window window = new Window(() -> now);

  private record Flight(Window.Turn turn, long arrivesNanos) {}

  @ParameterizedTest
  @CsvSource({"1048576, 2500000", "4194304, 2500000", "4194304, 100000", "32768, 100000"})
  void aLinkThatTurnsSlowCarriesFewValuesTwice(int valueBytes, long bytesPerSecond) {
    assertThat(attemptsToSend(1 << 20, FAST)).isEqualTo(VALUES);
    assertThat(attemptsToSend(valueBytes, bytesPerSecond)).isLessThan(2 * VALUES);
  }

  @Test
  void threeCopiesOfTheLargestValuesCrossOneMegabitOnce() {
    assertThat(attemptsToSend(4 << 20, 125_000 / 3)).isEqualTo(VALUES);
  }

  @Test
  void smallRequestsAreNotHeldBackWhenTheClusterIsSlow() {
    Window.Turn late = window.enter(() -> 100);
    now += Duration.ofSeconds(10).toNanos();
    window.leave(late);
    for (int i = 0; i < 448; i++) {
      assertThat(window.hasRoom(500)).isTrue();
      var _ = window.enter(() -> 500);
    }
  }

  private int attemptsToSend(int bytes, long bytesPerSecond) {
    var flights = new ArrayDeque<Flight>();
    int attempts = 0;
    for (int done = 0; done < VALUES && attempts < 10 * VALUES; ) {
      while (done + flights.size() < VALUES && window.hasRoom(bytes)) {
        linkFreeNanos = Math.max(linkFreeNanos, now) + bytes * 1_000_000_000L / bytesPerSecond;
        flights.add(new Flight(window.enter(() -> bytes), linkFreeNanos));
        attempts++;
      }
      Flight first = flights.remove();
      long deadline = first.turn().startNanos() + first.turn().timeout().toNanos();
      now = Math.max(now, Math.min(first.arrivesNanos(), deadline));
      done += first.arrivesNanos() <= deadline ? 1 : 0;
      window.leave(first.turn());
    }
    return attempts;
  }
}
