package io.steadytail.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.bench.driver.Target;
import io.steadytail.bench.result.Cost;
import io.steadytail.bench.result.Kind;
import io.steadytail.bench.result.Window;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ArrivalsTest {
  @Test
  void aGeneratorThatIsBehindShowsItsDelay() throws InterruptedException {
    var workload = new Workload();
    workload.keys = 100;
    var timeline = new Timeline(System.nanoTime() - 3 * Timeline.SECOND_NANOS, 1);
    var arrivals =
        new Arrivals(
            new Requests(workload, new Sink(), false),
            timeline,
            new Draws(workload, new SplittableRandom(1)),
            second -> {
              if (second > 0) {
                Thread.currentThread().interrupt();
              }
              return new Arrivals.Pace(100, 0, 0);
            },
            0);
    Thread.ofPlatform().start(arrivals).join();

    Window first = timeline.tally(0).close(0, 1, Cost.NONE);
    assertThat(first.of(Kind.GENERATOR_DELAY).p50Millis()).isGreaterThan(2000);
    assertThat(first.operations())
        .isEqualTo(first.of(Kind.GENERATOR_DELAY).succeeded())
        .isEqualTo(first.of(Kind.READ).count() + first.of(Kind.WRITE).count());
  }

  /** A store that takes no time, and keeps nothing. */
  private static final class Sink implements Target {
    @Override
    public void get(byte[] key, Answer<byte @Nullable []> answer) {
      answer.succeeded(null);
    }

    @Override
    public void getAll(List<byte[]> keys, Answer<List<byte @Nullable []>> answer) {
      throw new AssertionError("the workload has no lookups");
    }

    @Override
    public void put(byte[] key, byte[] value, long ttlMillis, Answer<@Nullable Object> answer) {
      answer.succeeded(null);
    }

    @Override
    public void delete(byte[] key, Answer<@Nullable Object> answer) {
      answer.succeeded(null);
    }

    @Override
    public boolean keepsData() {
      return false;
    }

    @Override
    public void close() {}
  }
}
