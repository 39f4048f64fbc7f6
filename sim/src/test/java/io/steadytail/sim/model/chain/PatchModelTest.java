package io.steadytail.sim.model.chain;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.sim.model.chain.Model.Verdict;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The chain's model, with values in pages. It takes the options of {@link ChainModelTest}. */
class PatchModelTest {
  private static final long SCHEDULES = Long.getLong("model.schedules", 500);
  private static final long FIRST_SEED =
      Schedule.FIRST_WITH_PATCHES + Long.getLong("model.from", 0);
  private static final long SCHEDULES_FOR_A_FLAW = 20_000;

  @Test
  void entriesOfPatchesHoldThroughEveryFault() {
    Optional<Long> failure =
        LongStream.range(FIRST_SEED, FIRST_SEED + SCHEDULES)
            .filter(seed -> Model.judge(seed, Flaw.NONE) != Verdict.RIGHT)
            .boxed()
            .findFirst();

    assertThat(failure.map(seed -> Model.trace(seed, Flaw.NONE))).isEmpty();
  }

  /** Each search starts from a seed that is known to fail. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "PATCH_ANY_BASE, WRONG, 131",
    "EXPIRY_DROPS_PAGES, STUCK, 44",
    "KEEP_INCOMPLETE, WRONG, 2"
  })
  void eachFlawIsFound(Flaw flaw, Verdict verdict, long from) {
    long first = Schedule.FIRST_WITH_PATCHES + from;
    Optional<Long> failure =
        LongStream.range(first, first + SCHEDULES_FOR_A_FLAW)
            .filter(seed -> Model.judge(seed, flaw) == verdict)
            .boxed()
            .findFirst();

    assertThat(failure.map(seed -> Model.judge(seed, Flaw.NONE)))
        .as("a schedule that fails with the flaw, run again without it")
        .contains(Verdict.RIGHT);
  }
}
