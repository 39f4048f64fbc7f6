package io.steadytail.sim.model.plain;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.sim.model.plain.Model.Verdict;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** For a longer search, give {@code -Dmodel.schedules=N} and {@code -Dmodel.from=SEED}. */
class ModelTest {
  private static final long SCHEDULES = Long.getLong("model.schedules", 20_000);
  private static final long FIRST_SEED = Long.getLong("model.from", 0);

  @Test
  void theRulesHoldThroughEveryFault() {
    Set<Fault> all = EnumSet.allOf(Fault.class);

    assertThat(firstFailure(all, Flaw.NONE, FIRST_SEED).map(s -> Model.trace(s, all, Flaw.NONE)))
        .isEmpty();
  }

  /** Some take a million schedules, so each search starts from a seed that is known to fail. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      textBlock =
          """
          NO_KEY_CHECK, CRASH, 620
          ANY_RESERVATION, CRASH, 3864
          NO_CEILING, CRASH, 24319
          OWN_CEILING, WIPE, 7006
          RELEASE_AFTER_SENDING, CRASH, 2951
          RELEASE_LOWER, CRASH, 13300
          LEAVER_VOTES, MOVES, 191443
          NEED_FOREVER, CRASH WIPE, 69
          DAMAGE_KEEPS_CURSOR, DAMAGE, 131
          FETCH_ANY, CRASH, 48149
          MAX_READ, CRASH, 0
          NO_EPOCH, MOVES, 143
          ABSENT_IS_FLOOR, PURGE, 142
          MIX_ERAS, PURGE, 30026
          NO_ERA, PURGE, 20
          RETRY_NEW_ERA, PURGE, 856
          SLACK1, PURGE, 135
          INC_FROM_DISK, ROLLBACK, 99302
          READY_ANY_INC, ROLLBACK MOVES, 53554
          NO_CATCHUP, ROLLBACK, 4
          NO_HISTORY, ROLLBACK, 2563
          CHECK_PURGE_ONCE, ROLLBACK PURGE, 37515
          ENTER_WHILE_BEHIND, ROLLBACK PURGE, 56932
          ERA_ONE_NUMBER, ROLLBACK PURGE, 37515
          NO_DISCARD, ROLLBACK PURGE, 215
          PROOF_NO_R5, ROLLBACK PURGE, 918776
          VOUCH, ROLLBACK, 47
          EXPIRY_SAME_VER, TTL, 269
          BOUNDED_LIST, WIPE, 5124
          MOVE_ANY_SOURCE, WIPE MOVES, 200
          MOVE_NEW_PEERS, WIPE MOVES, 600
          NO_ABSTAIN, WIPE, 204
          NO_FENCE, WIPE, 2537
          NO_INHERIT_VEC, WIPE, 83120
          ONE_PEER, WIPE, 11
          """)
  void eachFlawIsFound(Flaw flaw, String faultNames, long from) {
    Set<Fault> faults = Stream.of(faultNames.split(" ")).map(Fault::valueOf).collect(toSet());

    assertThat(firstFailure(faults, flaw, from).map(seed -> Model.judge(seed, faults, Flaw.NONE)))
        .as("a schedule that fails with the flaw, run again without it")
        .contains(Verdict.RIGHT);
  }

  private static Optional<Long> firstFailure(Set<Fault> faults, Flaw flaw, long from) {
    return LongStream.range(from, from + SCHEDULES)
        .filter(seed -> Model.judge(seed, faults, flaw) != Verdict.RIGHT)
        .boxed()
        .findFirst();
  }
}
