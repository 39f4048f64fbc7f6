package io.steadytail.protocol.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoadMeterTest {
  private static final long MILLI = 1_000_000;

  @Test
  void valuesThatWaitForTheDiskShowAShortage() {
    Load load = afterReadsOf15Millis(100);
    assertThat(load.shortOfDisk()).isTrue();
    assertThat(load.diskMicros()).isGreaterThan(10_000);
  }

  @Test
  void valuesThatWaitForTheLoopDoNot() {
    Load load = afterReadsOf15Millis(7_000);
    assertThat(load.shortOfDisk()).isFalse();
    assertThat(load.diskMicros()).isLessThan(2_000);
  }

  private static Load afterReadsOf15Millis(int loopMicros) {
    var meter = new LoadMeter(0);
    Load load = meter.load(loopMicros, false, false, 0);
    for (long now = 0; now < 600 * MILLI; now += 15 * MILLI) {
      meter.readBegan(now);
      meter.readEnded(now, now + 15 * MILLI);
      load = meter.load(loopMicros, false, false, now + 15 * MILLI);
    }
    return load;
  }
}
