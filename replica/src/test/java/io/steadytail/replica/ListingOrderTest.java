package io.steadytail.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.core.Item;
import io.steadytail.protocol.quorum.Reply;
import io.steadytail.testkit.Weather;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ListingOrderTest {
  private static final int PARTITIONS = 2048;

  @Test
  void aPartitionThatIsAskedOftenVotesBeforeThoseThatFencedEarlier() {
    Rig rig = new Rig(PARTITIONS);
    String hot =
        IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> "key" + i)
            .filter(key -> rig.partitionOf(Rig.item(key, 1, "v")) == PARTITIONS - 1)
            .findFirst()
            .orElseThrow();
    rig.c.crash();
    Item missed = Rig.item(hot, 1, "v");
    rig.a.write(missed);
    rig.b.write(missed);
    rig.network.setWeather(Weather.CALM.withDelay(1_000_000, 1_000_000));
    rig.c.start();

    while (rig.c.read(hot) instanceof Reply.Declined(_, var why) && why != Reply.Reason.ABSTAINS) {
      assertThat(notVoting(rig.c)).as("partitions still in line").isGreaterThan(PARTITIONS / 8);
    }

    rig.awaitWhole(rig.c);
    assertThat(rig.c.value(hot)).isEqualTo("v");
  }

  private static long notVoting(Rig.Host host) {
    return host.status().behind().stream().filter(partition -> !partition.voting()).count();
  }
}
