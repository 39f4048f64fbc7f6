package io.steadytail.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** What {@code status} says of a node whose stores take long to open. */
class SlowOpeningTest {
  private final Datacentre centre = Datacentre.of(3);
  private final Machine slow = centre.node(2);

  @Test
  void aDiskThatHangsMeanwhileIsBlamedThoughASlowOneIsNot() {
    slow.kill();
    slow.shardDisk.latency(5_000_000_000L, 5_000_000_000L);
    slow.start();
    centre.runFor(90);
    assertThat(centre.status().problems())
        .anyMatch(each -> each.what().contains("is opening") && !each.needsOperator());

    slow.shardDisk.hang(true);
    centre.runFor(45);

    assertThat(centre.status().problems())
        .anyMatch(each -> each.remedy().startsWith("mend the disk of " + slow.name));
    slow.shardDisk.latency(20_000, 400_000);
    slow.shardDisk.heal();
    centre.awaitHealthy();
  }
}
