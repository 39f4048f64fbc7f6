package io.steadytail.linux;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ClockSettingsTest {
  /** A test must not set the machine's clock, so it lets the timer end instead. */
  @Test
  @Timeout(60)
  void eachWordFromTheKernelCountsOnce() throws InterruptedException {
    var settings = new ClockSettings();
    for (int told = 0; told < 3; told++) {
      assertThat(settings.count()).isEqualTo(told);
      settings.endAt(1);
      while (settings.count() == told) {
        Thread.sleep(1);
      }
    }
  }
}
