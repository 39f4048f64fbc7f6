package io.steadytail.sim.standby;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** For more seeds, set {@code STANDBY_SEEDS} to the first and their count, as in "1000,500". */
class StandbySeedsTest {
  @ParameterizedTest
  @EnumSource
  void aStandbyFollowsItsSourceThroughFaultsAndSwitches(StandbyRun.Mode mode) {
    String[] range = System.getenv().getOrDefault("STANDBY_SEEDS", "1,6").split(",", -1);
    long first = Long.parseLong(range[0]);
    long count = Long.parseLong(range[1]);
    Map<Long, Throwable> failures = new ConcurrentSkipListMap<>();

    long switches =
        LongStream.range(first, first + count)
            .parallel()
            .map(seed -> run(seed, mode, failures))
            .sum();

    System.out.println(count + " seeds made " + switches + " switches");
    failures.values().stream().limit(1).forEach(failure -> failure.printStackTrace(System.out));
    assertThat(failures).isEmpty();
    assertThat(switches).isGreaterThanOrEqualTo(count / 2);
  }

  private static long run(long seed, StandbyRun.Mode mode, Map<Long, Throwable> failures) {
    try {
      return new StandbyRun(seed, mode).run();
    } catch (RuntimeException | AssertionError failure) {
      failures.put(seed, failure);
      return 0;
    }
  }
}
