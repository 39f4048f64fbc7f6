package io.steadytail.server.observe;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.client.latency.Kind;
import io.steadytail.client.latency.LatencyRecorder;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HistoryTest {
  private static final long STEP_NANOS = History.STEP.toNanos();

  private final LatencyRecorder commands = LatencyRecorder.forOneThread();
  private final History history = new History(reading(), 0);

  @Test
  void itKeepsWhatEachStepGainedForTenMinutes() {
    for (int step = 1; step <= 1000; step++) {
      commands.record(Kind.READ, 60_000, false);
      history.add(reading(), step * STEP_NANOS);
    }

    assertThat(history.from(0, 1000 * STEP_NANOS).samples())
        .hasSize(300)
        .allMatch(sample -> sample.commands().equals(Map.of(Kind.READ, List.of(0L, 1L))));
    assertThat(history.from(999, 1000 * STEP_NANOS).samples()).hasSize(1);
  }

  @Test
  void aPauseLeavesAGapAndLosesNothing() {
    history.add(reading(), 5 * STEP_NANOS);
    commands.record(Kind.WRITE, 1, true);
    history.add(reading(), 5 * STEP_NANOS + 1);
    history.add(reading(), 6 * STEP_NANOS);

    List<History.Sample> samples = history.from(0, 6 * STEP_NANOS).samples();
    assertThat(samples).extracting(History.Sample::step).containsExactly(4L, 5L);
    assertThat(samples.getLast().failures()).containsEntry(Kind.WRITE, 1L);
  }

  private History.Reading reading() {
    return new History.Reading(commands.snapshot(), null);
  }
}
