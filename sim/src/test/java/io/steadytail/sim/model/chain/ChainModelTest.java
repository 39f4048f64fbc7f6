package io.steadytail.sim.model.chain;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.sim.model.chain.Model.Verdict;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** For a longer search, give {@code -Dmodel.schedules=N} and {@code -Dmodel.from=SEED}. */
class ChainModelTest {
  private static final long SCHEDULES = Long.getLong("model.schedules", 2_000);
  private static final long FIRST_SEED = Long.getLong("model.from", 0);

  /** A change to the model shifts its seeds. The rarest flaws then need a longer search. */
  private static final long SCHEDULES_FOR_A_FLAW = 20_000;

  @ParameterizedTest
  @EnumSource(names = {"NONE", "HOME_WITHHOLDS"})
  void theRulesHoldThroughEveryFault(Flaw none) {
    Optional<Long> failure =
        LongStream.range(FIRST_SEED, FIRST_SEED + SCHEDULES)
            .filter(seed -> Model.judge(seed, none) != Verdict.RIGHT)
            .boxed()
            .findFirst();

    assertThat(failure.map(seed -> Model.trace(seed, none))).isEmpty();
  }

  /** Each search starts from a seed that is known to fail. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      textBlock =
          """
          NO_TICKET, WRONG, 22
          NO_OP_IS_NO_WRITE, WRONG, 377
          FLUSH_KEEPS_TICKETS, WRONG, 4417
          NO_VERSION_CHECK, WRONG, 253
          NO_RESERVED_CHECK, WRONG, 0
          NO_ADOPTION, FORK, 8
          LENIENT_TO_ALL, WRONG, 9841
          IGNORE_FENCE, FORK, 1568
          DECIDE_WHEN_OUTBID, FORK, 35
          STORE_BEFORE_SECOND, WRONG, 1
          ACROSS_A_GAP, FORK, 365
          TORN_BATCH, TORN_CUT, 13
          ONE_ACK, WRONG, 220
          ANY_ERA, WRONG, 838
          NO_RECEIPTS, WRONG, 1
          FORGET_SILENTLY, WRONG, 9
          ANY_BIRTH, STUCK, 41
          HOME_SHOWS_READS, WRONG, 1397
          SECOND_SHOWS_READS, WRONG, 253
          HOME_TAKES_STORES, WRONG, 21735
          HOME_ACKNOWLEDGES_OVERTAKERS, WRONG, 21735
          READ_ONCE, WRONG, 860
          SHOW_EXPIRY, WRONG, 1464
          POSITION_FIRST, HOLE, 25
          NO_INHERITED_INTENT, FORK, 852
          NO_INHERITED_CLAIM, WRONG, 1047
          VOTE_BELOW_LISTED, FORK, 104
          BAD_DISK_KEEPS_POSITION, HOLE, 1858
          SKIP_LEAVER, FORK, 4870
          WHOLE_TOO_SOON, FORK, 606
          SEALED_TOO_SOON, FORK, 2626
          REBUILT_NEVER_CLOSES, STUCK, 252
          NEWCOMER_KEEPS_QUIET, STUCK, 1200
          NEWCOMER_TAKES_ENTRIES, FORK, 225434
          NO_SUM_CHECK, WRONG, 2349
          CUT_ANYWHERE, TORN_CUT, 1557
          COPY_PARTS, WRONG, 10081
          REPEAT_PAST_LOSS, WRONG, 2867
          SECOND_IGNORES_LOSS, WRONG, 74963
          PURGE_PASSES_CLAIMS, WRONG, 112
          VOID_BY_AGE, FORK, 129
          VOID_BY_PURGE, FORK, 1010456
          CLOSE_LATE_RECORD, WRONG, 115
          """)
  void eachFlawIsFound(Flaw flaw, Verdict verdict, long from) {
    Optional<Long> failure =
        LongStream.range(from, from + SCHEDULES_FOR_A_FLAW)
            .filter(seed -> Model.judge(seed, flaw) == verdict)
            .boxed()
            .findFirst();

    assertThat(failure.map(seed -> Model.judge(seed, Flaw.NONE)))
        .as("a schedule that fails with the flaw, run again without it")
        .contains(Verdict.RIGHT);
  }
}
