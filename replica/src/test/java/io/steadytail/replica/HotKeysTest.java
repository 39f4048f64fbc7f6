package io.steadytail.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.replica.HotKeys.HotKey;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class HotKeysTest {
  private long nowNanos;
  private final HotKeys keys = new HotKeys(new SplittableRandom(1), nowNanos);

  @Test
  void aKeyAmongManyIsFoundWithItsShareAndRate() {
    requestEachMillisecond(60_000, i -> i % 2 == 0 ? "cell" : "rider/" + i);

    HotKey hottest = keys.top(1, nowNanos).getFirst();
    assertThat(hottest.key()).asString(UTF_8).isEqualTo("cell");
    assertThat(hottest.share()).isBetween(0.4, 0.6);
    assertThat(hottest.perSecond()).isBetween(400.0, 600.0);
  }

  @Test
  void aKeyThatIsLeftAloneDropsOutOfAnIdleShard() {
    requestEachMillisecond(4000, _ -> "earlier");
    assertThat(keys.top(1, nowNanos)).hasSize(1);

    nowNanos += 60_000_000_000L;

    assertThat(keys.top(1, nowNanos)).isEmpty();
  }

  private void requestEachMillisecond(int times, IntFunction<String> key) {
    for (int i = 0; i < times; i++) {
      nowNanos += 1_000_000;
      keys.note(key.apply(i).getBytes(UTF_8), nowNanos);
    }
  }
}
