package io.steadytail.replica.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.testkit.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ListingLineTest {
  private final SimWorld world = new SimWorld(1);
  private final ListingLine line = new ListingLine(new Turns(world.newLoop(), 1));
  private final List<Integer> listed = new ArrayList<>();

  @Test
  void onlyAPartitionThatIsAskedOftenGoesAheadAndEachListsOnce() {
    for (int partition = 0; partition < 6; partition++) {
      join(partition);
    }
    ask(3, 10);
    ask(5, 1000);
    ask(0, 1000);
    ask(9, 1000);

    world.runFor(Duration.ofSeconds(1));

    assertThat(listed).containsExactly(0, 5, 1, 2, 3, 4);
  }

  private void join(int partition) {
    line.join(
        partition,
        false,
        release -> {
          listed.add(partition);
          release.run();
        });
  }

  private void ask(int partition, int times) {
    for (int i = 0; i < times; i++) {
      line.onAsked(partition);
    }
  }
}
