package io.steadytail.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.quorum.Time;
import io.steadytail.sim.history.History;
import io.steadytail.sim.history.Operation;
import io.steadytail.testkit.SimWorld;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ClocksTest {
  private final Clocks clocks = new Clocks();
  private final History history = new History(new SimWorld(1));
  private final Operation read = history.begin("client", Operation.Kind.GET, "fare", null);

  @BeforeEach
  void oneClockIsBehind() {
    List.of("A", "B").forEach(node -> clocks.jumped(node, 0, 0));
    clocks.jumped("C", 0, -148);
    history.endRead(read, null);
  }

  @Test
  void aSlowClockExcusesNoTimeThatIsAhead() {
    assertThat(clocks.ledMillis(read)).isZero();
  }

  @Test
  void itsLeapExcusesWhatItGained() {
    clocks.leapt("C", 0, 12);
    assertThat(clocks.ledMillis(read)).isEqualTo(12);
  }

  @Test
  void onlyTheLeapsOfOneClockAddUp() {
    clocks.leapt("C", 0, 99);
    clocks.leapt("B", 0, 20);
    clocks.leapt("C", 0, 44);
    assertThat(clocks.ledMillis(read)).isEqualTo(143);
  }

  @Test
  void noLeapExcusesMoreThanClocksMayDifferBy() {
    clocks.leapt("C", 0, 60_000);
    assertThat(clocks.ledMillis(read)).isEqualTo(Time.TOLERANCE_MILLIS);
  }

  @Test
  void aLaterLeapExcusesNothing() {
    clocks.leapt("C", read.endNanos() + 1, 12);
    assertThat(clocks.ledMillis(read)).isZero();
  }
}
