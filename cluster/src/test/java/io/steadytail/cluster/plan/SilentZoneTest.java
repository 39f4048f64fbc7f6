package io.steadytail.cluster.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.steadytail.protocol.map.Member;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SilentZoneTest {
  @Test
  void aLostCopyIsRestoredBeforeZonesAreEvenedOut() {
    List<Member> members =
        List.of(
            node(1, "a").withStatus(Member.Status.REMOVED),
            node(2, "a"),
            node(3, "a"),
            node(4, "b"),
            node(5, "c"));
    Planner planner =
        new Planner(members, List.of(List.of(1, 2, 3)), new Planner.Unable(Set.of(5), Set.of()));
    assertThat(planner.finish().getFirst()).containsExactlyInAnyOrder(2, 3, 4);
  }

  private static Member node(int id, String zone) {
    return new Member(id, "node-" + id, zone, "host-" + id, 7400, 1, Member.Status.ACTIVE);
  }
}
