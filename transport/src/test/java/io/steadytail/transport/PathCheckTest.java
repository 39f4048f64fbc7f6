package io.steadytail.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PathCheckTest {
  private final PathCheck path = new PathCheck();

  @Test
  void aPathThatWorksIsSeldomProbed() {
    path.onProof();
    int probes = 0;
    for (int tick = 0; tick < 300; tick++) {
      path.onSent();
      path.onHeard();
      if (path.tick()) {
        probes++;
        path.onProof();
      }
    }
    assertThat(probes).isEqualTo(10);
  }

  @Test
  void anIdlePathIsNotProbed() {
    path.onProof();
    assertThat(IntStream.range(0, 1000).filter(_ -> path.tick())).isEmpty();
  }

  @Test
  void norIsABlockedOneUntilItIsWantedAgain() {
    IntStream.range(0, 100).forEach(_ -> path.tick());
    assertThat(IntStream.range(0, 1000).filter(_ -> path.tick())).isEmpty();

    path.onBypassed();
    assertThat(IntStream.range(0, 20).filter(_ -> path.tick())).isNotEmpty();
  }

  @Test
  void aLossIsLookedIntoThoughOtherDatagramsArrive() {
    path.onProof();
    path.onLoss();
    path.onHeard();
    assertThat(path.tick()).isTrue();
  }

  @Test
  void silenceIsLookedIntoAtOnceAndTwoLostProbesEndThePath() {
    path.onProof();
    IntStream.range(0, 2).forEach(_ -> path.onSent());
    for (int probe = 0; probe < 2; probe++) {
      assertThat(path.tick()).isTrue();
      assertThat(path.works()).isTrue();
    }
    path.tick();
    assertThat(path.works()).isFalse();
    assertThat(IntStream.range(0, 100).filter(_ -> path.tick()).count()).isBetween(10L, 20L);
  }
}
