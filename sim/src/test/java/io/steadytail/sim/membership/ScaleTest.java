package io.steadytail.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.ClusterSettings;
import io.steadytail.protocol.map.Member;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;

/**
 * What a node costs, and how fast news travels, at 60 nodes and at 1,000. It prints the figures.
 */
class ScaleTest {
  private static final int SECONDS_WATCHED = 6;

  private record Cost(
      LongSummaryStatistics messages,
      LongSummaryStatistics connections,
      LeaseCost lease,
      long heapBytes,
      Duration spread,
      Duration spreadPastFrozenRelays,
      Duration rebuild) {}

  /** Over the seconds watched, and the shortest lease at their end. */
  private record LeaseCost(
      LongSummaryStatistics messages, LongSummaryStatistics bytes, long leastMillisLeft) {}

  @Test
  void aNodeCostsNoMoreAtAThousandNodesAndChangesSpreadWithinTwoSeconds() {
    Cost sixty = measure(60);
    Cost thousand = measure(1000);

    assertThat(thousand.messages.getAverage()).isLessThan(1.5 * sixty.messages.getAverage());
    assertThat((double) thousand.messages.getMax()).isLessThan(1.5 * sixty.messages.getMax());
    assertThat(thousand.connections.getAverage()).isLessThan(1.5 * sixty.connections.getAverage());
    assertThat((double) thousand.connections.getMax()).isLessThan(1.5 * sixty.connections.getMax());
    Datacentre smallest = Datacentre.of(1, 3, ClusterSettings.defaults().withPartitions(8));
    LeaseCost three = leaseCost(smallest, new Traffic(smallest, SECONDS_WATCHED));
    System.out.println("3 nodes: " + three);
    assertThat(thousand.lease.messages.getAverage()).isLessThan(1.5 * three.messages.getAverage());
    assertThat(thousand.lease.bytes.getAverage()).isLessThan(2.5 * three.bytes.getAverage());
    assertThat((double) thousand.heapBytes).isLessThan(1.5 * sixty.heapBytes);
    assertThat(List.of(thousand.spread, thousand.spreadPastFrozenRelays))
        .allMatch(time -> time.compareTo(Duration.ofSeconds(2)) < 0);
  }

  private static Cost measure(int nodes) {
    long heapBefore = usedHeap();
    Datacentre centre = Datacentre.of(1, nodes, ClusterSettings.defaults());
    centre.runFor(3);
    Traffic traffic = new Traffic(centre, SECONDS_WATCHED);
    LongSummaryStatistics messages = over(centre, m -> traffic.messages(m) / SECONDS_WATCHED);
    LongSummaryStatistics connections = over(centre, traffic::connections);
    LeaseCost lease = leaseCost(centre, traffic);
    long heapBytes = (usedHeap() - heapBefore) / nodes;

    Machine lost = centre.machines.getLast();
    lost.kill();
    centre.runFor(3);
    long decidedNanos = centre.world.nowNanos();
    Duration spread = spreadOfRemoval(centre, lost, List.of());
    centre.awaitBalanced();
    Duration rebuild = Duration.ofNanos(centre.world.nowNanos() - decidedNanos);

    Machine next = centre.node(nodes - 2);
    next.kill();
    centre.runFor(3);
    List<Machine> seated = centre.seated();
    List<Machine> frozen =
        centre.running().stream()
            .filter(m -> m.zone.equals("zone-1") && !seated.contains(m))
            .toList();
    Cost cost =
        new Cost(
            messages,
            connections,
            lease,
            heapBytes,
            spread,
            spreadOfRemoval(centre, next, frozen),
            rebuild);
    System.out.println(nodes + " nodes: " + cost);
    return cost;
  }

  private static LeaseCost leaseCost(Datacentre centre, Traffic traffic) {
    return new LeaseCost(
        over(centre, traffic::leaseMessages),
        over(centre, traffic::leaseBytes),
        over(centre, machine -> machine.node.leaseMillis()).getMin());
  }

  /** From the first node that has the change to the last. Others freeze at that first moment. */
  private static Duration spreadOfRemoval(Datacentre centre, Machine dead, List<Machine> frozen) {
    int id = centre.map().named(dead.name).id();
    centre.begin(admin -> admin.remove(List.of(dead.name)));
    centre.world.await(() -> centre.map().member(id).status() == Member.Status.REMOVED);
    frozen.forEach(Machine::freeze);
    long version = centre.map().version();
    long startNanos = centre.world.nowNanos();
    while (centre.running().stream()
        .anyMatch(m -> m.mapVersion() < version && !frozen.contains(m))) {
      centre.world.runFor(Duration.ofMillis(1));
      assertThat(centre.world.nowNanos() - startNanos).isLessThan(Duration.ofSeconds(20).toNanos());
    }
    return Duration.ofNanos(centre.world.nowNanos() - startNanos);
  }

  private static LongSummaryStatistics over(Datacentre centre, ToLongFunction<Machine> figure) {
    return centre.machines.stream().mapToLong(figure).summaryStatistics();
  }

  private static long usedHeap() {
    System.gc();
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
