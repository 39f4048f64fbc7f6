package io.steadytail.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SoundingsTest {
  private final Soundings soundings = new Soundings();
  private final List<Long> pinged = new ArrayList<>();

  @Test
  void aLoopThatSendsEachOfSixtyNodesLittleKnowsItsRoundTripFromThree() {
    soundings.tick(paths(60, 20));
    assertThat(pinged).containsExactly(0L, 1L, 2L);
    assertThat(soundings.queueingNanos().toArray()).hasSize(60).containsOnly(2_000_000);
  }

  @Test
  void aQuietLoopPingsNobody() {
    soundings.tick(paths(60, 20));
    pinged.clear();
    soundings.tick(paths(60, 2));
    assertThat(pinged).isEmpty();
    assertThat(soundings.queueingNanos()).isEmpty();
  }

  private List<Node> paths(int nodes, int datagrams) {
    return IntStream.range(0, nodes)
        .mapToObj(i -> new Node(nodes - 1 - i, datagrams, 1, pinged))
        .toList();
  }

  /** The higher its rank, the further away it is. */
  private record Node(long rank, int datagramsInLastTick, int links, List<Long> pinged)
      implements Soundings.Path {
    @Override
    public void ping() {
      pinged.add(rank);
    }

    @Override
    public long recentQueueingNanos() {
      return pinged.contains(rank) ? (rank + 1) * 1_000_000 : 0;
    }
  }
}
