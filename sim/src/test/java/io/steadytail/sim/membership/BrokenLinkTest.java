package io.steadytail.sim.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.cluster.ClusterSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node is silent only if several callers find it so. */
class BrokenLinkTest {
  @ParameterizedTest
  @ValueSource(ints = {4, 12})
  void aNodeThatOnlyTheLeaderCannotReachIsNotReplaced(int nodes) {
    ClusterSettings settings =
        ClusterSettings.defaults().withPartitions(8).withReplaceAfter(Duration.ofSeconds(10));
    Datacentre centre = Datacentre.of(1, nodes, settings);
    Machine leader = centre.leader();
    Machine apart = centre.allBut(leader).getFirst();
    int id = apart.node.id();

    centre.split(List.of(leader), List.of(apart));
    centre.runFor(30);

    assertThat(centre.map().isRemoved(id)).isFalse();
  }
}
