package io.steadytail.sim.run;

import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The kinds of draw that runs need.
 *
 * @param slowdown stretches every time drawn. Elections and moves take seconds, so runs with
 *     membership changes are slower, to cover several of them with the same number of events
 */
record Dice(RandomGenerator random, int slowdown) {
  boolean oneIn(int cases) {
    return random.nextInt(cases) == 0;
  }

  int between(int least, int most) {
    return random.nextInt(least, most + 1);
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Each order of magnitude is as likely as the next, since bugs hide at every scale. */
  long spread(double least, double most) {
    return (long) (least * StrictMath.pow(most / least, random.nextDouble()));
  }

  Duration millis(double least, double most) {
    return Duration.ofNanos(slowdown * spread(least * 1e6, most * 1e6));
  }
}
